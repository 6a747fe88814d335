# The raise to protocol 13, among liars and in the simulator

## The question
Does a real chain of `1e0b66df` come to protocol 13 with no stop, while that release's clients go on paying? And do the new rules keep the promises of safety?

All ran on one machine of 32 cores, in the profile `checked`, beside other work at a load of 100 to 500. So the waits show only that the chain went on.

## 31 validators, nine of them liars

```sh
journal/measurements/scripts/upgrade_among_liars.py OLD_PROGRAMS NEW_PROGRAMS FOLDER
```

The release of 12 founded a private test chain with a council, and turned strangers away. Its command and its Python package each paid cycle after cycle for a venue. The liars played `false-ready` and `old-keys` twice each, `equivocate`, `forge`, `withhold`, `omit` and `censor`, first with the old lab and then with the new. It ran once, with programs from just before `969e8d41`.

| After | What happened |
| --- | --- |
| 297 s | 30 validators had been killed and started with the new program, one at a time. One went forward, back and forward again. |
| 300 s | `council submit` refused, and named the one that was left. |
| 303 s | The decree passed without it, and another honest validator was killed at once. |
| 312 s | The old one had stopped with `upgrade_needed`, and was started with the new program. All 22 honest validators were healthy on 13. |

| Client of 12 | Cycles of 50 | Paid once | Median wait | Worst wait |
| --- | ---: | ---: | ---: | ---: |
| The command | 168 | 168 | 1.7 s | 9.6 s |
| Python | 236 | 236 | 0.8 s | 6.2 s |

Every liar lied under both programs. The honest validators had one last header. Both programs verified every saved receipt, the old package's statement added up, and the audit passed all 2,078 heights from the genesis.

`check/migration/test_online.py` does the same among four on a real chain, with journals, books, events and exports.

## 2,000 fresh seeds

Each is `tidewater-lab sim --seeds A..B` with these flags, at 4 to 16 validators. Two seeds in five begin on 12.

| Seeds | Flags | Heights | Epochs | Raises | Broken |
| --- | --- | ---: | ---: | ---: | --- |
| 1300000..1300600 | `--epochs --private --decrees-and-nets` | 121,772 | 1,438 | 144 | None |
| 1300600..1301000 | `--epochs --decrees-and-nets` | 80,171 | 950 | 99 | One bound on waits |
| 1301000..1301300 | `--epochs --private --past` | 91,840 | 1,631 | 81 | None |
| 1301300..1301700 | `--private --decrees-and-nets` | 76,322 | 0 | 0 | None |
| 1301700..1302000 | `--epochs --private --decrees-and-nets` | 63,557 | 713 | 60 | None |

No promise of safety broke. In seed 1300848 [a batch waited 2 s, where 1.98 s is allowed](../bugs/mempool/a-newcomer-takes-batches-before-it-may-sign.md).

The rules changed meanwhile. The first 1,300 ran before the ration of dear batches, a net's room at each draw, the dating of a freeze, and the mark of joined lines. The next 400 had that mark, and the last 300 ran on `a104bd9f`, which has them all. None ran with `77ae59ac`, which dates the end of a halt or a freeze.

## The independent tests' scripts

These showed no fault, with and without their triggers, on a new chain and on one that `1e0b66df` had founded and run: the halt, the void pledge, the slow clocks, the waiting decree, the adjacent nets, the cap, the lifted hold, a net's reference, a movement's ids, and the two of an empty answer.

Beside the slow clocks the late debit is never answered, and the collateral stays, while other payments go on. The same holds for a client of 12.

## An independent test of the upgrade

It found that [`--in-parts` failed trades](../bugs/clients/parts-of-a-cycle-that-fits.md), and that [books gave a net the next one's balance](../bugs/books/adjacent-nets-shared-a-balance.md). It also showed that a client of 12 calls a newer export of views damaged, if that holds a net's reference. The changelog now says so.

# Checking signatures from tables

**State:** partly superseded by [064](064-a-mature-library.md)
**Area:** signatures
**Decision:** Signatures are checked from precomputed tables, on Fiat Cryptography's field arithmetic.
**Cost:** One addition formula and a square root of our own.

*The tables are now for test chains only: see [A mature library for real chains](064-a-mature-library.md).*

## The problem
At 150 validators on one machine, `standard` on `internet` had a p99 of over 1,100 ms, against a target
of 900. All figures here are our own, from a machine of 32 cores (AMD EPYC, no AVX-512) that ran nothing
else, in runs of 30 s.

We suspected the packets: 150 × 149 of them pass through the kernel in every round. A profile said
otherwise.

| Share of the machine | |
| --- | --- |
| Ed25519 | 43% |
| Execution and the state root | 12% |
| The kernel, on the ordering threads | 8% |
| The links' own code, and their cipher | 3.5% |
| Counting acknowledgements | 1% |
| Idle | 14% |

A validator checks about 1,500 signatures a second, and each took 61 µs. We had chosen the library on a
processor with AVX-512, where it takes 10. Without that, it works through its eight lanes one at a time.
And all validators check at the same moment, when a round's quorum comes, so a round took 145 ms.

## The options
**Not checking.** A vertex comes from its author over an authenticated link. But one that we cite must
convince whoever fetches it from us, and a liar that spoiled its signature for one validator would then
have that validator's vertices refused by all. We did not build it.

The rest are quicker ways to the same verdict. Times are µs for each signature, in lots of 50, on a busy machine.

| | µs | |
| --- | --- | --- |
| The library, without AVX-512 | 50 | |
| curve25519-dalek's combined check, with AVX2 | 29 | |
| The same with its precomputed keys | 30 | It scans every key's digits, signer or not. |
| Tables of dalek's points, 69 additions | 22 | |
| The library with AVX-512 | 16 | |

Nearly all signatures are by the same 150 keys. With each key's multiples in a table, `[s]B − [h]A` takes
no doubling, and comparing its encoding with `R` takes no square root. We built that twice.

| `standard`, `internet` | Ed25519's share | Round, ms | p50 / p99 | µs a transaction | MB |
| --- | --- | --- | --- | --- | --- |
| The library, seed 202 | 43% | 145 | 920 / 1,167 | 4.44 | 431 |
| Tables of dalek's points, seed 211 (*) | 28% | 138 | 872 / 1,092 | 4.11 | 463 |
| **Tables on Fiat's arithmetic, prefetched**, seed 221 (*) | 16% | 121 | 742 / 899 | 3.60 | 463 |

(*) Other tenants took 1 to 2% of the processors' time.

```sh
tidewater-lab generate standard w --network internet --seed 221 --seconds 30
tidewater-lab run w --out o
cargo run --release -p tidewater-types --example signature_costs tables
```
On the quiet machine that example gives 11 µs in lots of 10 or 50, where the library gives 50 and 39.

## The choice
The first tables (commit `e05380c`) were only library calls, and we would have liked to keep them. But dalek's points have
a `z`, so each takes 160 bytes and nine multiplications to add. The second have 120 bytes and seven. The
price is one addition formula and a square root of our own. The field arithmetic under them is Fiat
Cryptography's, which is proved, and whose bounds are types here.

The tables never refuse a signature: what they do not confirm goes to the library. So a mistake in them
would almost surely cost only time, and validators with and without them agree. Every test of signatures
runs both ways, and the tables are tested against dalek on points of every order.

Venues' signatures come one or two to a parcel, and were then 2% of the machine, so their keys got tables too.

With AVX-512 the library is the quicker, at 3.0 µs a transaction against 3.6 (one run each, of which the
first had slower rounds), and no tables are made.

## Wrong guesses
- The packets, above. We had planned `sendmmsg` and `recvmmsg`, which could save a part of 8%.
- That the first tables would take 22 µs. They took 36, of which 14 was waiting for memory: 150 copies of
  33 MB fit no cache. Reading all of a signature's entries together did not hide that, and prefetching did.
- That with no gain from large lots, signatures should be checked as they come, and not
  [as late as possible](022-checking-late.md). On one seed that gave 732 / 904 against 742 / 899, for 3% more CPU.

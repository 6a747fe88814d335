# Epochs and privacy run on the default core

**State:** in force
**Area:** ordering
**Decision:** From protocol 12, notes travel in vertices behind a tag, and the height that orders a quorum's `ready` ends the epoch. So a real chain changes its members while it runs, and can be private.
**Cost:** A change cuts off what is in flight, which is sent again: the longest cycle near one takes about twice the usual time. A chain reaches protocol 12 by one last offline migration.

## The problem
[Changes of epoch](121-changing-the-epoch-while-the-chain-runs.md) and [privacy](116-privacy-between-venues.md) were built on [a core that lost](230-one-core.md). On a real chain a validator's key was for ever, each new member stopped everyone, and competitors read each other's trades.

## Options
| Question | Not chosen | Chosen |
| --- | --- | --- |
| Where notes travel | In parcels, which need acknowledgements and can lapse. | In vertices. One may have one `ready`, and questions only in a private epoch. An open chain without notes keeps its bytes. |
| The end | Refusing new work and draining first, as Sui does. | Carrying until the end, and repeating what was cut off. That costs one trip. |
| The new leaders | Carrying reputations over, which a newcomer lacks. | The hand-over names the oldest leader that stays, and its digest draws the rest. |
| The next epoch's first messages | Dropping them and greeting again. | 64 KiB is kept for each peer. |
| A proved read on a private chain | Signed answers: 50 validators would have to agree on a height, keep old states and sign for each read. | One commit. On `internet` with 7 validators that was a median of 1.13 s, against 0.59 s for an auditor. |

## Attacks on the port
| | Fault | Mend |
| --- | --- | --- |
| 1 | This core takes a fresh vertex for an answer to a challenge. A validator that lost its disk in the new epoch rejoined the old one, entered again, and signed twice. | A signer of the hand-over signs no vertex. |
| 2 | If `f` liars abstain and one honest validator is a suspect, the epoch never ends. | A suspect is cited while its note is awaited. |
| 3 | No graph led to a private header, since `resume` covered secrets that only execution gives. A start could not reach a witness, and `--give-up` asked to drop a receipt. | The digest omits the secrets, and `body` checks them. |
| 4 | Gathered slices vanished silently. With large nets at 8 Mbit/s the longest cycle was 29.6 s, and 32.9 s on a private chain, whose API hid the news. | Their venues are told. Those fell to 4.1 s and 9.8 s. |
| 5 | A newcomer stopped after an offline hand-over. | It waits for its seat. |
| 6 | The read index ignored that rounds restart, and old images skipped the long wait after an online hand-over. | The index names its epoch, and only an offline hand-over excuses that wait. |

## Measured
The longest cycle within 2 s of a change, in ms, on `internet` at 4,000 transactions a second. Each is one run on a busy machine, before the port was merged. A usual cycle took 0.6 to 0.9 s.

| Workload | Validators | Default core | Second core |
| --- | ---: | ---: | ---: |
| `epochs` | 7, 10, 16 | 1,517, 1,695, 1,496 | 1,340, 1,554, 1,681 |
| `epochs-crash` | 7, 10, 16 | 1,582, 1,760, 1,855 | 1,581, 1,870, 1,827 |
| `upgrade` | 7, 16 | 1,711, 1,520 | 2,036, 1,440 |
| `epochs --private` | 16 | 1,475 | |
| `epochs` with 3 `split` liars | 10 | 2,240 | |

The restarts in `upgrade` cost more than the change, up to 5.7 s on either core. Squeezed into 40 s at 7 validators, they cost 17.6 s here and 9.9 s on the second core.
In the simulator, 378 seeds at 4 to 16 validators made 991 changes with no violation, though with debug assertions off.

**A wrong guess.** The port took protocol 11 for unreleased, and was gated on it. It had been released, so the gates are at 12.

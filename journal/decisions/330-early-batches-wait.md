# An early batch waits beside the ledger

**State:** in force
**Area:** ledger
**Decision:** A batch whose `after` is unused waits in `Gathering`, as a slice does, and the client spreads an ordered cycle over every carrier.
**Cost:** Up to 64 MiB of weight in memory, which one height may run at once. A batch that waited is in two heights' lists, though on the disk once. A client accepts a height of 436 MiB, and not 244.

## The problem
`submit` orders a cycle by default. The ledger dropped a batch that was ordered before the one that it follows, so [a chain went through one carrier](082-cycles-run-in-order.md), 2 MiB for each commit.
At 150 validators one carrier moves 0.84 MB/s, and all together 126. The lab did not show it, since its cycles were unordered, and the simulator had no window at all.
So the first step was to have the simulator run the client's own `pacing`, and to add the workload `giant`. It then gave 22.3 s for 600,000 at 31 validators.

## The options
| Option | Verdict |
| --- | --- |
| Send the next 2 MiB before the last is answered | It saves the commits, and still leaves 15.7 s of one uplink at 150. |
| Parcels wait for each other in the ordering | A parcel mixes venues, and ordering sees no batch. [It lost for slices too](151-slices-wait-beside-the-ledger.md). |
| List a batch only in the height that runs it | The log would have it once. But what waits would no longer follow from the log. After a restart of all, nobody need hold the bytes that the next header depends on. |
| List it only in the height that orders it | A record would no longer prove itself, and audits, books, views and the Go ledger would each need the whole mechanism. |
| **List it in both, and store it once** | Chosen. The ledger's rules do not change at all, so no promise on ids, ceilings, holds or receipts can: a height's list is one that anyone could have made by sending the batch again. |

A height first sorts its own chains, so only a batch that is a whole height early is listed twice. In `standard` at 31 that is 2% of transactions, and in `giant` about half.
`store/src/repeats.rs` points the second listing at the first, also through compaction. Catching up and `/v1/log` still carry both.

## What an earlier prototype got wrong
| Its fault | Now |
| --- | --- |
| It guessed that the batch before would commit. One that is always dropped, such as another cycle's under an open id, had the whole room listed again for 100 bytes. | `Trial` runs the ledger's own admission on a copy of the leaves concerned. |
| A checkpoint let everything go. | It lists what waits. Ages are lost there, so those batches wait until the next multiple of 128 heights, which every later checkpoint works out alike. |
| First come, first served, so three venues could fill the room. | The venue that has most loses its last batch. A chain, unlike a net, can use any number of places, so the two have a room each. |
| A batch with no deadline could release one that has one. In a stall, a drafter could so have used a trade after the validators' clocks would have refused it. | The batch that releases must expire no later. |
| Waiting counted as a duplicate, and the carrier was not sent the header's signatures at once. | `finality/waste.rs` follows each ordered batch's fate. |

What waits also outlasts an online change of epoch, if its signatures still hold. An offline hand-over lets it go, since some validators begin from a snapshot.

## What it gains by itself
`tidewater-lab measure NAME --validators 31 --seconds 6 --fault-at-s 2`, seed 0, in ms:

| | Before | Spread | With [the allowance](331-an-allowance-for-bursts.md) |
| --- | ---: | ---: | ---: |
| `giant` | 22,334 | 7,726 | 2,086 |
| `auction` | 30,547 | 11,293 | 2,410 |
| `standard`, p99 | 745, unordered | 730, ordered | |

The 230 fresh seeds of `sim` that were run, with assertions on, broke no promise. Eighty of them had decrees, nets and 225 changes of epoch. The Go judge now follows early batches too, and demands that each is listed once its `after` is used.

A venue is told `after_unused` only when its batch is let go. So `stranded` can come up to 128 heights later than it did.

## Wrong guesses
- I expected the second listing to cost a third of an ordinary load. Nearly all of an ordinary cycle is ordered in one height.
- The simulator's judge called a slice unanswered when a rival had taken another nonce of its net. Its seeds had never done that, and a change of timing did.
- On a thin uplink, parts that share the uplink made the client's usual wait 3 s, and so delayed its escape from a censor. The usual wait now leaves the upload out.

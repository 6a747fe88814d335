# The job, the target and the choice of protocol

**State:** in force
**Area:** ordering
**Decision:** Order on an uncertified DAG, and judge every design by the p99 of a venue's wait, with the onset of faults counted.
**Cost:** Twins can enter the graph, and a validator that catches up checks 50 signatures for each height.

## The job
A venue hands in a netting cycle and waits until it holds a verified, final answer for every
transaction. The number is the 99th percentile of that wait, with 150 validators, 20 million
accounts and 40,000 transactions a second, faults included. The second is CPU for each transaction.

The targets: on one machine of 32 cores, p99 of 1.5 s (2.0 s with 49 killed, 2.5 s with 49 lying) at
4 µs of CPU a transaction; on about one core a validator, 1.0 s and 1.5 s.

One consequence shaped everything after. A 60 s run has about 1,200 cycles, so p99 is the twelfth
worst, and 0.6 s of trouble is enough to set it. Under faults, p99 is not the steady state with 49
validators gone. It is the worst moment of their going.

## The options
None of these figures is ours. They are the design's measurements, with all validators on one
machine, and they stop at ordering.

| | Validators | tx/s | p99 |
| --- | --- | --- | --- |
| CometBFT | 50 | 11,527 | 34 s |
| Bullshark (certified graph) | 100 | 21,485 | 37 s |
| Mysticeti (uncertified graph) | 150 | 19,659 | 6.6 s |
| Bluestreak (uncertified, compact references) | 150 | 30,303 | 2.2 s |

Certifying each vertex triples the messages, and at 150 validators messages are the cost. So the
graph is uncertified, with Mysticeti's rule and Starfish's pacemaker. We did not build Bullshark to
check: the gap is a factor of ten.

What delay alone costs is our own run of `journal/measurements/scripts/latency_model.py`, p50 / p99 in ms:

| | 150 up | 49 crashed |
| --- | --- | --- |
| Any protocol: two votes and 50 replies | 330 / 392 | 462 / 494 |
| One anchor a round, signatures in the next vertex | 570 / 747 | 762 / 857 |
| The same with 10 ms of work a hop | 722 / 918 | 981 / 1,081 |
| Eight well-placed anchors, signatures on their own | 492 / 565 | 755 / 858 |
| Everyone an anchor, signatures on their own | 536 / 625 | 609 / 702 |

## What we changed from the starting design, and why
- **A height is a round's anchors, not one anchor.** Several anchors then cost one state root and
  one signature. The schedule can change only between rounds, which also makes it simpler.
- **The schedule changes at every height.** The design re-decides later slots "on a change". We
  always do, so there is no special case to get wrong. See `anchor-schedule.md`.
- **One digest for each cited round.** See `parents-as-layers.md`.
- **A slot is ordered once.** The walk stops at an ordered slot even if it meets another twin there.
  The state that a validator needs to resume is then 32 bitmaps, with no digests.
- **One record for disk, peers and venues.** A certified height carries its own certificate, so any
  one of them proves itself. The design would check a range by one certificate and the hash chain.
  Ours costs 50 signature checks a height when catching up, and saves a second format and the
  bookkeeping of ranges that end nowhere.

# Overload

**State:** partly superseded by [075](075-one-rate-limiter.md)
**Area:** mempool
**Decision:** In an overload, what a validator carries follows the pace of the rounds.
**Cost:** Small venues gain little, and four times the load was not shown to hold.

## The problem
At 600,000 tx/s rounds took 330 to 700 ms, and the run did not finish in the time that we gave it.
A standby proposes a batch that it has not seen within 200 to 400 ms. Once rounds are slower than
that, the standbys of every batch propose it, and the copies slow the rounds further. Meanwhile no
venue is told to retry, because 150 queues of 8 MB hold minutes of excess.

## The options
- **Count holds in rounds.** It stops the copies of a batch that was proposed, but not of one that is
  queued behind a backlog. Not built.
- **A fixed, smaller vertex.** It would spread a large cycle over several rounds even on an idle
  chain. Not built.
- **Let the allowance follow the rounds.** It halves after a round that took 300 ms and carried 1 MB,
  and grows by 16 kB otherwise. While it is under half, standbys wait 5 s longer and the queue is a
  quarter of its size. Built, in `throttle.rs`.

## The result
Our own figures: `standard` for 25 s at 150 validators on 19 machines of 8 cores, one run each.

| Offered tx/s | Committed | Cycle p99 | Told to retry |
| ---: | ---: | ---: | ---: |
| 400,000 | 408,000 | 1.0 s | 24 |
| 500,000 | 533,000, draining a backlog | 5.6 s | 550 |
| 800,000 | 675,000 | 17 s | 6,456 |
| 1,000,000 | **374,000** | 45 s | 61,656 |

The knee is between 400,000 and 500,000. At twice the lower of those the committed rate holds. At a
million it does not, although every line was answered in the end.

## What is still wrong
At a million, batches wait longer than the extra 5 s, so the copies return, and a quarter of them
expire and are signed again. The client sent each batch to fourteen standbys. The cure is probably on
that side: a venue that is told to retry should stop widening for all its batches, not only that one.
We have no like-for-like run without the throttle, so how much it gains is not known.

## With parcels
All of the above is of the first design. These are our own figures for today's, at 7 validators and a million accounts,
for 18 s, one run each. Seven validators have no knee on a large machine, so we gave them one in two ways: `uplink_mbit = 20`
in the scenario, or all seven on one processor, by a `--node-program` that calls `taskset`. "Before" is 3eb5436. Small venues
are the half that offer least.

```sh
tidewater-lab generate standard w --validators 7 --accounts 1000000 --seconds 18 --seed 13 --rate 120000
```

### Short of uplink
These ran on a machine that others kept busy, with their data in memory so that its disk would not be the limit.

| Committed tx/s, when offered | 60,000 | 120,000 | 240,000 |
| --- | ---: | ---: | ---: |
| Before. The first and the last left lines unanswered. | 3,018 | 1,249 | 2,731 |
| Turns, the pace, and a venue that backs off as a whole | 3,251 | 4,788 | 6,315 |
| A carrier sends no faster than its uplink | 54,215 | 55,548 | 54,720 |
| Carriers rest while acknowledgements are behind | 57,667 | 63,822 | 52,709 |
| Turns partly by lot, and holds start again whenever a parcel is full | 51,582 | 76,129 | 73,869 |
| **As it is now** | 57,120 | **92,685** | **90,709** |
| Small venues' p50 / p99 in that run, ms | 761 / 985 | 908 / 1,133 | 1,067 / 3,936 |
| The same program, while the machine's load was 130 and not 60 | 34,166 | 26,517 | 13,113 |

**Our guess that the cure lay with the venue was wrong.** Backing off did next to nothing, because no queue was full. The
excess lay in the links, where a carrier's window allowed ten seconds of it, and parcels lapse in three.

**Fairness made copies.** Every validator ranks venues by the same history, so a venue's turn came at one instant at its
carrier and at all its standbys. A little chance in the ranking halved the duplicates. They are still 0.3 to 0.8.

### Short of CPU
These had their processors to themselves, and real disks.

| Committed tx/s, when offered | 100,000 | 200,000 | 400,000 | 800,000 |
| --- | ---: | ---: | ---: | ---: |
| Before | | 191,689 | 58,207 | |
| **Now** | 95,148 | 205,299 | **185,832** | No report within our 100 s |
| Small venues' p50 / p99, ms | 645 / 862 | 1,135 / 1,875 | 5,302 / 10,716 | |
| Now, sharing the processors at a load of over 100 | | 77,602 | 127,187 | 70,081 |

At twice the knee the rate holds, barely within a tenth. **At four times it has not been shown to**, and the last row
suggests that it does not. **Nor do small venues gain much**: the median of all was 6,420. We think that the backlog then lies
in parcels that have left, of which carriers together may have 64 MiB, and where no turn is taken. A window that shrinks as
parcels take longer to be ordered should bring it back into the queue. That has not been tried.

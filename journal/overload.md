# Overload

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

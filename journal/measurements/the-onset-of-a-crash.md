# The onset of a crash

With `f` validators killed, the slowest cycles are those that were under way at the kill. We traced one in the simulator, and tried two mends. **Neither is in the product.**

## The trace
Of 31 validators ten were killed at 9 s, with both primaries. The slowest cycle took 1,723 ms, where about 1,100 is usual afterwards.

```sh
tidewater-lab measure crash --with-leader --rate 4000 --scaled --seconds 11 --fault-at-s 9 --trace
```

| Cost | Cause |
| ---: | --- |
| 220 ms | The first primary's anchor was awaited to the timeout, though its link had closed. It might have come by way of others. |
| 0 to 60 ms | Far validators fetched the last vertices of the dead. |
| 150 to 200 ms | The second primary was awaited too, since it had a vertex in the round before. |
| About 500 ms | The first backup was dead too, and its last vertex had reached only some. Its slot was decided three rounds later. |

## The mends
[The patch](../set-aside/onset-trials.patch) is a trial against `c23a17de`, with switches in the environment. Each figure is the longest cycle in ms, as the mean over the seeds, and the worst.

```sh
tidewater-lab measure crash --with-leader --rate 600 --scaled --seconds 4 --fault-at-s 3 --seeds 0..20
tidewater-lab measure crash --rate 600 --scaled --seconds 4 --fault-at-s 3 --seeds 100..116
```

| | Both primaries die | Any ten die |
| --- | ---: | ---: |
| As it is | 1,272; 1,369 | 1,137; 1,243 |
| `K_FWD=1`: when a leader's link closes, pass its last vertex on | 1,268; 1,431 | |
| `K_FWD=2`: the same for anyone | 1,239; 1,392 | |
| `K_GONE=150`: stop waiting 150 ms after a link closes, unless later vertices come | 1,248; 1,601 | |
| `K_FWD=1` and `K_GONE=150` | 1,221; 1,391 | 1,123; 1,243 |

Together they gain 4% when both primaries die and 1% otherwise, and the worst case not at all. That does not pay for a timer and a broadcast that liars can set off. Neither can help when validators go dark, since no link closes.
We had guessed that the timeout was most of the loss. But with all survivors needed, cycles take about 1,050 ms anyway, and a typical onset adds only 100 to 200.
So a p99 of 1.10 s with 49 killed needs fewer hops in every cycle, and not only a shorter onset. [On real machines](where-the-time-goes.md) the slowest survivor's sync matters more than either.

## Slow start
When its region goes dark a venue uploads to far carriers, and Linux shrinks a connection's window whenever it has been idle. Only the venue's machine can turn that off, so [the manual](../../docs/venues/settling.md#networks-and-proxies) now says to.
After the onset it took the p99 from 1,262 and 1,258 ms to 1,097 and 1,080, and over the whole run from 1,452 and 1,544 to 1,435 and 1,371.

```sh
tidewater-lab measure dark-regions --validators 22 --seconds 10 --fault-at-s 3 --seeds 0..2   # and with --warm-uploads
```

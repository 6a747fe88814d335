# A long gap of rounds is fetched in spans, beside its heights

**State:** in force
**Area:** catching-up
**Decision:** Once in a return, up to five of the nearest peers are each asked for one answer's worth of the rounds that the heights will leave.
**Cost:** Up to five answers of 2 MB wait while a validator is behind. Near liars that sit on a span cost up to 0.6 s each. No message changes.

## The problem
[A validator had its heights after 1.5 s, and its graph after 4](../measurements/where-a-returns-time-goes.md). It needs the 32 rounds beneath its last height, which at 150
validators are three answers. They were asked for after the heights, one after another, and every other one of a peer that was [drawn by lot](../bugs/catching-up/C3-slow-sources.md).

## The options
Only the first was built.

- **Spans of one answer, each with its own floor.** A request already says below which round nothing is wanted, so every release can serve it. The old way goes on beneath
  it, and takes over when a span fails. So liars meet the same lots as before.
- **One round from each of 36 peers,** which would fit a new link's window, and save two round trips. A request has no ceiling, so each peer of an earlier release would send 1.5 MB.
  The spans come no later than the heights that they wait for.
- **Each author sends its own last vertices on a new link.** That waits for the farthest link, and leaves a hole for every author that is away.
- **Stay with the nearest peer while it serves quickly.** A region that was cut off has no near peer that is current.

With heights from the nearest, it took [the median return from a cut](../measurements/returns-at-150-on-one-machine.md) from 3.3 to 5.0 s down to 2.7 to 4.2, and the worst from a pause
from 2.4 to 4.2 s down to 1.3 to 3.9. The two were not timed apart.

## What went wrong on the way
- An answer was the history of the server's newest vertex, cut off anywhere. That leaves out a vertex that was cited late, on which the next span then rests. So whole rounds are now served round by round.
- A span that still rested on a missing vertex lost all but the 120 that can be parked, and was fetched again from far away, in 0.5 s. It is now kept, and read again when the graph has risen.
  Only its first reading puts off other requests, or a liar could let it out round by round.

## What is left
A late chunk of heights is asked of twice as many peers every 100 ms, which is less than most round trips. By arithmetic a return receives its heights about six times. That was not measured.

## Undone: heights from the nearest peers first
It was never timed by itself, and a review read that an unasked answer lets a liar pose as the nearest. It is in [`heights-from-the-nearest.patch`](../set-aside/README.md). The runs on many machines had it.

What prompted this was a fault test, `one_from_which_liars_hide_large_vertices_is_current_once_its_gap_is_collected`, whose seed 0 took 7.0 s where 6.5 are allowed. The test is unchanged, and **it now passes by timing, and not because a cause was removed.** On its four seeds and twelve more:

| | Mean, s | Longest |
| --- | ---: | ---: |
| Spans, and heights from the nearest | 4.8 | 7.0 |
| Spans alone, as today | 4.8 | 6.1 |
| Neither, and no answers round by round | 4.8 | 7.0 |

So the tail is older than these changes, and they gain nothing beside such liars. Its cause was not traced.

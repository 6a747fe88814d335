# The committee's fixed cost has no single cause

This is about [heads](../heads.md), which are not in the product.

**State:** set aside
**Area:** ordering
**Decision:** Nothing was changed. The target of 2.5 µs of CPU for a transaction at 150 validators is missed.
**Cost:** 150 validators on one machine still need about 21 cores.

## The profile
`perf record -F 4000` for 5 s, on 32 of 100 validators in `standard` at 20,000 a second, built with `--profile checked`. The machine was overloaded, so the API's share is too high, and each step took in more messages than usual.

| | Share of a validator's CPU |
| --- | ---: |
| Ordering: the kernel, which is nearly all sending, receiving and waking | 22% |
| Ordering: the links' own code, and their encryption | 9% |
| Ordering: signatures | 8% |
| Ordering: allocation, collections and copies | 11% |
| Ordering: the graph, the commit rule, the pacemaker and all else | 13% |
| The API | 25% |
| Execution | 7% |
| The log and its syncs | 4% |

Beside the addition of curve points, at 5%, no function of ours has over 1%. The simulator at 150 shows the same, with no kernel.

## What would be needed
The cost is for each message: a validator sends and receives 149 vertices in a round, and checks about 200 signatures. A cut of 30% needs fewer messages or fewer rounds, and not quicker code.

| Idea | By the profile | Why not |
| --- | ---: | --- |
| One socket for all peers, with `sendmmsg` and `recvmmsg` | Up to 8% | A socket for each link is what keeps a flooding peer from crowding out the rest |
| No second read of a socket to find it empty | 1 to 2% | Below the noise of a run |
| Only carriers check the `f + 1` signatures of a header | 2% | Every validator serves those certificates |
| Remembering who said that a leader failed | 1% | Below the noise of a run |
| One sync in a round, and not two | 2%, and one sync's time in each hop | [A fuse needs the second](../../decisions/112-fuses.md), or an old backup can pass for the original |
| Signed acknowledgements to the leader, for [the wait](420-offers.md) | About 15% more | This is one reason that offers were chosen |

A longer `min_round_ms` does cut it, in proportion, at the price of the wait.

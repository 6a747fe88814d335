# What quick rounds leave of their timeouts is kept for an anchor's last votes

**State:** in force
**Area:** ordering
**Decision:** A validator saves up to one timeout that its rounds have not used. It spends that only on votes that could still make its vertex a certificate, and only if their anchor came within three quarters of its timeout.
**Cost:** A lying leader that is aimed at this adds 340 ms to a stall, and 0.4 to 0.6 s to its p99, each time that quick rounds have filled the reserve again.

## The problem
With 49 crashed, no round has a quorum until the slowest of the 101 has signed, so no timeout can run out. Liars that abstain supply the quorum.
A validator then gives up after 340 ms, and **one** that does leaves the slot undecided, since a direct commit needs all 101 certificates. That costs three more rounds, and has an honest leader refused.

On 150 machines the last honest vertex left over 200 ms after the median in 19 rounds of 60, so the timeout ran out again and again. The slowest cycles had their certificates at 1.9 s, and were ordered at 5.3 s.

## The options
A longer timeout was [refused before](490-refusing-a-leader.md#what-else-was-tried), since a lying leader could use it in every round and still commit. So the wait must be bounded over many rounds.

These are simulated, with [the other changes](../measurements/beside-liars-that-abstain.md) in all rows. In the first two columns one validator in eleven has slow syncs, like those of the starved machines.
Each cell is the mean p99 of three seeds in ms, and then the slots that were decided indirectly.

| | `spoil`, 64 | `hush`, 31 | `usurp`, 31 | `split`, 31 |
| --- | --- | --- | --- | --- |
| No longer wait | 1,882; 4 | 1,575; 3 | Not run | Not run |
| Two rounds share two timeouts | 2,092; 2 | 1,474; 0 | 2,049; 7 | 2,559; 11 |
| A reserve of one timeout | Not run | Not run | 2,380; 7 | 2,920; 10 |
| **The same, only after a prompt anchor** | 1,935; 1 | 1,474; 0 | 2,073; 8 | 2,527; 11 |
| A reserve of two, likewise | 1,935; 1 | 1,474; 0 | 2,073; 8 | 2,527; 11 |

Three seeds cannot rank the first column's waits. The second row leaves next to nothing once rounds take 300 ms, as they do on those machines, which is why the reserve was chosen.

By itself, against liars that keep striking, it took p99 from 2,110 to 1,651, and undecided slots from 9 to none. With slow syncs too it halved those slots, and left p99 as it was.
`seesaw` at 64 fell from 27 such slots to none, and from 2,182 ms to 1,900, with all the changes.

## Attacking it
With an honest leader the wait is never wasted, since the honest votes are a quorum and will come. To waste it, a lying leader must have an honest validator abstain, while its accomplices seem to be on their way.
But a prompt anchor is spread by the votes for it. `usurp` therefore sends its anchor at the last moment, and that earns nothing.

A leader can still send promptly to most, and hide its anchor from the rest. It gains one timeout, and no more until rounds have been quick again.
**An independent test built that liar.** Its p99 rose from 1,609 to 2,160 ms at 7 validators, in all four seeds, and from 1,758 to 2,180 at 13. Its builds differed in other changes too.
Spending the reserve only while few votes are lacking would narrow that, and was not tried.

On seven more seeds `usurp` took 2,490 ms before and 2,312 after, and `usurp-dangling` 2,390 and 2,372. [Single seeds moved by up to 1.3 s, either way.](../measurements/beside-liars-that-abstain.md#other-liars)

Safety asks only that rounds rise. Liveness rests on lockstep, where the reserve is not used once the pause has taken over.

## The tests
`a_vote_that_is_late_now_and_then_is_waited_for_past_the_timeout`, `votes_that_are_always_late_cost_one_timeout_more_in_all` and `an_anchor_that_comes_at_the_last_moment_earns_no_longer_wait_for_votes`, in the proposer.

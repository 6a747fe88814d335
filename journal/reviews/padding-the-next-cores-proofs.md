# Padding the next core's proofs, and stranding its tickets

The third independent attack, with no part in writing the core. It ran on `cd0c988a`, which has the mends of [the second](plots-against-the-next-core.md).

**The gate's demand is not met:** it found three things beyond [the design's](../designs/core.md) "Not met". Each ran on 43 real cores beside 21 liars, in simulated time, with the round trips of `world` and free bandwidth.

| Finding | At 64 validators | The same liars, without the trick |
| --- | --- | --- |
| Padded proofs stop commits under honest leaders | In 10 s, four terms ended in each of 3 seeds. In two runs of 60 s, 17 ended, and there was no height for 41 and 51 s. | No term ended, and heights paused for 0.24 s at most. |
| A rival's wait keeps the winner's ticket from the lot | The honest winner lost its term in 3 of 24 seeds, and the next commit took 3.1 s. | None of 24, and 0.9 to 1.3 s |
| A resting leader is blamed for silence | Within 20 s, a leader in Stockholm fell in 3 of 8 seeds, and one in Ireland or California in 1 of 8 each. | With the leader awake, no wish in 16 runs |

## Padded proofs
A proof's links are unsigned heads, so anyone can extend a true proof to the 256 that its format allows. `count_locks` adds links to the proof that it holds whenever the locks are below it, and gives up past 256.
Liars that keep their votes back have each proof first, and hand it out padded when they are asked for certificates. While they stay ahead, no honest validator makes a decision. No liar need lead.

It is [mended](../bugs/ordering/padded-proofs-stop-commits.md). In 15 runs of 10 s on `9d689943`, some with the liars' locks, hidden pins or 1% of loss, no term ended, and heights paused for 0.47 s at most.

## Stranded tickets
Liars that have saved a majority of wishes hurry 21 honest validators two rounds ahead in the old term. They give the other 22 the next term, and parents that no first anchor may use.
The lowest ticket of those 22 then waits up to `T/2` for better ones. That stops the rounds, so most of the 21 can sign no ticket. After `T/3` the liars give it parents, and it votes for itself.
So the claim that every honest ticket comes before the first vote is false.

## A resting leader
An idle leader does not ping, but a validator that is awake times its silence. On an idle chain, liars keep 12 honest validators awake with payloads too old to be cited, so that the leader never hears of them.
They wake the leader early for one round, and then hurry the 12 through two. This is open. The design admits only that a badly placed leader may fall to `late_anchor`, and these fell to `silence`.

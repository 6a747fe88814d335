# On the next core, one lying leader can outlast the simulator's bound on a quick network

**State:** gone, with [the code that had it](../../decisions/230-one-core.md)
**Cost:** none yet

## How it showed
At `4aa88230`, `tidewater-lab sim --validators 21 --seeds 91577 --preview core` failed `bounded_wait`: 2.16 s where 2.12 is allowed, under a leader that played `clog`.
That was one seed of 2,500. Another waited 2.95 s across a lying leader's fall, and passed only on the wider bound for mixed liars. No promise of safety broke.

## The cause
The bound shrinks with the network's delay, to 1.89 s, and the released core meets it. The next core's `T` is 1.5 s on any network. A lying leader may send each anchor `T/4` late
and put a vertex off until it is owed, or hold back commits for `T`. Replacing it then takes 0.8 to 1.2 s more.

In that seed four brief terms had gone before, and rounds took two beats, so `T` was probably doubled. A lying leader that rides a raised `T` keeps it from halving, until its term expires after `16T`.

## What was tried
- A bound of 2.6 s while a liar leads, which is that case's target across the world. It was withdrawn, since it loosens a limit that the system had failed.
- [A `T` of 1.2 s gains about 0.1 s, and pipelined rounds 0.5 s](../../decisions/115-pipelined-rounds.md), across the world. Neither has been attacked.

Three more trials are in [a patch](../../set-aside/raised-timeout-trials.patch) on `1189ee40`, chosen by the environment's `TRIAL`. At that commit the seed is drawn a little differently, and waits for 97% of its bound.
Each trial takes it off the list of near misses, and each ends honest leaders' terms or stops a chain, so none was kept.

| `TRIAL` | The change | Its cost |
| --- | --- | --- |
| `lateness` | Late anchors alone do not keep `T` from halving. | With 3 s of jitter and two abstainers among seven, 124 honest terms ended for 105, in eight runs of 600 s. With 1.5 s it was 130 for 129. By reading, liars can ride `late_commit` instead, so it defeats only the simulator's present liar. |
| `beat` | The beat never backs off. | Three tests of `pace::` fail, among them that of one far validator beside liars who hurry. |
| `short` | `T` is 1 s, and the beat shrinks with it. | Three tests of `pace::` fail. In one, a pause of everyone unseats an honest leader. |

`lateness` is the cheapest, and has had no sweep or attack. No rule about a raised `T` can meet the bound against every liar: at the base `T`, holding commits back for 1.5 s and then being replaced already takes over 1.89 s.
A `T` that falls below its base while commits are quick would mend that. It was not built, and `short` suggests what it would cost.

## The test
`one_lying_leader_keeps_a_stall_within_the_bound_soon_after_a_slow_spell`, in the ordering crate, is expected to fail.

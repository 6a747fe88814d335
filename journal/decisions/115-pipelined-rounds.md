# Pipelined rounds are a preview, and receipts on locks are only reserved

**State:** superseded by [230](230-one-core.md)
**Area:** ordering
**Decision:** The preview `pipeline` keeps two rounds in flight, and one while CPU is short. A stripe still needs `2f + 1` acknowledgements. Receipts on locks have room in the format, and are not built.
**Cost:** A lying leader still gives a p99 of 1.75 s with the preview and 2.25 s without, where the target is 1.5. The preview sends half as many messages again.

## The problem
A cycle takes 0.79 s with all well, and should take 0.65. Under any liars it should take 1.5 s. [The design](../designs/core.md) has four ways to shorten it.

## What each gains by itself
Simulated cycle p99 in ms, for seeds 1 and 2 of `tidewater-lab measure NAME --preview core,parcels --validators 31 --rate 1000 --seconds 9 --fault-at-s 2`.
[This patch](../set-aside/pipelining-trials.patch) on `4aa88230` has the switches, which are variables of the environment. All rows have the same leaders. † means that one fell.

| | `standard` | `crash` | `hide` | `lead-censor` | `lead-starve` |
| --- | --- | --- | --- | --- | --- |
| None | 783, 797 | 1,214, 1,135 | 1,515, 1,440 | 2,264, 2,240 | 2,252, 2,208 |
| **Depth 2** | 769, 779 | 1,090, 1,041 | 1,237, 1,104 | 1,766, 1,808 | 1,760, 2,863* |
| Depth 3 | 775, 768 | 1,046, 978 | 1,166, 1,043 | 1,704, 1,926 | 2,851†, 4,478* |
| `T` of 1.2 s | 788, 808 | 1,194, 1,181 | 1,517, 1,424 | 2,135, 2,111 | 2,148, 2,178 |
| Ordering on `f + 2` acknowledgements | 786, 781 | 1,191, 1,174 | 1,392, 1,248 | 2,168, 2,133 | 2,116, 2,125 |
| Receipts on locks, at best | 686, 689 | 1,003, 1,010 | 1,301, 1,185 | 2,309, 2,125 | 2,061, 2,134 |
| Depth 2, a beat of 50 ms and a `T` of 1 s | 765, 737 | 1,081, 1,009 | 1,327, 1,147 | 1,690, 1,669 | 1,627, 1,850 |
| That, with the last two options | 584, 551 | 834, 741 | 916, 838 | 1,486, 1,425 | 1,338, 1,351 |

\* By reading, acknowledgements went stale: they then counted for only 24 rounds, and quicker rounds use those up. With depth 3 and a beat of 50 ms, one run had 15.6 s.

**Only all of them together reach 1.5 s,** and that row flatters. To time receipts on locks, validators committed on a proof, which is unsafe and forked in one trial.
Their receipts then needed `f + 1` signatures, where the real thing needs a quorum's, which come later. The design's sketch, which counted that, gained 70 ms where we gain 100.

## The choice
- **Depth 2** has most of the gain among liars. Depth 3 adds about 60 ms, for more messages beside faults. Neither helps much with all well, since a round [already waits for its anchor](107-a-round-waits-briefly-for-its-anchor.md).
  It stays a preview because the sweeps and the independent attacks were of depth 1. It needs coded parcels, since standbys tell time in rounds.
- **A shorter `T`** gains 130 ms under a lying leader and nothing else. Attackers have unseated honest leaders with the present one, so it stays.
- **Fewer acknowledgements** gain 100 to 190 ms among liars. An ordered stripe might then have two honest holders, where it has `f + 1`, and its repair needs `f` pieces. That is too dear.
- **Receipts on locks** are the only option that helps with all well. They need execution that can be undone, a second kind of certificate in every verifier, and a check of their safety, which nothing has had.
  [The format](../../docs/reference/formats.md) reserves counts of descendants above 64 as the tags of such certificates. Every verifier refuses those already, so no byte changes.

## Giving way
Rounds that follow a beat do not slow down on a full machine, and [an earlier trial](107-a-round-waits-briefly-for-its-anchor.md) collapsed there. Stretching the beat would be worse than depth 1, by that page's figures.
So a validator whose timers fire 4 ms late on average waits for the round before, as at depth 1. That needs no agreement, since it changes only when a vertex is signed.

These are runs of `standard` for 20 s, with coded parcels, on 150 real processes that share 32 cores. The settings took turns, and every run passed the lab's checks. Cycle p50 / p99 in ms. Each † is an honest leader that fell, nearly always on `late_anchor`.

| Seed | Depth 1 | Depth 2, never giving way | Giving way at 4 ms | At 1 ms |
| --- | --- | --- | --- | --- |
| 8201 | 1,406 / 2,100 | 1,376 / 3,438† | 852 / 1,222 | 840 / 1,064 |
| 8202 | 740 / 950 | 2,486 / 4,852†† | 1,031 / 4,225† | 1,040 / 1,374 |
| 8203 | 1,118 / 1,690 | 2,596 / 4,450†† | 1,141 / 1,772 | 1,077 / 1,527 |

The machine was uneven, as depth 1 shows. Giving way is needed, and **the present 4 ms is too late.** 1 ms did better in all three, and has not been through the simulator's tests.
So a machine that is overloaded does unseat honest leaders.

## The preview on new seeds
The same simulated command at `ebd2fb6d`, for seeds 21 to 23. Acknowledgements now count for 64 rounds.

| Cycle p99, ms | `standard` | `crash` | `liars` | `hide` | `lead-censor` | `lead-starve` |
| --- | --- | --- | --- | --- | --- | --- |
| `core,parcels` | 714–787 | 1,041–1,131 | 1,028–1,098 | 2,156–2,448 | 2,121–2,189 | 2,047–2,086 |
| With `pipeline` | 665–705 | 961–1,169 | 826–979 | 2,045–2,197 | 1,667–1,725 | 1,583–1,649 |

**`hide` has become worse at both depths** since `2f2df3e4`, where other seeds gave 1,504 to 1,591 and 1,170 to 1,224. Its medians have not. The core did not change in between, and the choice of carriers did. We have not traced it.
At `2f2df3e4`, `sim --preview core,parcels,pipeline --validators 4..=16` broke no promise in seeds 830000 to 830681.

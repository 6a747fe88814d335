# Fast clocks make a quick restart wait as after a long outage

**State:** limit. What is left of it is among [the limits](../../../docs/known-issues.md#limits)
**Cost:** none

## How it showed

A sweep of the simulator met it twice in 3,120 seeds, and an independent test of the core showed it on real processes. One of four was down, the others restarted within a second, and two came up with clocks an hour ahead. The chain stood for ten minutes.

## The cause

A start takes the age of its last vertex, by its own clock, for the length of the outage.

## A fix that was undone

A running validator noted its machine's boot id and uptime, and a start on the same boot went by that. It passed the test on real processes. But a virtual machine that is restored with its memory has its old boot id and uptime too. If its validator is then started, only the wall clock shows the image's age, and the note overruled it. A fork is worse than ten minutes.

## Why no fix keeps the guard

1. Take three intact machines whose clocks have jumped an hour, and three images that are an hour old under right clocks.
2. Each validator reads the same disk and the same clocks, and gets the same answers. So it waits in both cases or in neither.
3. Where one peer's clock has not jumped, it could say so. But so could one liar, or one image that came back with its old clock. `f + 1` such peers do end the wait, by signing.

Both of the simulator's seeds were of this kind: the clocks were an hour slow when the last vertices were stamped, and were put right around the restart. For a while the simulator played an operator who sends SIGUSR1 in that case. A review found that this only hid the bug, so it was taken out.

## The test

`after_an_outage_that_only_fast_clocks_show_the_chain_resumes_at_once` in `crates/validator/tests/validator/images.rs`. Seed 923119 is in `crates/sim/tests/sim/clocks.rs`. Both are expected to fail. In seed 920984 the silent validator is one that [a cold start awaits with no timer](../../decisions/580-a-cold-start-fails-closed.md), so that seed now resumes on the signal, whatever the clocks say.

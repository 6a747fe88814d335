# Attacking young chains and pauses

An independent check had under an hour for two fixes and one argument. It broke neither fix, and mended part of the bug that the argument was about.

## [Starts at the first heights](../bugs/time/a-young-chain-reports-no-start.md)
- *No late draft* in 48 more runs in memory, in which none to all of the honest lose their notes, and all start a second time within 1.5 s.
- *No good draft ended* in 18 runs beside a liar that always reports, with a late first start, and with every process starting again at once. Both are in `drafts/young.rs`.
- *On real processes* a draft that was made as soon as `localnet` was up committed, on a new chain and after a stop and a start. With the notes removed the first draft ended and the second committed, which is [the known cost](../bugs/time/starts-end-good-drafts.md). No late draft was tried there.
- *By reading,* `localnet`, the lab and `setup` all record that a validator has never signed, so a first start reports nothing. Nor does an image of a disk from before the first start, until a peer shows it a vertex of its own. Until then it [counts among the `f`](../../docs/promises.md).

## [Twins in the sure part](../bugs/ordering/twins-outgrow-the-sure-part.md)
By reading only. A twin that a root cites directly can be left out, if the walk first meets it beneath another parent. But that parent is then sent, and the next request is about it. That costs a round trip, and no halt was found.

## [A machine whose uptime stood still](../bugs/time/an-image-hides-lost-time.md)
The argument holds for a pause that is just as long as the clocks were fast. It did not cover a longer one, which needs no coincidence, and that is now mended where the wall clock leaps.
With it the check's run `drafts` passed once, on seven real processes with 689 drafts.
The first form of that fix missed a process that started again while the leap was on trial. Someone else then [attacked it](#an-attack-on-the-fix-for-pauses).
Older tests make clocks leap, so the new report could hide what they test. Five earlier fixes were switched off in turn, and one test no longer failed. `drafts/quorum.rs` now has the same case with no leap, which does.

## An attack on the fix for pauses
Someone who did not write it had 20 minutes to make honest validators report a pause that never was. The fix was kept. Nothing was run on real processes.

- *By reading,* a report needs the validator's own wall clock to gain over 4 s on its uptime. Liars, a stopped process, a stall and overload cannot cause that, and each leap is reported once.
- *In memory,* no validator took itself for paused in 153 runs of `a_liar_and_one_clock_that_leaps_make_no_validator_seem_paused`. They have stalls, cut links, slow messages, processes that start again, and one step of all clocks by up to 3 s.
- *Steps add up.* With several such steps a run, seven of 86 runs had a standstill that they did not have without the fix. In six, the steps between two vertices came to over 4 s. Nobody signs while a step is on trial.
- *One clock is enough beside a liar,* if it leaps and its process starts again before its next vertex. That was the seventh.
- Two of the 153 have a standstill with or without the fix. They were not traced, and are [noted with their like](../bugs/time/skewed-clocks-end-drafts.md#what-is-left).

## Seen and left
With `TIMES=6`, `where_clocks_are_right_no_parcel_is_refused_and_only_starts_make_a_standstill` fails at seven validators and seed 5, with or without these fixes. [A validator that was booted holds drafts back](../bugs/time/a-boot-holds-drafts-back.md).

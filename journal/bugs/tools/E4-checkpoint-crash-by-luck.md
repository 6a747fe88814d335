# E4: Two fault tests reached their case only by luck

**State:** mended
**Cost:** none

## How it showed
`a_crash_in_the_middle_of_fetching_a_checkpoint…` crashed after the fifth job in 3 seeds of 96. `an_archive_finds_and_mends…` passed only if
random damage fell on a height in one of 8 seeds. So any change to the schedule could fail either.

## The cause
The first counted jobs only while the validator was still catching up, and by the fifth it seldom was. The second damaged any file.

## The fix
The first now crashes after 0 to 7 jobs whatever the phase, on 12 seeds each, and demands the crash in every one. The second keeps its 8 seeds
of random damage, and adds 8 that lose a segment, each of which must lack heights and mend them. No bug of the system hid behind either.

[An independent check](../../reviews/attacking-the-fixes-for-the-api-and-the-store.md) gave each back a demand that it had lost: that the first three crashes come while the validator is catching up, and
that damage *within* a segment is found and mended, on 8 more seeds.

## The test
Those two, in `crates/sim/tests/sim/how_others_broke.rs`.

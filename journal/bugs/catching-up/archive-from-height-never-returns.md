# An archive never caught up, though its peers held all from `archive_from_height` on

**State:** mended
**Cost:** none

## How it showed
An independent test of the store found it on real processes. An archive stood at height 101, its peers held everything from 205, and the setting was 720. It stayed at 101.

## The cause
An archive never took a checkpoint, and only `/health` read the setting.

## The fix
[It takes one](default-archives-halt-the-chain.md), and [fills its gap from that height on](archive-mends-too-late.md).

## The test
`archives_vote_although_nobody_holds_the_heights_that_they_lack`, in `crates/validator/tests/validator/pruned.rs`.

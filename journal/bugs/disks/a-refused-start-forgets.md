# A start that was refused for want of times of birth made the validator forget

**State:** mended
**Cost:** none

## How it showed
A real chain's validator was started once in a sandbox that denies `statx`, and so hides times of birth. That was [refused](copies-pass-for-images.md). Started again as before, it had forgotten what it signed.
If more than `f` operators had tried the same sandbox, the chain would have [waited for the override](P13-more-than-f-lost-disks.md).

## The cause
The refusal came at the end of the start. By then the folder had been taken for a copy, and a new segment said so.

## The fix
If the watermark shows no time of birth, the start is refused before anything is written.

## The test
`a_start_that_is_refused_for_want_of_times_of_birth…` in `crates/store/tests/store/folder.rs` fails without the fix.

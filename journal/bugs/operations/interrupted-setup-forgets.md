# A `setup` that was interrupted left a new validator as if it had lost its disk

**State:** mended
**Cost:** none

## How it showed

An independent test of the operator's tools had `setup` meet a full disk, or killed it. The repeat exited with 0, but the validator started as `forgotten`. A new chain with too many of those never began.

## The cause

`setup` used up the proof that the key is new before it wrote the first log.

## The fix

It now does so afterwards. A proof that a kill leaves beside a log could call a used key new, so every start removes it before anything is signed. That also covers a validator that was started with no `setup`.

An interrupted `keygen` is unchanged. Its repeat names the file to move away, since no command replaces a key.

An independent test then interrupted it between the segment and the watermark, which left a folder that counted as set up and as a copy. So the segment is written last.

## The test

`a_key_is_still_new_after_a_set_up_that_met_a_full_disk` and `a_start_uses_up_a_ticket_that_is_left`, in `crates/cli/tests/ceremony.rs`.

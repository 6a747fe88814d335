# A running validator does not read its checkpoints for damage

**State:** no bug
**Cost:** none

## How it showed

An independent test of the validators noticed it by reading, and it is so. The scrubber reads only the log.

## Why it stays

A checkpoint holds nothing that peers cannot supply, and is replaced within 4,096 heights, or a multiple of that for a large state. A pass of the scrubber takes 18 hours. On finding damage it could only wait for the next checkpoint, which comes anyway.

- A start checks every piece against a certified header. It discards a damaged checkpoint, and takes the one before, or one from its peers.
- A damaged piece is served as lacking, and the asker takes that piece from another peer.

To lose the state, every validator's checkpoints must be damaged at once, with all of them stopped, and no archive whole. That is more than `f` damaged disks.

## The test

`every_validator_takes_part_again_although_checkpoints_are_skipped_or_damaged_meanwhile`, in `crates/validator/tests/validator/turnover`, takes the checkpoints from sleepers that have pruned.

# One height that was lost everywhere kept a validator from mending others

**State:** mended
**Cost:** one read of the log for each run of lost heights in an epoch with a retired key

## How it showed

An independent test of the validators suspected it by reading. In memory, after an unseat, height 30 was taken from every disk, and heights 10 to 12, 29, 31 and 32 from an archive's. The archive did not mend them, though its peers held them.

An independent test of the core found the same on real processes with nothing lost everywhere: only the archive's own log had the headers above its damaged height.

## The cause

A height of an epoch with a retired key is proved by the headers from the hand-over down to it, and that way now had a gap. A run was also fetched from its lowest height, so one that could not be proved held up those above it.

## The fix

The height after a run, in the validator's own log, proves the run too. It was proved when it was logged. Records that can be proved are asked for beside the headers for the rest.

Heights just below the lost one stay lacking, if the validator holds none between. Nothing that peers can send names them. An export still can.

## The test

`a_height_that_is_lost_everywhere_keeps_no_archive_from_mending_the_others`, in `crates/validator/tests/validator/turnover`.

# `--give-up` discarded receipts that intact disks could rebuild

**State:** mended
**Cost:** An undrained folder's report holds its whole state, and so does the plan if some folder has none. Batches that were in flight may be paid.

## How it showed

A review of the design found it, and an independent test repeated it on real processes. All four were killed under load. In 8 of 9 recoveries, one to three receipts were given up in silence, and it needed no lost disk.

## The cause

A receipt is durable in the graph before its height is in any log. The hand-over read only logs.

## The fix

[The plan makes those heights again](../../decisions/140-a-hand-over-reads-the-graphs.md) from the reports' vertices and parcels, and its signers certify them.

A sweep of 540 seeds then showed the same mistake for a damaged log. Its report ended at the first gap, though another log filled that. A report now carries up to 256 MiB of the heights beyond.

## The test

`no_receipt_is_given_up_among_liars_power_cuts_and_lost_disks` and the others in `crates/hand-over/tests/hand_over/rebuilding.rs`. `check/migration/test_recovery.py` does it on folders that `402024df` wrote.

## What is left

A receipt is gone if no remaining disk has a certificate for its anchor, or one of its parcels. Graphs of protocol 9 and of the next core are not read.

# Python drafted a trade that Rust refused as too large

**State:** mended
**Cost:** a trade in Python may have 69 bytes less for each cosigner

## How it showed

In an independent check, the package drafted a trade of just under 256 KiB, and the command refused the same one. A standby could not have drafted it again.

## The cause

Only Rust left room for the cosigners when it cut a trade.

## The fix

Both leave 69 bytes for each.

## The test

`test_the_package_and_the_command_draft_the_same_largest_trade` in `sdk/python/tests/test_cosigning.py`, at the limit and one byte over.

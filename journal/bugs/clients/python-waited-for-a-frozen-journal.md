# Python's `unfinished` and `close` waited for ever on a frozen disk

**State:** mended
**Cost:** None.

## How it showed

A review of the mends for the gateway saw it by reading.

## The cause

They need no chain, so they were outside the patience that bounds every other call.

## The fix

Each raises `UnansweredError` once one write has kept the journal for the whole of `patience_s`. A limit on the whole call would also have ended an `unfinished` that only waits out validators.

## The test

`test_pythons_unfinished_and_close_end_on_a_frozen_disk` in `check/guards/test_hangs.py`.

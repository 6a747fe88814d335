# A test of the lab failed when its kill came half a second late

**State:** no bug
**Cost:** none

## How it showed
`a_run_in_which_nobody_was_pestered_does_not_pass` failed once, on a machine with eight times more work than cores. It had not printed its report.

## The cause
The test was wrong. It kills the only validator at 1.5 s, so that a pest which begins at 2 s finds nobody. The pest is another process, and nothing makes it wait for the kill.
With the lab stopped by a signal from 1 s to 3.5 s, the pest made 38 requests, and the lab reported them truly. That is the only cause that was found.

## The fix
The pest begins at 12 s. The test demands the same as before, and prints the report if it fails.

## The test
That test, in `crates/lab/tests/processes/pests.rs`. With the lab stopped as above, its scenario now gives no request.

# A stranger wrote 1,000 warnings a second into the log

**State:** mended
**Cost:** none

## How it showed

An independent test of the guards reset 30 requests on each of many connections, which came to 12 GB of log a day.

## The cause

The default filter took every library's lines, and `h2` warns of what a caller does wrong.

## The fix

`h2`, `hyper` and `rustls` are silent unless `TIDEWATER_LOG` names them.

## The test

`test_a_stranger_that_resets_its_requests_writes_nothing_in_the_log` in `check/guards`.

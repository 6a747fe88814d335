# Python said that its key was refused, when the validators' clocks had only been set back

**State:** mended
**Cost:** none

## How it showed

An independent check ran four validators with clocks an hour fast, had a Python venue make 1,100 requests of each, and put the clocks right.
Of the next 60 cycles, sent 30 at once, 24 ended in `NotAdmittedError`, which says that the key is missing or bad. Nothing was paid twice, and the command was not affected.

## The cause

A validator remembers 1,024 of a venue's credentials, and takes none that is older than those. Once its clock is behind them, only one time will do, which it names in its refusal.
Requests race for that time, so a second try can be stale too. Python took any status 401 from `n − f` validators to be about its key.

## The fix

A refusal that names a time is an ordinary fault, and the client goes on asking, as in Rust.

## The test

`test_credentials_that_are_stale_twice_running_do_not_mean_a_bad_key` in `sdk/python/tests/test_access.py`. It fails without the fix. The real case now pays all 60 cycles, 30 in about 4 s.

# `client-certificate` exported the key that pays, unasked

**State:** mended
**Cost:** the command always needs `--key`

## How it showed

An independent test of the books and the files in `deploy/` noted that with `TIDEWATER_CLIENT` set, `client-certificate x.pem` wrote out the venue's secret.

## The cause

The config's `key` was the default of every `--key`.

## The fix

That command takes no key from the config.

## The test

`test_refreshing_the_epochs_loses_nothing_and_a_stall_is_named` in `check/guards/test_following.py`.

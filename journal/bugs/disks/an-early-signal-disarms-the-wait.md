# A signal that came before the wait disarmed it

**State:** mended
**Cost:** a restart of all with `hurry_after_start`, after a stall in which a validator was dead, needs the signal too

## How it showed

A review read it, and an independent test showed it. Two images of three got SIGUSR1 while they had no quorum, and `/health` named no wait. When the third started, the chain forked within seconds.

## The cause

`stop_waiting` set a flag for good, at any time. A `hurry_after_start` that was left in the config also ended the wait, if the image had been taken in a long stall.

## The fix

The signal counts only while the status names awaited peers. The log says that it was ignored, or whom it excused. The setting ends no wait.

## The test

`a_signal_that_comes_before_the_wait_does_not_end_it` in `crates/validator/tests/validator/images.rs`.

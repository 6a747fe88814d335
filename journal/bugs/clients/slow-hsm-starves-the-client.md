# With a slow HSM, a burst of cycles was signed and hardly any was paid

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients settled 300 cycles at once, with a token that takes 150 ms. Nearly all were `unanswered`.

## The cause

Each call waited for the token on one of the runtime's threads. Nothing was sent or read until the whole burst had been signed.

## The fix

Calls take turns at a token, and wait for their turn without a thread.

## The test

`test_a_slow_token_does_not_keep_a_burst_of_cycles_from_being_sent` in `check/guards`.

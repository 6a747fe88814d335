# A stuck Python call never gave up while other calls were being paid

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients saw a call with `patience_s=3` wait for 20 s. In a busy venue it would have waited for ever.

## The cause

Any answer to the client renewed every call's patience, so that thousands of calls could wait their turn.

## The fix

While a call has sent something, only its own answers count. The others' count only while it waits its turn.

## The test

`test_a_stuck_call_loses_patience_though_others_are_paid` in `sdk/python/tests/test_network.py`.

# Python's `Batch.sign` and `Sender.cosign` hid a failure of the HSM

**State:** mended
**Cost:** none

## How it showed

It was found in writing the test of [a lost call](lost-login-ends-the-hsm.md). With a token that hung, `Batch.sign` returned a batch with a blank signature. So the earlier test, that a token signs again after a hang, had asserted nothing.

## The cause

Both used the key outside `SecretKey::signing`, which collects a device's failure.

## The fix

They raise `signing_failed`.

## The test

`test_a_token_signs_again_after_a_lost_call` in `check/guards`.

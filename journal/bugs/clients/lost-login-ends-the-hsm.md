# After one lost call, an HSM could never sign again

**State:** mended
**Cost:** a forked child whose module has a lock held waits 30 s for each failure, where it failed at once

## How it showed

An independent test of the clients left one `C_Login` unanswered. The gateway then gave `signing_failed` for good. An earlier test read that a child which is forked during a hang can never sign.

## The cause

The abandoned thread kept the lock on the PIN. A child refused every call, in case the module had a lock held.

## The fix

The PIN is copied before the login. A child tries the module, under the usual time limit, and only never closes it.

## The test

`test_a_token_signs_again_after_a_lost_call` in `check/guards`.

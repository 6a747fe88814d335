# A gateway never found its token again

**State:** mended
**Cost:** While a token is missing, each attempt to sign restarts its module, so that the program's other keys in it log in again.

## How it showed

An independent test of the clients took SoftHSM's folder away for a few seconds. A command then paid, but the gateway said `signing_failed` until it was restarted.

## The cause

Some modules look for tokens only when they start, and a failure only opened a new session.

## The fix

A missing token restarts the module. That is done only while no thread is inside it, and never if the program around the library had started it. Earlier sessions are neither used nor closed, since their handles may be given out again.

## The test

`test_a_gateway_finds_its_token_again` in `check/guards/test_hsm.py`.

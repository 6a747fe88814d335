# An HSM that did not answer hung the call, and any fork or exit

**State:** mended
**Cost:** a thread for each signature by an HSM. One that takes over 30 s fails

## How it showed

An independent test of the fixes found it by reading. A module whose `C_Sign` never returns showed it.

## The cause

No call into a module had a time limit, and [a fork](hsm-fork-hangs.md) and [an exit](hsm-exit-segfaults.md) wait for such calls.

## The fix

Each runs on a thread that is abandoned after 30 s, which is `signing_failed`. While one hangs, a forked child calls no module, and an exit skips
the remaining destructors, which could hang or crash.

At first one lost call ended all signing. The token is now tried again 30 s later, in a new session.

## The test

`test_a_token_that_hangs_fails_the_call_and_holds_up_no_fork_or_exit` in `check/guards`.

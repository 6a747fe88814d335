# On one CPU, a hung HSM froze the whole gateway

**State:** mended
**Cost:** with a key in a device, each signing makes one hop to another thread

## How it showed

An independent test of the clients hung the token of a gateway that had one CPU. One `DELETE` then made `/health`, `/accounts` and answers from the journal wait for 29 s.

## The cause

Only whole cycles were signed on a blocking thread. Withdrawals, drafts, co-signatures, grants, renewals, revocations and repeats signed on the runtime's worker. A caller that gave up also freed its turn while its thread still waited.

## The fix

Only a `Signatory` can sign, and only `Sender::in_turn` lends one out, on a blocking thread that keeps the turn. Python's `renew` no longer holds the interpreter's lock while it signs.

## The test

`test_a_token_that_hangs_holds_up_only_the_request_that_needs_it` in `check/guards`.

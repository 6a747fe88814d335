# The gateway's unit tried a wrong PIN every 5 s, for ever

**State:** mended
**Cost:** after a refused PIN the gateway stays up, and must be restarted by hand

## How it showed

An independent test of the books and the files in `deploy/` ran the gateway as its unit does, with an old PIN. It made 7 wrong logins in 32 s, which would lock a real token.

## The cause

A process forgets a refused PIN, but the gateway exited, and was started again.

## The fix

It stays up, and fails every request as `signing_failed`, so its alert pages. An exit status that stops restarts would not have helped on Kubernetes. For other programs that are restarted, no login is made while the token says that it is the final try.

## The test

`test_a_gateway_tries_a_wrong_pin_once_and_stays_up_to_say_so` and `test_no_program_uses_a_tokens_last_try` in `check/guards`.

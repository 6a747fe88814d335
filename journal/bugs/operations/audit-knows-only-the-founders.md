# `audit`, `export-accounts` and `proxy` did not find a validator that a decree had seated

**State:** mended
**Cost:** a number that no validator has is refused after one round of questions, and not before

## How it showed
[The existing tests, on a chain with a past](../../reviews/the-tests-on-a-chain-with-a-past.md). About twenty failed with "there is no validator 9; they are numbered 0 to 3, and a later one needs --epochs". The manual says that audits follow every change from the genesis. With `--epochs` the range was still the genesis's.

An audit of the validator that had left failed as `unanswered`, of class `retry`, so a script would have repeated it for ever.

## The cause
The number was checked against the genesis before any validator had been asked for hand-overs. Keys and venues were already looked for in later epochs.

## The fix
`find_validator` does the same for a validator, and a refusal lists the present numbers. If the one that does not answer has no seat, the error says so, and has the class `person`. `certificate` has no key, so it still needs `--epochs`.

## The test
`commands_find_a_validator_that_has_come_and_say_that_one_has_left` in `crates/cli/tests/cli/past.rs`.

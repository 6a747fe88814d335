# Liars could make the Rust client hold gigabytes

**State:** mended
**Cost:** none

## How it showed
An independent check found it by reading, and then had a validator answer with more than any true answer takes. The client read on.

## The cause
It took 64 MiB for any answer or refusal, also for `/health` and the latest header, which it asks of every validator at once. With 49 liars that is 3 GB, by arithmetic.
A frame of the log could be 1 GiB, a limit from before heights had one of their own.

## The fix
A refusal, a header, `/health` and a venue's nonces may take 256 KiB, and a receipt or an account about 4 MiB, as in Python. A height may take what the genesis's `height_weight` allows, which is 84 MiB by default.

## The test
`a_liar_cannot_make_a_client_hold_much_more_than_a_true_answer_takes`, in `crates/node/tests/api/bounds.rs`.

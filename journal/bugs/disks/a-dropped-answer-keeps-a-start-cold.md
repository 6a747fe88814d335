# A dropped answer could keep a start waiting for its operator

**State:** mended
**Cost:** while a start waits, it challenges each peer that is starting too once a second

## How it showed

An independent test of the validators suspected it by reading. In memory, three of four restarted and waited for the fourth. Their operators signalled two, and what those sent in the next 100 ms was lost. The third waited on, so there was no quorum.

## The cause

A peer that is itself starting answers "forgotten". That answer counts, so the peer was not challenged again. It repeats its answer once it runs, but only once, and a link or its budget can drop that.

## The fix

A peer is challenged until it answers that it runs, as it already was by a validator that is cleared.

## The test

`a_cold_start_learns_that_its_peers_run_although_their_word_of_it_was_dropped`, in `crates/validator/tests/validator/images.rs`.

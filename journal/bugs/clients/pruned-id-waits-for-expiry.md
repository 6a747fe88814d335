# A repeated id whose height was pruned had no answer until its batch expired

**State:** mended
**Cost:** one read of a venue's leaf for each request that has waited 2 s

## How it showed

An independent check paid an id, lost the journal, let every validator prune the height, and repeated the id. `used_before` came after 20 s.
With a clock that is an hour fast it did not come at all: each try signs for an hour, and ends as `unanswered`. The rest of an ordered cycle waited behind it.

## The cause

A validator said `not_held` of a batch only when it saw that dropped, or when it had expired. But it does not propose a batch whose nonces it knows to be used,
so there was no drop to see. Before ids were numbers, a venue never signed anew on old nonces. Now every repeat without a journal does.

## The fix

A request that has waited 2 s reads its venues' leaves, once, as it does at an expiry. A batch with a used nonce then gets that receipt, or `not_held`.
This is in the API, so it serves the command and both libraries.

## The test

`a_pruned_id_is_answered_long_before_the_batch_of_a_fast_clock_expires` in `crates/cli/tests/pruning.rs`, on four validators that really prune.

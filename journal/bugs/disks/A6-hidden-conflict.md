# A6: A recovery found a second payment, hid it, and advised a third

**State:** mended
**Cost:** none beyond those of A1

## How it showed

An id had been paid twice, and its journal was then copied. In an independent check, no later `journal recover` named the id, and repeating it said
"A new cycle needs a new id".

## The cause

The recovery that a copied journal made by itself found the conflict and threw the finding away. It recorded the id as having other contents,
and the message for that assumed that nothing had been paid.

## The fix

[An id cannot be paid twice any more](../../decisions/080-paying-once-by-number.md), so there is no conflict to find, and the recovery is gone. `id_reused` now means that something
has committed under the id, perhaps the same payments in another order. Its message says so, and advises no new id. Nor does that of `used_before`.

## The test

`a_standby_takes_over_from_a_machine_that_is_not_dead_and_hands_back` in `crates/node/tests/api/paying_once.rs` does what used to make the conflict.
`a_damaged_journal_is_refused_and_an_old_or_lost_one_pays_nothing_twice` in `crates/cli/tests/venue.rs`, and `crates/cli/tests/pruning.rs`, read the two messages.

# A plan that repeated a suspension blocked the venue's new key

**State:** mended
**Cost:** A plan has one more field.

## How it showed

A review of the documents noted it. A venue was suspended and then given a new key. A later `--give-up` went back below the suspension, and the new key could sign nothing.

## The cause

A plan could suspend only a venue's accounts and its key together.

## The fix

It suspends the key only if the reports show that this very key was suspended. Otherwise it names the venue in `suspends_accounts`.

Repeated suspensions can still leave no venue with a working key. The recovery then needs a `rekey` or an `admit`, and the refusal now says so.

## The test

`going_back_blocks_a_venues_new_key_only_if_that_was_suspended_too` and the one after it, in `crates/hand-over/tests/hand_over/suspensions.rs`.

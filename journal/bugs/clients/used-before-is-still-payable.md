# `paid` said that a half-paid id could not be paid again

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients let the first batches of a cycle be pruned. `paid` said `used_before`, so the rest
went under a new id, and a repeat paid it too: 163,808 payments for 150,000 lines.

## The cause

`used_before` needed only one used nonce.

## The fix

While the leaf shows the cycle as open, the answer is `not_held`, and says that the rest may still commit.

## The test

`a_partly_paid_id_whose_receipts_are_pruned_is_not_said_to_have_ended`, in `crates/cli/tests/following`.

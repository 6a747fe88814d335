# After a `--give-up`, a repeat dropped good receipts from the journal

**State:** mended
**Cost:** a lookup and a read for a pruned id; a read for `unfinished` in a journal from before a `--give-up`

## How it showed

An independent test of recovery paid 300,000 lines, gave up the last height, let the validators prune, and repeated
the id. It got `used_before`, and none of the 293 receipts that the journal held.

## The cause

"No validator can anchor it" was taken for "given up", and one such receipt cleared them all. The next `signed` or
`forgotten` entry then hid them for good.

## The fix

No entry hides a receipt, so those that were hidden come back, with no new format. Each is judged alone, and counts
until a header, another receipt or the venue's leaf refutes it. One that cannot be anchored is marked so. Only the
missing batches are sent. `unfinished` also lists the ids that a fork below the base undid.

## The test

`receipts_below_the_base_outlive_pruning_and_only_the_given_up_batch_is_paid_again` and
`a_receipt_from_the_lost_side_of_a_pruned_fork_is_refuted_by_the_leaf`, in `crates/cli/tests/following`.

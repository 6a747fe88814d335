# Receipts of a half-paid id were shown, and not kept

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients found it by reading. If one batch of a cycle had expired, or `paid` found it half paid, the journal got none of its receipts. Once those were pruned the id was `used_before`. After a `--give-up`, nothing showed which of their lines had failed.

## The cause

The only entry for receipts also finished the id.

## The fix

A new entry keeps receipts and leaves the id as it is.

## The test

`a_receipt_of_a_half_paid_id_is_kept_once_it_has_been_shown` in `crates/cli/tests/following/traces.rs`, and `a_cycle_that_has_partly_expired_keeps_the_receipts_that_it_was_given` in `crates/node/tests/api`.

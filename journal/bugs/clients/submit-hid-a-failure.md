# `submit` could hide a failure, and named none by its line

**State:** mended
**Cost:** the report has a line for every failure, however many there are

## How it showed

Twenty accounts were opened, and then a payment failed. The report listed ten of the accounts, and not the payment. Other failures were named by nonce, which no venue's system knows.

## The cause

Successes and failures shared one limit of ten notes for each batch, and the report knew nothing of the file.

## The fix

Every command that sums up a receipt lists every failure, with its `ref` if it has the batch. `submit` adds the line, the totals, and `failures` in JSON.
The exit status stays 0. Any other would tell a script to repeat the id, and the outcome would never change.

## The test

`every_failure_is_named_by_its_line_and_its_reference` in `crates/cli/tests/venue.rs`.

# `books verify` passed books in the wrong asset, or with 100 times the money

**State:** partly mended: the past is not verified
**Cost:** One more read.

## How it showed

An independent test of the books changed one cell of a copy: an account's asset, or an asset's name or decimals. It verified, and showed 10,000.00 USD as 1000000 JPY.

## The cause

Only the numbers of smallest units were compared.

## The fix

Each account's asset is compared with its proof, and each asset's name and decimals with the council's state. The report says what it has not verified. To verify the past is to index again, so the manual says that.

## What is left to try

Books whose earlier entries were altered still pass, and the promise that an auditor need not trust the database was dropped. An independent review noted that nothing makes this a limit: `verify` could replay the views or an export, and compare the rows.

## The tests

`books_that_show_money_in_another_asset_or_unit_do_not_verify` in `crates/cli/tests/cli/venue/answers.rs`.
`test_books_whose_past_was_altered_do_not_verify`, in `check/guards/test_open_bugs.py`, is expected to fail.

# `books verify` passed books in the wrong asset, or with 100 times the money

**State:** mended
**Cost:** One more read.

## How it showed

An independent test of the books changed one cell of a copy: an account's asset, or an asset's name or decimals. It verified, and showed 10,000.00 USD as 1000000 JPY.

## The cause

Only the numbers of smallest units were compared.

## The fix

Each account's asset is compared with its proof, and each asset's name and decimals with the council's state. The report says what it has not verified. To verify the past is to index again, so the manual says that.

## The tests

`books_that_show_money_in_another_asset_or_unit_do_not_verify` in `crates/cli/tests/cli/venue/answers.rs`.

# A line in USD paid EUR

**State:** mended
**Cost:** a directory's `asset` must be the chain's name or an ISIN

## How it showed

An independent test called two euro accounts USD in a directory. A line in `A/USD` moved 100.00 EUR, and was `ok`.

## The cause

The column only told one id's accounts apart.

## The fix

[It is held against the chain](../../decisions/260-a-directory-is-held-against-the-chain.md).

## The test

`a_name_is_refused_if_its_account_holds_another_asset_than_its_row_says`, in `crates/cli/src/venue/directory/tests.rs`.

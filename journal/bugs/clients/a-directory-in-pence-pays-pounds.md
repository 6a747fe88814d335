# A directory in pence paid pounds

**State:** mended
**Cost:** A directory that writes `usd` for `USD` is refused, and must be corrected.

## How it showed
In an independent test a directory's `asset` was `GBp`, the markets' code for pence. A line of 250 paid 250 pounds.

## The cause
The label was compared with the chain's name for the asset whatever its case.

## The fix
It is compared exactly.

## The test
`a_name_is_refused_if_its_account_holds_another_asset_than_its_row_says`, in `crates/cli/src/venue/directory/tests.rs`.

# A successor turned dollars into yen

**State:** mended
**Cost:** Every export has the column `decided`, with a line for each asset and each venue.

## How it showed
In an independent test a successor's `ledger.toml` listed the same two assets in another order. Nothing objected, and 999.99 USD became
99999 JPY. Venues' contributions in another order would have swapped their accounts in the same way.

## The cause
A row of accounts names its asset and its venue by number. An export said what an asset's number meant only if a council had changed it, and
on a chain with no council it left out the holds too.

## The fix
Every export has every asset, which overrules the new ledger, and every venue's key, which may not come back under another number.

## The test
`test_no_ledger_file_changes_what_a_successors_balances_mean` and `test_no_successor_gives_a_venues_accounts_to_another_of_the_old_keys`,
in `check/guards/test_successors.py`.

# `--directory` counted a listed asset in another's decimals

**State:** mended
**Cost:** offline, an amount on an unproved later account is shown in smallest units even on a chain with one asset

## How it showed

An independent test of the clients founded a chain with one asset, gave it a council by a hand-over, and listed a bond. A delivery of 10 bonds moved 1,000.

## The cause

Every account was taken to hold the genesis's only asset unless the chain had a council. A new client asked that before it had followed any hand-over.

## The fix

That is now assumed only of the genesis's own accounts. Any later account's asset must be proved, for an amount that is signed and for one that is shown.

## The test

`test_an_asset_that_a_later_council_lists_has_its_own_decimals` in `check/guards`.

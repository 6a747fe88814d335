# Keys, receipts and cursors could be lost with the power, and a file that could not be looked at was replaced

**State:** mended
**Cost:** two syncs for each receipt that is saved, and up to three for each cursor

## How it showed
An attack on [E1](../operations/E1-genesis-not-synced.md) noted, with a preloaded library, what each command syncs. No power was cut.

- `keygen`, `delegate` and `setup` synced a key or a config and not its name. A validator's key cannot be replaced once it is in the genesis.
- Saved receipts, the cursor of `statement`, and the folder of `history export` were not synced.
- Nor were the lines that `statement` had written to a file. A cursor that outlived them would skip them for good.
- If the look for a file failed, `genesis assemble` and `setup` replaced the genesis that was there. `setup` took a ticket that it could not read for none.

## The cause
The fix for E1 covered only files of settings and of accounts. And `Path::exists` says no when it cannot say.

## The fix
Each is synced with every folder that was made for it, and a statement's lines before its cursor. Only "not found" means that a file is not there.

## The test
`crates/cli/tests/syncs.rs`. All three tests fail without the fix.

## What is left
If a statement goes to a pipe, whatever reads it must keep the cursor itself to be safe from a loss of power. A co-signed draft's file is not synced: it lives for seconds.

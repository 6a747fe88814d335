# A genesis could name an asset so that its books could not start in PostgreSQL

**State:** mended
**Cost:** a genesis with a NUL in an asset's name no longer loads

## How it showed
[An independent check](../../reviews/odd-workloads.md) gave an asset a NUL. The genesis passed, and `index` failed on PostgreSQL. A chain's assets cannot be renamed.

## The cause
A name could be any text, and PostgreSQL's text has no NUL.

## The fix
Rust, Python and Go refuse that genesis, and `genesis` refuses that ledger. References were already printable ASCII.

## The test
`a_name_has_no_nul` in `crates/types/src/asset.rs`, `test_an_asset_has_no_nul_in_its_name` in Python, and `TestAnAssetHasNoNULInItsName` in Go.

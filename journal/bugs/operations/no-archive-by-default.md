# A chain with the default set-up could never be exported once it had pruned

**State:** mended
**Cost:** up to three validators of a new real chain keep all history, unless their operators say no

## How it showed
A review set up four validators with the defaults, and a small `retention_mb`. Once they had pruned, `audit` and `export-accounts` failed at each with
`not_held`, for good. An export was the only way to change a member. With the default retention that takes about three hours of full load, and nothing warned of it.

## The cause
Both commands replayed from height 1, and `setup` made an archive only when asked.

## The fix
An export starts from a certified checkpoint, an audit can, and the first validators are archives by default.
[The decision](../../decisions/083-exports-from-a-checkpoint-and-archives-by-default.md) has the options.

## The test
In `crates/cli/tests/pruning.rs`, `a_chain_that_no_validator_holds_whole…` and `a_forged_checkpoint_is_never_exported`.
In `ceremony.rs`, `a_real_chain_has_an_archive_unless_its_operators_say_no`.

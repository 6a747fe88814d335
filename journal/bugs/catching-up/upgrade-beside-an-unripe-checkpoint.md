# An upgrade halted a chain that had just pruned, and needed a laggard

**State:** mended
**Cost:** none

## How it showed
An independent check upgraded four validators of `a7e4c72`, with no archive and a tight `retention_mb`. They had pruned to the checkpoint of height 450, and stood at 504. One was behind all that they held, and one stayed down.
Nobody lied, and the chain never went on. No release had this bug.

## The cause
A validator offered only a checkpoint that is [ripe](../../decisions/085-witnesses-and-ripe-checkpoints.md), and prunes to no other. But `a7e4c72` had pruned without waiting. So the laggard was offered nothing, and without it no checkpoint ripened.

## The fix
A validator that has no ripe checkpoint, and has pruned, offers its newest. That is taken if `f + 1` peers offer it, or one under the override for lost disks. One of `f + 1` is honest and has logged that height, which is all that ripeness shows.

## The test
`a_chain_goes_on_whose_validators_have_pruned_to_an_unripe_checkpoint` in the validator's tests, and `a_folder_that_was_pruned_to_an_unripe_checkpoint_offers_that` in the store's. The check's run on real processes now goes on 2.7 s after the upgrade.

## Since then
The exception and both tests went when [catching up was replaced](../../decisions/103-one-fetcher.md). A folder of `a7e4c72` now runs only after a migration, whose base is a checkpoint that any validator may take at once.

# After any unseating, an archive that had to pass pruned heights never returned

**State:** mended
**Cost:** none

## How it showed
Independent tests of the core and of the operators' tools both found it. An archive slept through a decree that replaced a validator, or lost its disk later, and its peers pruned. It stayed in `catching_up` for good. Two such archives halted a chain of four with all four running.

## The cause
An archive was allowed a checkpoint only if no key had been retired between its height and that checkpoint. It asked for ever for headers that nobody had.

## The fix
That exception is gone, by [the one rule](../../decisions/586-a-retired-key-changes-only-the-proof.md). The archive takes the checkpoint, votes, and mends its log downwards.

## The test
`an_archive_that_slept_through_an_unseating_passes_heights_that_its_peers_have_pruned`, in `crates/validator/tests/validator/turnover`.

# A validator that slept through an unseating waited for a checkpoint that nobody had

**State:** mended
**Cost:** a short sleep across an unseating now fetches the old epoch's headers as well as its heights

## How it showed
An independent test of the core had three validators crash while they wrote the first checkpoint after a decree. When the chain later needed the fourth, that stayed at height 9 of 608, though both of its peers held every height.

## The cause
Only an archive might replay heights if a key had been retired below the named checkpoint. That checkpoint had no holder, the search for an earlier one could not pass the retirement, and no later one could come without the sleeper.

## The fix
Any validator may replay them, by [the one rule](../../decisions/586-a-retired-key-changes-only-the-proof.md).

## The test
`one_that_slept_through_an_unseating_takes_heights_if_nobody_has_the_named_checkpoint`, in `crates/validator/tests/validator/turnover`.

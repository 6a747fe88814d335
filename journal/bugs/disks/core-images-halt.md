# On the next core, old images that are shown a receipt halt as forked

**State:** gone, with [the code that had it](../../decisions/230-one-core.md)
**Cost:** none

## How it showed
[The same bug of the default core](images-halt.md) was mended, and its test in memory still fails on this preview.

## The cause
A start signs vertices below a witness, and so orders a second history up to its height.

## The fix
None yet. The next core has no closing rule, by which to tell an image from a loss of power. It also lacks [the longer wait after an outage](../../decisions/157-waiting-after-an-outage.md).

## The test
`old_images_that_are_shown_a_receipt_do_not_halt_on_the_next_core`, in `crates/validator/tests/validator/witnesses.rs`, is expected to fail.

# Liars kept a validator on their own checkpoint, though all the honest offered the one that it needed

**State:** mended
**Cost:** none

## How it showed
In a script of one validator among 150, by [an independent check](../../reviews/an-hour-at-halting-it.md). It had executed the height of the honest peers' checkpoint, and needed only that certificate, since the heights before it were pruned.
The liars' offer came first, and one of them served it slowly. The honest were not asked in 400 s. By arithmetic the liars can make that hours, and the chain may be waiting.

## The cause
An offer could be chosen from the first height that was not certified. But it could replace a doubtful download, or limit its [turn](H17-stretched-catching-up.md), only from the first that was not ordered.

## The fix
All three begin at the first height that is not certified.

## The test
`a_checkpoint_that_is_already_ordered_is_a_rival_to_the_liars_own`, in `finality/catch_up/tests/pace.rs` of `tidewater-validator`, fails without the fix, with all the honest offering it and with one alone. No real validator was run.

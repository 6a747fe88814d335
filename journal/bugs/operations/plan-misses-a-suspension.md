# A plan dropped suspensions that its reports showed, in three ways

**State:** mended
**Cost:** Going back below the suspension of a venue that has since been re-keyed blocks its new key too.

## How it showed

An independent test of the operator's tools had a stolen key empty its account after each of three recoveries. The decree lay beyond damage in the only log. Or the venue had been re-keyed, and the plan went back an epoch. Or the decree was on a fork's side that had fewer transactions, and then `review` named no loss either.

## The cause

The drafter read only the suspended keys at the highest height that a folder could replay, and took a header with no later position for one of the kept history.

## The fix

It also reads the decrees of every certified height that is left out, and the suspended venues when it goes back. A header is of a fork if it is higher and begins at an earlier position, or if its known ancestors contradict the kept heights or their landmarks.

## The test

`crates/hand-over/tests/hand_over/suspensions.rs`.

# On a private chain, a suspension was told as `unanswered` or `not_permitted`

**State:** mended
**Cost:** none

## How it showed

An independent test of earlier leads suspended a drafter after both had signed. The cosigner's `cosign settle` waited out its timeout. Two other tests saw `paid` and `withdraw` give a suspended venue `not_permitted`, which the manual explains as a wrong key.

## The cause

To prove the batch unpaid, the client read the drafter's nonces, which a private chain hides. And such a chain shows a suspended key no receipts.

## The fix

The client reads its own id, which the batch takes at the same moment. A call on an id that is not permitted looks at the council's state, and says `suspended` if that is why. A read of an account or of events stays `not_permitted`, which programs already expect, and its message names the suspension.

## The test

`test_a_private_chain_tells_a_cosigner_and_a_suspended_venue_of_the_suspension` in `check/guards/test_classes.py`.

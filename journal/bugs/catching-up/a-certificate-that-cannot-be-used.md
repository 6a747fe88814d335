# A validator that had executed a checkpoint's height could never get past it, which halted the heights

**State:** mended
**Cost:** in that case it downloads a checkpoint whose state it has, and its log lacks the heights before it, as after any checkpoint

## How it showed
In a script by [an independent check](../../reviews/an-hour-at-halting-it.md), with real validators, at 64 and at 10. One executed the height of a checkpoint, and was cut off before it had the signatures.
The liars signed only a later header, so everyone else certified the checkpoint by way of that one. They pruned the heights before it, as a full folder does, and the liars stopped signing. With every link up, no height was made in 300 s.

## The cause
Of a checkpoint at a height that it had ordered, a validator took only the certificate. But signatures count only once their own header has been computed, and the vertices for that one were collected everywhere.
Only a later checkpoint would have helped, and the stopped chain made none.

## The fix
If the signatures are on a header that it has not ordered, and its next height seems pruned, it downloads the checkpoint like any other. That goes to its disk. It keeps its own state, and the later heights that it has computed.

Certifying its own heights by that chain of headers would not do, since it can be longer than a certificate may be.

## The test
`pruned::a_checkpoint_is_taken_whose_certificate_rests_on_a_height_that_cannot_be_computed` in `crates/validator/tests` fails without the fix.

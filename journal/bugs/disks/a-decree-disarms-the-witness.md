# Any decree that began an epoch disarmed the witness

**State:** mended
**Cost:** the manual's step for old images posts the receipt's hand-overs first

## How it showed

An independent test of the core restored three of four from images, and showed each the newest receipt as the manual said. A decree that only set a parameter had passed since the images. They answered 422, signed, and paid the same id to a second payee. If the decree passed on the fork instead, the undone receipt got `not_compared`, and the fork went on.

## The causes

1. The manual sent only the header, which an image cannot verify without the hand-overs. The clients did post those after a 422, but never showed the header again on that connection.
2. A witness that came just after its hand-over was judged before the validator had entered that epoch, and was dropped.
3. Every header of an ended epoch was ignored, unless the hand-over's base alone refuted it. That rule is only needed for retired keys, and for heights that were given up.

## The fix

The manual and the clients post the hand-overs, and then the header. A witness waits for the change of epoch that is due. A header of an ended epoch is compared, unless a validator has left since, or a later hand-over has given heights up. Without that last condition the undone receipt would halt the chain again after its restart.

## The tests

`a_receipt_of_an_ended_epoch_halts_a_fork_that_has_retired_no_key` and `an_image_keeps_a_witness_that_comes_with_the_hand_over_of_its_epoch`, in `crates/validator/tests/validator/epochs.rs`. The client's second post has no test of its own.

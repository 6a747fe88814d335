# A hand-over marked a waiting newcomer as forgotten

**State:** mended
**Cost:** none

## How it showed
An independent test of the core made a plain hand-over while a vouched newcomer waited with some heights. The `migrate apply` that it then needed made it `forgotten`, so it could not safely be seated.

## The cause
A folder that took no part in a plan may be an image of one that has since signed. That was assumed even of a key that has no seat to sign from.

## The fix
A key that sits under none of the hand-overs that its folder passes stays as it was. The store already treats an empty folder so.

## The test
`a_key_that_has_had_no_seat_is_still_new_after_a_hand_over`, in `crates/hand-over/tests/hand_over/converting.rs`.

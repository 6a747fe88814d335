# A hand-over dropped a pending new key in silence

**State:** mended
**Cost:** That key comes in without the rest of its notice, as it could by the plan's own orders. The decree's other orders must still be passed again.

## How it showed

An independent test suspended a robbed venue, passed its `rekey`, and made a hand-over during the notice. `tidewater epochs` then showed a new epoch, so the council resumed the venue, and the stolen key paid.

## The cause

An offline hand-over drops any pending decree, and no command said so.

## The fix

The drafter adds the decree's `rekey` and `remove` orders to the plan, and each signer refuses a plan that keeps such a key. `review` names the decree. A plan cannot take all its orders, since it seats no validators.

## The test

`a_hand_over_gives_a_venue_the_new_key_that_was_waiting_out_its_notice` in `crates/hand-over/tests/hand_over/picking.rs`.

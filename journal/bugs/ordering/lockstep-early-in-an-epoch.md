# Early in an epoch, liars could give validators different pauses

**State:** mended
**Cost:** a young epoch whose execution lags slows its rounds from the thirteenth, as an older one does

## How it showed

[By reading](../../decisions/500-a-fresh-conviction.md#lockstep-early-in-an-epoch), and then in a drawn graph of 29 rounds with nothing certified. Once a validator had ordered those rounds, its pause fell from 2.7 s to nothing.

## The cause

The last certified anchor was worked out from the collection round, which stays at 0 until round 32 is certified. Until then the pause followed what a validator had itself ordered, which liars can make its secret.

## The fix

Ordering keeps the certified anchor's round, and lockstep goes by that.

## The test

`uncertified_heights_do_not_shorten_the_pause_in_the_first_rounds_of_an_epoch`, in `crates/validator/src/dag/proposer/tests.rs`.

The fix had been set aside because two fault tests failed with it. Both built their scenes on the bug, and their assertions are unchanged:

| Test | Why it failed | Now |
| --- | --- | --- |
| `heights_that_the_honest_can_order_from_their_own_disks_do_not_stretch_a_start` | Its liar needs a lead of over 16 heights, and the last rounds of that are now slow. | It takes 12 s to build the lead, and not 4. |
| `a_parcel_that_is_served_after_its_request_was_given_up_on_is_kept` | Its liar sends a parcel every 300 ms. Once rounds were slower than that, two pairs shared a slot, which holds one. | Rounds take 200 ms, so all eight come before lockstep. With [its own fault](../mempool/a-late-parcel-is-dropped.md) put back, it fails. |

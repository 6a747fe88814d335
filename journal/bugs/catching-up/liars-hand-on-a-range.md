# Liars handed a range of heights to each other, and served one a second

**State:** mended
**Cost:** a peer that once failed to give old heights is asked last until it next gives some, the validator is within 64 heights, or [too many owe](liars-are-asked-alone.md)

## How it showed
In scripts of one validator among 64, by [an independent check](../../reviews/an-hour-at-halting-it.md). It was 3,000 heights behind an idle chain, with no checkpoint to take. Every third peer lied.
With one range the liars made catching up take 142 s, where it now takes 5. With several, in a script that was not kept, the validator was further behind after 300 s than at first.

## The cause
What was left of a range went to the next peer in turn. Each new height of the chain moves that turn on, so a liar could answer just when another liar was next. One height a second was enough to keep more peers from being asked.

## The fix
A peer that has been asked for heights at least 64 below the newest, and has not answered in full since, is asked only if no other can be. So each liar gets such a range once, until it answers in full or the debts are forgotten.

## The test
`liars_cannot_hand_a_range_of_heights_to_each_other`, in `finality/catch_up/tests/pace.rs` of `tidewater-validator`, fails without the fix. No real validator was run.

# After a hand-over, a validator's reads went back

**State:** mended
**Cost:** After a hand-over, reads wait for about eight heights, and for as many more as the validator lost.

## How it showed

An independent test read height 632 at an intact validator, and height 48 after a `--give-up` that it had missed. Another lost a payment between two statements, since a plain hand-over used an empty height's number again.

## The cause

The base was the highest logged height of those who reported, and the new epoch counts on from there.

## The fix

[A plain plan makes again](../../decisions/140-a-hand-over-reads-the-graphs.md) every height that the reporters' graphs decide. If every running validator reports truly, no number is used twice.

Otherwise empty heights can still go. So `apply` notes the folder's highest height, and eight more for those not yet logged, and the validator serves no read below that. It notes nothing if payments are given up, since reads then go back in substance.

## The test

`a_plain_hand_over_takes_back_no_height_that_was_certified` in `crates/hand-over/tests/hand_over/rebuilding.rs`. `a_validator_serves_no_read_below_an_empty_height_that_a_hand_over_has_dropped` in `crates/hand-over/tests/hand_over/converting.rs`.

# A cosigner that repeated a lost trade cancelled it

**State:** mended
**Cost:** none

## How it showed
In an independent test a restart lost a paid trade. The cosigner ran `cosign settle` again, as the manual says, and that withdrew its id.

## The cause
The draft had ended with its history, and a cosigner withdraws a draft that has expired.

## The fix
A cosigner with the lost receipt gets `expired`, as the drafter does, and can sign again.

## The test
`a_cosigner_that_repeats_a_lost_trade_can_still_sign_it_again`, in `crates/cli/tests/cli/following/repeats.rs`.

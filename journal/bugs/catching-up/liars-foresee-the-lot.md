# Liars that knew a validator's clock won every lot for its fetches, and so halted the heights

**State:** mended
**Cost:** none seen

## How it showed
In a script at 64 validators with default settings. As in [the earlier halt](../ordering/unread-relays-stop-the-asking.md), the chain needed a validator that was rounds behind, and had been shown a twin that only a request about parents mends.
Three liars held the three places for such requests. Each gave its place up only in a step whose lot fell to another liar. No height was made in 300 s.

The liars must know the validator's clock to the millisecond, and choose the step in which it hears them. One miss gives an honest peer a turn. That was not tried on real processes.

## The cause
The lot is a hash of the clock and the peer's number, and a winner could win again.

## The fix
While a validator is behind, nobody wins again as long as another peer waits to be asked. So liars that foresee every lot get one turn each, of a second or two, three at a time.

## The test
`backlogs::liars_that_can_foresee_the_lot_do_not_keep_others_from_being_asked_for_parents` in `crates/validator/tests` fails without the fix.

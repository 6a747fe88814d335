# Once a quorum's clocks had been fast, one clock could always take the time there again

**State:** mended
**Cost:** availability: if most clocks are slow for so long that the chain's time moves with them, then putting them right is a leap, and the chain waits up to 30 s

## How it showed
Every clock was 20 s fast at a start, and was put right. The chain's time stood still for 20 s, and was then right. Later one clock went fast beside a liar, and the chain's time was 20 s ahead again.

## The cause
A hole in [A7's fix](A7-clock-jump.md). The agreed time never fell, so it stayed as far ahead as the clocks had been, and a fast clock signs up to the agreed time.
By reading, validators also asked each other for the time every second from then on, and one that restarted took the error back from its peers.

## The fix
When the chain's time moves, and is within 2 s behind a validator's wall clock, an agreed time that is over 2 s ahead falls to that clock.

## The test
`clocks_that_were_once_fast_together_do_not_let_a_liar_and_one_clock_take_the_time_there_again`, in `crates/validator/tests/validator/clocks.rs`.

# A steadily corrected stamp counted as a new leap each second

**State:** mended
**Cost:** none

## How it showed
An independent test of [the doubting of leaps](a-false-alarm-hides-a-pause.md) ran seven validators, of which three were 10 s slow. Two right ones went down, and a slow one restarted. Every round then took 2 s, and every payment 9 s.

## The cause
That fix kept one lead for each peer. Each answer lowered it to the peer's raw clock, so the next corrected stamp leapt again. The restarted validator heard no majority, so each doubt ran its whole time.

## The fix
A peer's answers and its stamps each have their own lead, and only what passes both is a leap.

## The test
`a_stamp_that_is_steadily_ahead_of_its_authors_clock_is_no_leap`, in `crates/validator/tests/validator/backdating.rs`, failed before.

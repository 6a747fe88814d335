# A liar and a clock that was 1.6 s fast could end every draft

**State:** mended
**Cost:** a loss of up to about 2 s is not recorded, where it was 1 s, so validators that start forget that much

## How it showed
One clock of four was 1.6 or 2 s fast. Every 4 s a liar stamped the far future for a moment, and otherwise the start of time. None of three drafts that were held for 8 s committed.

## The cause
A validator stamps a clock that is up to 2 s fast, and the liar can make that the median. When the median fell back, the right clocks were over 1 s behind their running time, and [reported a loss](a-start-forgets-lost-time.md).

## The fix
A validator reports only if its stamp is over 2 s behind. Liars and one clock cannot take the time so far ahead of right clocks that agree. [They can if those differ](skewed-clocks-end-drafts.md).

## The test
`a_liar_and_a_clock_that_is_a_little_fast_end_no_draft`, in `crates/validator/tests/validator/drafts/ended.rs`.

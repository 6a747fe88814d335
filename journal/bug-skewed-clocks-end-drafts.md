# A liar and a fast clock end every draft, if the other clocks differ a little

**State:** open
**Cost:** none

## How it showed
In memory, with four validators. Two clocks were 400 ms apart, and a third was 1,980 ms ahead of the faster. Every 4 s a liar stamped the far future for a moment, and it always reported lost time.
A standstill was recorded, and none of three drafts that were held for 8 s committed. At 200 ms apart all did. At 800 ms, a third clock that was 1.6 s ahead was enough. Nothing is paid, and no answer is false.

## The cause
By reading: [a loss is reported if it is over 2 s](bug-a-fast-clock-ends-drafts.md), and a clock may be stamped up to 2 s past the agreed time. But the liar can have the agreed time follow the faster of the two right clocks.
The slower one then sees a loss of over 2 s, and its report and the liar's are `f + 1`.

## Why it is not mended
No fix was tried. A higher threshold would allow more skew, but a start would forget that much more lost time, and a draft could settle that much later.

## The test
`a_liar_and_a_fast_clock_end_no_draft_where_the_other_clocks_differ_a_little`, in `crates/validator/tests/validator/drafts/ended.rs`, is expected to fail.

# A liar and a fast clock end every draft, if the other clocks differ a little

**State:** partly mended
**Cost:** a clock that is 1 to 2 s ahead of the agreed time is stamped up to 1 s low, if `f + 1` peers say that it is no later

## How it showed
In memory, with four validators. Two clocks were 400 ms apart, and a third was 1,980 ms ahead of the faster. Every 4 s a liar stamped the far future for a moment, and it always reported lost time.
A standstill was recorded, and none of three drafts that were held for 8 s committed. At 200 ms apart all did. At 800 ms, a third clock that was 1.6 s ahead was enough. Nothing is paid, and no answer is false.

## The cause
[A loss is reported if it is over 2 s](bug-a-fast-clock-ends-drafts.md), and a clock could be stamped up to 2 s past the agreed time. But the liar can have the agreed time follow the faster of the two right clocks.
The slower one then sees a loss of over 2 s, and its report and the liar's are `f + 1`.

## The fix
A validator stamps at most 1 s past the agreed time, or past a time that `f + 1` peers say it is no later than, whichever is later. That leaves 1 s for right clocks to differ by.

That alone changed nothing in the test. Just after a start the agreed time follows the chain's, so the validator's own stamp came back and raised its limit. It now follows only a lead of over 1 s.
Both are in `crates/validator/src/clock.rs`.

A higher threshold for reports would allow more skew too, but a draft could then settle that much later.

## The test
`a_liar_and_a_fast_clock_end_no_draft_where_the_other_clocks_differ_a_little`, in `crates/validator/tests/validator/drafts/ended.rs`, with clocks up to 950 ms apart.

## What is left
Liars and two wrong clocks still end drafts: one that is fast, and one that is 1 s slow or more, if the liars vouch for the fast one only to itself. `a_liar_and_a_fast_clock_end_no_draft_where_another_clock_is_over_a_second_slow` is expected to fail.
By reading, the old limit of 2 s also holds until `f + 1` honest peers have answered, so just after a fast clock's leap or start.

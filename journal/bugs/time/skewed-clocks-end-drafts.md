# A liar and a fast clock end every draft, if the other clocks differ a little

**State:** mended
**Cost:** that of [a time that heals](../../decisions/097-a-time-that-heals.md)

Only a setback ends drafts now, and there is none while most validators are honest and have right clocks. A liar and a wrong clock among four are beyond that.
[The ported tests](../../reviews/tests-of-a-time-that-heals.md) show it. The rest of this page is of protocol 9.

## How it showed
In memory, with four validators. Two clocks were 400 ms apart, and a third was 1,980 ms ahead of the faster. Every 4 s a liar stamped the far future for a moment, and it always reported lost time.
A standstill was recorded, and none of three drafts that were held for 8 s committed. At 200 ms apart all did. At 800 ms, a third clock that was 1.6 s ahead was enough. Nothing is paid, and no answer is false.

## The cause
[A loss is reported if it is over 2 s](a-fast-clock-ends-drafts.md), and a clock could be stamped up to 2 s past the agreed time. But the liar can have the agreed time follow the faster of the two right clocks.
The slower one then sees a loss of over 2 s, and its report and the liar's are `f + 1`.

## The fix
A validator stamps at most 1 s past the agreed time, or past a time that `f + 1` peers say it is no later than, whichever is later. That leaves 1 s for right clocks to differ by.

That alone changed nothing in the test. Just after a start the agreed time follows the chain's, so the validator's own stamp came back and raised its limit. It now follows only a lead of over 1 s.
Both are in `crates/validator/src/clock.rs`.

A slow clock still saw a loss. So a validator now reports only if the latest time that `f + 1` have stamped has also been over 3 s behind its running time, for six heights in a row.
That is in `crates/validator/src/data/parcels/overdue.rs`. A smaller loss makes no draft late unless machines start again, since [a witness holds the draft back](cut-off-validators-take-an-old-draft.md) whether it reports or not.

## The test
`a_liar_and_a_fast_clock_end_no_draft_where_the_other_clocks_differ_a_little`, in `crates/validator/tests/validator/drafts/ended.rs`, with clocks up to 950 ms apart. The two tests after it have a clock that is up to 10 s slow, and one that leaps.

## What is left
A liar and a fast clock still ended drafts where another clock was 1.5 s slow or more, and honest validators' messages came to take 1.4 s or more. The slow one then sees much what it would if its clock were right, and theirs had been fast and were put right.
`a_liar_and_a_fast_clock_end_no_draft_where_another_is_slow_and_messages_take_seconds` is expected to fail.

A liar and one wrong clock also made a standstill in 2 of 153 random runs, with the other clocks within 500 ms and some validators 500 ms away. Neither was traced.
In one that clock was a minute slow, and all clocks stepped 1.3 s ahead. In the other it was 4 s fast, and another validator's process had just started again.
`nor_do_they_make_a_standstill_in_any_other_way` has both, and is expected to fail.

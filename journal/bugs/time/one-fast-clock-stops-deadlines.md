# One fast clock beside one dead validator of four keeps out every batch with a deadline

**State:** limit. What is left of it is among [the limits](../../../docs/known-issues.md#limits)
**Cost:** protocol 11. Such a batch waits until its parcel is 16 rounds old

## How it showed
An independent test of the fix for [slow clocks](late-slow-clocks.md) stopped one validator of four, and restarted another whose clock was 5 s fast. A cycle with 25 s to its cut-off then failed as `too_late`. Plain payments went on, and protocol 10 pays it.

## The cause
That fix. A deadline needs three timely acknowledgements of four, and the fast validator has heard no majority that could correct it.

## The fix
One thing tells this run from that of two slow clocks: the batch may be in time even by the fast clock. [Confirmations](../../decisions/174-confirmations.md) then get it ordered.

## What is left
A batch whose deadline lies between the two readings. Discounting an error that was known beforehand was built, and [paid late](slow-link-passes-for-a-fast-clock.md).

Suppose that all three machines are suspended for a minute, and that only one has its clock corrected. It sees its clock step forward, and the others see the same over unbroken links. That is the same run, message for message, as one clock that goes a minute fast. A draft of 10 s is late in the first and good in the second.

The other two cases have such a twin as well, with the fourth validator down in each:

| The draft is good | The same messages and readings, and it is late |
| --- | --- |
| One validator starts with a clock that is a minute fast. | Two were paused for a minute with their clocks, and the third starts with a right one. |
| One was known to be a minute fast, and starts again. | The two were paused for a minute, while the third was down and had its clock put right. |

So no rule settles the good draft and refuses the late one. Only the good runs are within the promises, since each late one has two slow clocks of four. So this is a choice:
`a_draft_that_is_first_sent_late_does_not_settle_after_a_minority_was_paused` demands the refusal, and a late payment cannot be undone, so the draft waits.
It settles if the clock is corrected, or the fourth validator returns, before its deadline.

A decree [now waits likewise](unheard-majority-revives-a-pledge.md), although its batch has no deadline of its own. So a clock that is fast by more than a decree has left keeps that out too. A suspension [has a century](a-fast-clock-keeps-out-a-suspension.md).

## The test
In `crates/validator/tests/validator/clocks.rs`, `…stops_no_draft_that_is_good_by_every_clock` failed before. `one_fast_clock_beside_f_dead_stops_no_draft` and `a_clock_that_a_majority_has_seen_to_be_fast…` are expected to fail. So is `a_clock_that_is_a_year_fast_beside_f_dead_stops_no_decree`, in `backdating.rs`.

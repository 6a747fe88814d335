# Validators that start together end good drafts

**State:** mended
**Cost:** that of [a time that heals](../../decisions/097-a-time-that-heals.md)

A start no longer ends any draft.
[The ported tests](../../reviews/tests-of-a-time-that-heals.md) show it. The rest of this page is of protocol 9.

## How it showed
Two fault tests failed with [the fix for a late draft](a-start-forgets-lost-time.md). Clocks are right, and more than `f` validators start within about 16 heights. A checkpoint counted as a start, and `f` liars can supply all but one.
Every open draft then ends, even one that an honest validator takes afterwards. That breaks [the promise](../../../docs/promises.md) that such a batch is ordered.
On real processes, [the check's run `starts`](../../reviews/the-check-at-a7e4c72.md) saw it when two or four validators of four started again, and not when one did.
Nothing is paid, and no answer is false. The signers withdraw and draft again, or get `expired` in due course.

## The cause
A validator that starts did not know whether the chain's time stood still while it was down, so it reported that it did. Without those reports a draft of 10 s settled after 100, which is worse.

## The fix
Where only the process has started again, the machine's monotonic clock has run on. So with each write to its log a validator **notes** its running time, in the file `running-time`.

- The note has an age only under the same boot id and time namespace. Carried on by the uptime, it is the running time for every date that the log shows. So the validator is still [a witness](cut-off-validators-take-an-old-draft.md#the-fix).
- A later time in the log counts as having come at the moment of the note. So an old note is safe too.
- It reports nothing for the start, unless the wall clock and the uptime have parted by over 250 ms since the note. Then, or with no note or no `/proc`, or [if the log has lost its end](a-restored-witness-reports-nothing.md), the start is reported as before.
- Missed heights and checkpoints are not reported. A quorum must acknowledge a draft, so one that did not miss its date is among them.

The rules are in `overdue.rs` and `lost_time.rs` in `crates/validator/src/data/parcels`, and in `crates/node/src/note.rs`.

| Option | Why not |
| --- | --- |
| Spare the drafts that are made after the start | A date is a height's time, and a height from before the loss can have the same. Only those of about the first second end. |

## The test
In `crates/validator/tests/validator/drafts/ended.rs`, the two fault tests pass where only processes start again: `no_good_trade_is_refused_where_only_processes_start_again` and `nobody_can_have_a_parcel_refused_where_only_processes_start_again`.
`notes.rs`, beside it, has a process that the chain ran on without, and tries for a late draft with notes that are old, missing or from before the loss.
On real processes the check's run `starts` now passes, with both seeds that showed the bug and a third: the draft committed after none, one, two and four of four were killed and started again.

## What is left
Drafts still end if **more than `f` machines start again,** or one does beside `f` liars. A lost disk counts, and so does a clock that was set while its process was down. So does [a pause, or a leap of a quorum's clocks](an-image-hides-lost-time.md#the-fix), of over 4 s.
No rule can mend that. Their disks and clocks are the same after a stop of a second, and after one of 101 s in which clocks that were 100 s fast were put right.
`no_good_trade_is_refused_while_at_most_f_clocks_are_wrong` and `where_clocks_are_right_nobody_can_have_a_parcel_refused` are expected to fail.
Beside `f` liars a draft with only seconds left can also [expire while a validator that was booted holds it back](a-boot-holds-drafts-back.md).

A note misleads if a quorum's clocks were fast, and the machine's uptime stands still for just as long. That [can settle a draft late](an-image-hides-lost-time.md).

# Validators that start together end good drafts

**State:** partly mended
**Cost:** one more file in the data folder, written with each height and never synced; a start that is excused forgets a loss of up to 2 s; in the cases under "What is left" that were found by reading, a start no longer guards against a late draft

## How it showed
Two fault tests failed with [the fix for a late draft](bug-a-start-forgets-lost-time.md). Clocks are right, and more than `f` validators start within about 16 heights. A checkpoint counts as a start, and `f` liars can supply all but one.
Every open draft then ends, even one that an honest validator takes afterwards. That breaks [the promise](../docs/promises.md#progress) that such a batch is ordered.
On real processes, [the check's run `starts`](../docs/checks.md) saw it when two or four validators of four started again, and not when one did.
Nothing is paid, and no answer is false. The signers withdraw and draft again, or get `expired` in due course.

## The cause
A validator that starts did not know whether the chain's time stood still while it was down, so it reported that it did. Without those reports a draft of 10 s settled after 100, which is worse.

## The fix
Where only the process has started again, the machine's monotonic clock has run on. So with each height a validator **notes** its running time, in the file `running-time`.

- The note is read only under the same boot id, time namespace and chain, and only if the wall clock and the uptime have moved alike since, to within 250 ms. Otherwise, or without `/proc`, the start is reported as before.
- Carried on by the uptime, the note bounds the running time. A later height on disk, or one whose anchor is below the validator's first new vertex, counts as having come at the moment of the note. So an old note is safe too.
- The validator reports nothing if one of its first seven heights comes within 2 s of that bound. Otherwise it reports for 16 more. Either way it acknowledges no draft for 16 heights, as before.

The rules are in `crates/validator/src/parcels/lost_time.rs` and `crates/node/src/note.rs`.

| Option | Why not |
| --- | --- |
| Also excuse a validator that the chain ran on without, or that took a checkpoint | It cannot tell when those heights were made. Of four, one that saw the loss may be the only other honest one up, and then the standstill needs both reports. |
| Spare the drafts that are made after the start | A date is a height's time, and a height from before the loss can have the same. Only those of about the first second end. |

## The test
In `crates/validator/tests/validator/drafts/ended.rs`, the two fault tests pass where only processes start again: `no_good_trade_is_refused_where_only_processes_start_again` and `nobody_can_have_a_parcel_refused_where_only_processes_start_again`.
`notes.rs`, beside it, tries for a late draft with notes that are old, missing or from before the loss.

## What is left
These still end drafts, and each has a test that is expected to fail.

- **More than `f` machines start again.** No rule can mend that. Their disks and clocks are the same after a stop of a second, and after one of 101 s in which clocks that were 100 s fast were put right.
  The tests are `no_good_trade_is_refused_while_at_most_f_clocks_are_wrong` and `where_clocks_are_right_nobody_can_have_a_parcel_refused`.
- **A validator reports if the chain's time moved by about 2 s without it,** or if it took a checkpoint. One is enough beside `f` liars. Without liars it takes more than `f`, as when some stop early and others start late.
  The test is `a_liar_and_a_process_that_the_chain_ran_on_without_end_no_draft`.

By reading, an excused start is no safer than a process that ran on, in two cases in which a quorum's clocks were fast:

- The machine's uptime stands still for just as long as its clock was fast, to within 250 ms, as it might in a restored image.
- The validator is shown the few heights that it missed only after it has signed a vertex below them. It is then as one that [was cut off for a few rounds](bug-A7-clock-jump.md#what-is-left).

# A batch that was sent during a stall ran at a time from before it

**State:** mended
**Cost:** protocol 11. A parcel that lacks `f + 1` timely acknowledgements waits for about three more rounds

## How it showed
A review suspected it, and an independent test of the core showed it with two of four validators paused for 6 s. A pledge and a decree lapsed early in the stall. The pledgee's debit and the decree were sent seconds later, and both acted.

## The cause
A height's time is the median of its anchor's parents, which may have been signed before the stall, while the rest of its history was signed after it. Only parcels with deadlines were guarded against that.

## The fix
Every parcel needs `f + 1` acknowledgements that are stamped by the height's time, give or take the clocks' 2 s. No clock may keep a plain payment out, so one also counts if every parent of the anchor has it in its history: the stamps then came after it.

The next core's preview keeps no such histories. It counts a late acknowledgement one height later, which passes this test and [is not enough](core-stale-time.md). [Paused clocks](paused-minority-revives-a-pledge.md) needed a second fix.

## The test
`a_payment_that_comes_after_a_stall_never_runs_at_a_time_from_before_it`, in `crates/validator/tests/validator/drafts.rs`.

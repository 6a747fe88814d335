# A flood of batches with deadlines can postpone a draft in a heavy parcel

**State:** open
**Cost:** none

## How it showed
It is what [the mend](a-full-height-postpones-a-draft.md) leaves, by argument and in a unit test. It needs all of these at once:

- The height is full.
- Its ready parcels with deadlines weigh over half of it, which is 8 MiB.
- The draft's carrier has more than an equal share of that half, in the draft's parcel and lighter ones. Of 150 carriers each has at least 54 KiB, or about 40 ordinary trades.

## Why it stays
Ordering knows a parcel only by its weight and by whether it has a deadline, and any parcel may hold a withdrawal. So to keep every draft ahead of all that came later, every parcel must wait behind all earlier ones with deadlines. Liars choose how much that is: 49 may have 98 MiB ready, which is six heights, at all times. A bound on what they can put ahead of others is a bound on what an honest carrier can, since nothing tells the two apart.

We first called this a limit. A review refused that: six heights' delay is a price on paper, and no attempt. The fix left to try is that no parcel passes an older one with a deadline, with a cap on each carrier's weight of those.

## The test
`liars_postpone_no_draft_however_heavy`, in `crates/consensus/src/availability/round_robin.rs`, is expected to fail.

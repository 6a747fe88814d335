# Liars that filled every step kept an honest debtor's parcel unread

**State:** mended
**Cost:** speed: a step that has checked its 512 KiB of parcels now reads debtors' too, and up to as much again of their old ones

## How it showed
In a script at 64 validators with default settings. Liars and a hostile venue [put an honest carrier in debt](liars-indebt-a-carrier.md) for 3 s. Each liar then showed its creditors one parcel of 670 kB in every round, which was about to lapse.
An honest venue's batch at that carrier waited for 24 s, which is about as long as the debt lasted. They could have renewed that.

A liar has one parcel a round, so it takes creditors whose rounds have no more than `f` steps. There they have ten.

## The cause
Debtors' parcels were read only in a step that had room left after everyone else's.

## The fix
They are read in every step, within a limit of their own.

## The test
`indebting::so_is_one_whose_creditors_have_no_step_to_spare`, in `crates/validator/tests`.

# On the next core, a payment can run at the time of a minority that was paused

**State:** gone, with [the code that had it](../../decisions/230-one-core.md)
**Cost:** none yet

## How it showed
The test of [the default core's bug](paused-minority-revives-a-pledge.md) fails on the next core too.

## The cause
The same. That core's stamps raise no alarm, and a late acknowledgement waits for only one height, or for none with coded parcels.

## What is left
All of it. Nothing has been tried.

## The test
`nor_does_the_next_core_run_a_payment_at_the_time_of_a_paused_minority`, in `crates/validator/tests/validator/drafts.rs`, is expected to fail.

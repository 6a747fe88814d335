# A migration from the first release could lose its newest receipts

**State:** gone, with [the code that had it](../../decisions/230-one-core.md)
**Cost:** About 300 lines that only a migration runs.

## How it showed

It was what was left of two mended bugs. With `--give-up` after a kill under load, [receipts that no log holds were lost](give-up-loses-receipts.md). With more than 1 of 4, or 2 of 150, absent, [liars could hide one](../operations/allow-absent-hides-payment.md).

## The cause

The closing rule read only the default core's graphs of protocol 10 and later.

## The fix

It now reads protocol 9's too. We had guessed that this meant bringing back a whole ordering core. But the graph, the commit rule and the leaders have not changed. Only the time, the rule for co-signed parcels and one field of a vertex have.

To check it, the first release ran for 40 s beside kills and pauses, with 303 batches of which 157 were co-signed. From one folder's vertices alone, this program made all 490 logged headers after the first, byte for byte.

Two shorter ways were weighed. The first release could finish its own graph under its override, which its manual says may contradict receipts. Or a signer could refuse a folder with unlogged batches, which would name the loss and not prevent it.

**The next core is still open.** No closing rule has been worked out for it.

## The test

`test_a_receipt_that_a_release_never_logged_outlives_two_disks` in `check/migration/test_recovery.py`. `the_next_core_keeps_an_unlogged_receipt_through_two_lost_disks`, in `crates/hand-over/tests/hand_over/rebuilding.rs`, is expected to fail.

# A drafter could keep lost decrees, and a venue without room, out of a review

**State:** mended
**Cost:** A signer may ask for a plan from more reports.

## How it showed
A review of the first mends saw that `last_decree`, `drops_pending`, `rooms` and `undoes_receipt` are in no digest. With any of the first three deleted from the file, the review was silent and every validator signed.

## The cause
They were meant only as warnings. But the council passes again only the decrees that a review names.

## The fix
A review takes the decrees from the proofs in the plan. A signer refuses a plan whose proof is older than one in its own reports, or that hides the pending decree or the venue without room in its own state. `rooms` is checked only where nothing is given up, since otherwise too few disks may be left to agree on it.

`undoes_receipt` stays the drafter's word. A drafter that would delete it can as well leave out the `--receipt`, and nobody else is given those. So the manual has each reviewer compare the height.

## The test
`a_restart_suspends_an_issuer_to_which_it_would_give_its_power_back`, in `crates/hand-over/tests/hand_over/picking.rs`, and `test_a_venue_without_room_is_named…`, in `check/migration/test_freed_ids.py`.

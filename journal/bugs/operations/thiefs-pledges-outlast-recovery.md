# A thief's pledges outlasted the manual's recovery

**State:** mended
**Cost:** one more order in the decree. The council trusts the venue to leave its true pledges alone.

## How it showed

An independent test of the ledger found it by reading. On a real chain, a thief pledged an account to an accomplice. After the manual's suspension, new key and `resume`, the accomplice emptied it.

## The cause

Only the pledgee can lift a pledge that is in force, so the new key could not. The manual's steps undid only mandates.

## The fix

The manual's first decree now makes the venue its own administrator, with `void_pledges`, and the new key lifts the thief's pledges before `resume`. The ledger is unchanged: if a new key voided pledges by itself, a venue would lose the collateral that it holds whenever the pledger changed keys.

## The test

`test_a_recovered_venue_controls_its_account`, in `check/guards/test_stolen_keys.py`, which failed with the old steps. The rehearsal in `docs/operators/members.md` now has a pledge too.

# A full height postpones a draft, and a later withdrawal overtakes it

**State:** open
**Cost:** none yet

## How it showed
The design of the chain's time admitted it, and a review of the records found that it had no page. It has not been shown on real processes. A signer who sees the draft wait gains an option on the trade.

## The cause
Parcels with deadlines run first in their height, but have no better claim to a place in it. `RoundRobin::take` shares a full height among carriers, so a draft can wait behind its carrier's other parcels while another carrier's withdrawal is taken.

## The fix
None has been tried, and any needs [protocol 13](../../decisions/620-protocol-13.md). Taking every parcel with a deadline first would let liars starve the rest. A share of each height that is kept for them would only narrow the bug, since liars can fill that too.

## The test
`a_later_withdrawal_does_not_overtake_a_draft_in_a_full_height`, in `crates/consensus/src/availability/round_robin.rs`, is expected to fail.

# A full height postponed a draft, and a later withdrawal overtook it

**State:** mended in protocol 13
**Cost:** in a full height, parcels without deadlines are sure of only half of it. Carriers' shares over many heights stay equal

## How it showed
The design of the chain's time admitted it, and a review of the records found that it had no page. It was not shown on real processes. A signer who saw the draft wait gained an option on the trade.

## The cause
Parcels with deadlines ran first in their height, but had no better claim to a place in it. So a draft could wait behind its carrier's other parcels while another carrier's withdrawal was taken.

## The fix
[Carriers share half of a full height](../../decisions/626-a-full-height-keeps-room-for-deadlines.md) for such parcels. [A heavy one can still wait.](a-full-height-postpones-a-heavy-draft.md)

## The test
`a_later_withdrawal_does_not_overtake_a_draft_in_a_full_height…` shows both protocols. It is in `crates/consensus/src/availability/round_robin.rs`, with `liars_postpone_no_draft_that_is_within_its_carriers_share`.

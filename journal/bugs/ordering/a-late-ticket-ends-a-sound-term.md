# On the next core, a late ticket ended a term that a quorum had voted in

**State:** mended
**Cost:** none

## How it showed
With no liar, `tidewater-lab measure standard --validators 64 --rate 10000 --seconds 5 --preview core` committed one anchor, and then lost its first term.

## The cause
A validator made anchors only while it took itself for the leader. If a lower ticket came before it had voted, it stopped. A quorum may have voted for its first anchor by then, and cannot change.

## The fix
Whoever has begun a chain goes on until a rival's anchor of that term is proved. With that change alone, the run keeps its term. Safety never depended on who makes anchors.

## The test
`a_leader_goes_on_with_its_chain_when_a_lower_ticket_comes_late`, in the ordering crate.

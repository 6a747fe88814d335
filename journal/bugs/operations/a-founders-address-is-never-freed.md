# A founder could not move to the address of a founder that has left

**State:** mended
**Cost:** Earlier programs refuse a genesis in which it has happened. They can keep the old one, in which one address is stale.

## How it showed
An independent test of the operator's and the council's tools replaced validator 3, and moved validator 2 to its machine. `genesis update` said that the address was given twice. Only the destroyed key could have changed the old entry.

## The cause
Every reader of a genesis demands that its addresses differ, and knows no epochs at that point.

## The fix
Readers allow a repeat in an entry that has moved. `update` refuses it unless the hand-overs show that the other has left. A validator that signs another's address only makes itself unreachable, since every caller checks the key.

To have `move` spell the same address another way would have suited the earlier programs, and was rejected as a trick on their check.

## The test
`test_a_founder_can_move_to_the_address_of_one_that_has_left`, in `check/guards/test_rights.py`.

# A founder cannot move to the address of a founder that has left

**State:** open
**Cost:** None yet.

## How it showed
An independent test of the operator's and the council's tools replaced validator 3, and moved validator 2 to its machine. `genesis update` said that the address was given twice. Only the destroyed key could have changed the old entry.

## The cause
Every reader of a genesis demands that its addresses differ, and knows no epochs at that point.

## What would mend it
Nothing was built. Readers could allow a repeat in an entry that has moved, with `update` checking that the other has left. But clients of the last release would refuse that genesis, and could no longer pay with it. Another port, or another name for the host, goes round it.

## The test
`test_a_founder_can_move_to_the_address_of_one_that_has_left`, in `check/guards/test_rights.py`, is expected to fail.

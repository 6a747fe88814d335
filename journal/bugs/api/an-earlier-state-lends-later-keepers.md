# A venue's read of its own accounts aborted validators that were cut off

**State:** mended
**Cost:** each height that may be uncertified keeps a handle on the table of keepers, which shares all but its last volume

## How it showed
An independent test of the ledger and of access cut the links of a private chain while a venue opened accounts and listed them with `as=onward`. Each validator that had executed an `open` and not yet certified it aborted with "it is kept". One run lost all four.

## The cause
With no certificate for a second, a read is made again on the last certified state. `State::before` wound the profiles back, but lent the newest table of keepers. `stretch_for` took account numbers from that table, and expected a profile for each.

## The fix
An `Undo` keeps the table as it was, so the earlier state is whole and no question needs a special case. Leaving out the later numbers in `stretch_for` would have left `next_page` to tell of them.

Asking every question of every state showed two more wrong answers, both to reads with no proof. A state from just before the chain went private has no table, and listed no accounts. So did a state in which the venue was suspended, if it had since been resumed. Both are now `not_ready`.

## The test
`an_earlier_state_answers_every_question_as_it_did_then`, in `crates/ledger/tests/ledger/reference.rs`, compares every kind of read with what the same height gave when it was the newest. The two reads with no proof have no test of their own.

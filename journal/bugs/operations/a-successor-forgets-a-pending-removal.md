# A successor took back a key that a pending decree had ended

**State:** mended
**Cost:** None.

## How it showed
An independent test of the operator's and the council's tools passed a `remove`, and exported the accounts during its notice. The ceremony took the old key, which then emptied an account.

## The cause
The export read the council's state, but not its pending decree. A hand-over carries out that decree's changes of keys.

## The fix
The export lists those keys as removed, and its report names the decree.

The same test read that an export at the base of a restart which had gone back left out the hand-overs between. It now takes them all in. No test shows that part.

## The test
`test_a_successor_takes_no_key_that_a_pending_decree_ends` in `check/guards/test_rights.py`.

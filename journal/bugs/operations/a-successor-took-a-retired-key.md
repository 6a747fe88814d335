# A successor took keys that the old chain had retired

**State:** mended
**Cost:** Earlier programs refuse an export that names a retired validator, councillor or auditor.

## How it showed
An independent test of the operator's tools exported the balances from before a theft. The successor took the stolen key, which the chain had since replaced, and the thief emptied the account again. A review of the first mends had seen that only venues' keys were remembered at all.

## The cause
An export listed the venues' keys that were retired by its own height.

## The fix
It lists every member's key that any known hand-over has retired, and `assemble` refuses each in any role. A later suspension is in no hand-over, so an export of an earlier height still lacks that, as the manual says.

## The test
`test_a_successor_from_an_earlier_height_takes_no_key_that_was_retired_since`, in `check/guards/test_rights.py`.

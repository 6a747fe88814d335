# A restart installed a key that the council had withdrawn

**State:** mended
**Cost:** One more objection that a councillor may have to waive.

## How it showed
An independent test of the operator's tools replaced a pending `rekey`, whose key was an impostor's. A restart lost the second decree, with every proof of it. No councillor objected to the impostor's key.

## The cause
A councillor noted only that the venue's key was to end, and any new key satisfied that.

## The fix
Notes keep the new key. A councillor objects to a key from a pending decree if it has signed a later decree that changes the charter, and does not give that key. It need not have signed the first.

## The test
`test_a_restart_carries_out_no_pending_decree_that_a_lost_one_had_replaced`, in `check/guards/test_rights.py`.

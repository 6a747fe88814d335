# No validator signed a restart that had lost the replacement of a pending decree

**State:** mended
**Cost:** None.

## How it showed
An independent test of the operator's tools replaced a pending `remove` of the wrong venue. A restart lost the second decree's height, though its proof survived. Every `sign` failed, unless the plan removed the innocent key.

## The cause
The drafter carried out the newest pending decree, and signers demanded that of the base.

## The fix
All go by the newest that the plan proves, and so do reviewers and councillors.

## The test
`test_a_restart_carries_out_no_pending_decree_that_a_lost_one_had_replaced`, in `check/guards/test_rights.py`.

# A waiver by serial also gave a removed key back

**State:** mended
**Cost:** A script that passes only a serial gets a second refusal, if that decree ends a key.

## How it showed
An independent test of the operator's tools removed a stolen key, and lost that decree within its notice. The councillor truly waived, by serial, that the decree might have begun an epoch. That silenced an objection about the key too, which it never saw, and the thief emptied an account.

## The cause
The objection about a key was taken to fall if its decree began no epoch. But a restart must carry out a pending decree's changes of keys.

## The fix
A serial stands for one objection: that about an epoch, or else the decree's only one.

## The test
`test_a_restart_carries_out_no_pending_decree_that_a_lost_one_had_replaced`, in `check/guards/test_rights.py`. A case in `check/migration/test_plans.py` had relied on the fault, and now waives both.

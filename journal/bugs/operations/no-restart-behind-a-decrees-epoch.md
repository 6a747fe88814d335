# No restart could go back behind a decree's epoch

**State:** mended
**Cost:** A councillor who has signed a decree that may have begun an epoch must vouch with `--waive`. Such a base may rest on the certificate of validators who have left since.

## How it showed

An independent test kept one validator down while a decree replaced a venue's key, and then lost the other three disks. `--give-up` was refused, since the only base was in the earlier epoch. Without `epochs.json` it succeeded, the stolen key worked again, and the first client that knew the true epoch halted every validator as `forked`.

## The cause

The ledger took an online hand-over's charter only from the pending decree in its own state, so no plan was allowed a base without it. A councillor's notes had only suspensions.

## The fix

The hand-over carries its decree, so the ledger takes the charter from there when a later plan has gone back below it. Whatever else that decree ordered counts as lost, and is repeated as other lost decrees are. A councillor notes each decree that changes the charter, and refuses a restart of that epoch that may have lost it.

## The test

`test_a_restart_goes_back_behind_a_decrees_epoch_and_keeps_its_keys` in `check/migration/test_plans.py`.

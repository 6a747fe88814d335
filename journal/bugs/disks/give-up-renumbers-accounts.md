# After a `--give-up`, a repeated id can pay another venue's account

**State:** open
**Cost:** none

## How it showed

An independent test of the core gave up heights in which two venues had each opened an account and funded it. They repeated their ids in the other order, and each paid into the other's account, with no error.

## The cause

`open` and `cap` take the chain's next number, and a batch names accounts by number alone. So discarded numbers are given out again.

## Why it is open

Three fixes were weighed by reading, and none was built. One may well exist.

| Fix | What it lacks |
| --- | --- |
| The plan retires the discarded numbers | A new kind of account with no keeper, in the ledger, its independent check, the books and exports. And after lost disks nobody knows how many numbers were given out. |
| A client refuses to repeat a cycle that names an account above the base's count | It has no proof of that count. And anyone may resend the batches that it signed before. |
| Each venue numbers its own accounts | Another protocol, and another layout of the state. |

It now takes a fork, a chosen height, or more than `f + 1` lost disks, since [a recovery otherwise discards nothing](give-up-loses-receipts.md).

## The test

`test_a_given_up_accounts_number_goes_to_no_other_venue` in `check/migration/test_recovery.py`. It is expected to fail.

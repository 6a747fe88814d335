# After a `--give-up`, a repeated id can pay another venue's account

**State:** partly mended
**Cost:** A field in the plan. A repeated payment to a discarded account fails, even if its keeper would have got the same number. After a loss that no folder holds, numbers jump by up to every venue's quota, and an export lists each.

## How it showed

An independent test of the core gave up heights in which two venues had each opened an account and funded it. They repeated their ids in the other order, and each paid into the other's account, with no error.

## The cause

`open` and `cap` take the chain's next number, and a batch names accounts by number alone. So discarded numbers are given out again.

## The fix

The plan retires those numbers. Each report says how many its folder has given out, and how many more its parcels ask for. For a certified header that no folder holds, or an ordered parcel that none has, the plan assumes the most that the positions and the quotas allow. A signer refuses a plan that frees a number in its own reported log.

A retired number is a meter on no account. The ledger, the books and the supply already pass over meters, so the state's layout is unchanged, and only `room` and an accounts file needed a rule.

Two other fixes were weighed by reading:

| Fix | What it lacks |
| --- | --- |
| A client refuses to repeat a cycle that names an account above the base's count | It has no proof of that count. And anyone may resend the batches that it signed before. |
| Each venue numbers its own accounts | Another protocol, and another layout of the state. |

## What is still open

- Heights that no report and no `--receipt` shows. A venue's journal may hold their receipts, but no client checks its numbers against those.
- Of that kind too: the unlogged heights of the first release and of the next core, whose parcels no report reads.
- A receipt that the drafter cannot see to be newly lost, if no folder of its side reports: one of a fork more than 255 heights below the base, or one that an earlier hand-over left out.
- A chain whose quotas already fill 32 bits, which has no number to spare.
- A lying drafter can leave out what no signer has logged. `review` shows the number.

Retiring every quota in each `--give-up` would close the first three. It would also move the numbers after every recovery that has lost nothing.

## The test

In `check/migration/test_recovery.py`: `test_the_numbers_that_a_discarded_height_gave_out_are_retired`, and `test_a_number_that_no_disk_remembers_goes_to_no_other_venue`, whose case without the receipt is expected to fail.

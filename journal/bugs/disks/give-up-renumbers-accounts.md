# After a `--give-up`, a repeated id can pay another venue's account

**State:** partly mended
**Cost:** After every `--give-up`, even one that lost nothing, numbers jump by all venues' quotas. Each takes about 11 bytes, and a line in an export. A repeated payment to a discarded account fails.

## How it showed

An independent test of the core gave up heights in which two venues had each opened an account and funded it. They repeated their ids in the other order, and each paid into the other's account, with no error.

## The cause

`open` and `cap` take the chain's next number, and a batch names accounts by number alone. So discarded numbers are given out again.

## The fix

The plan retires every number that the quotas allow, and a signer refuses one that retires any fewer.

The first fix retired only what the reports and the receipts showed, so that numbers stayed dense after a recovery that lost nothing. But four old images report just what four current disks would, so no drafter can know that. It was deleted.

A retired number is a meter on no account. The ledger, the books and the supply already pass over meters, so the state's layout is unchanged, and only `room` and an accounts file needed a rule.

Two other fixes were weighed by reading:

| Fix | What it lacks |
| --- | --- |
| A client refuses to repeat a cycle that names an account above the base's count | It has no proof of that count. And anyone may resend the batches that it signed before. |
| Each venue numbers its own accounts | Another protocol, and another layout of the state. |

## What is still open

- **A fork whose sides both gave out one number.** That takes more than `f` faults. The kept side's account is in use, so it cannot be retired. A repeat from the lost side has the very bytes of a true payment to that account, so the chain could tell them apart only if a plan ended the ids that the lost side's reports show. That is not built. The client refuses a given-up id that names an account which its own journal saw opened there, at the cost of reading that whole journal. A payment to another venue's new account, or from a new journal, is not caught, nor any on a private chain.
- **Two limits.** The lost heights are taken to have opened at most 2^24 accounts, since quotas of billions could not be retired in any memory. And no number is retired once the quotas fill 32 bits, which takes 700 such plans at 60 venues.

## The test

In `check/migration/test_recovery.py`: `test_the_numbers_that_a_discarded_height_gave_out_are_retired` and `test_a_number_that_no_disk_remembers_goes_to_no_other_venue`. In `crates/cli/tests/following`: `a_repeat_pays_no_account_whose_number_a_forks_kept_side_gave_to_another`. In `crates/hand-over/tests/hand_over/forks.rs`, `a_repeat_from_a_forks_lost_side_pays_no_other_venue` is expected to fail.

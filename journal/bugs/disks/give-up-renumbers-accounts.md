# After a `--give-up`, a repeated id could pay another venue's account

**State:** mended
**Cost:** After every `--give-up`, even one that lost nothing, numbers jump by all venues' quotas. Each takes about 11 bytes, and a line in an export. A repeated payment to a discarded or disputed account fails, and so does a repeated `open` of a listed asset.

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

## Numbers that cannot be retired

[A repeat strikes out](../../decisions/195-a-give-up-begins-a-history.md) each line that names one of these:

| Number | Why it is in doubt |
| --- | --- |
| From the plan's `disputes_from` on | The reports show a fork, and its kept side has given that number out since. If they do not show where it began, it is the epoch's first. |
| Any opened account, if the lost receipt is below the base and the plan knows of no fork | That receipt shows one. |
| Any opened account, after a give-up of protocol 10 | That retired no number. |
| One that the journal saw opened in a lost height | It may be of a fork that nothing else shows. |
| From `retires_below` on | A plan retires at most 2^24 numbers, and none once the quotas fill 32 bits. |
| An asset that a decree listed | Lost decrees may pass again in another order. |

All of that needs [the lost receipt](../clients/repeat-without-the-lost-receipt.md). A fork that neither a report nor the journal shows is part of [A3](A3-old-backup-forks.md).

## The test

In `check/migration/test_recovery.py`: `test_the_numbers_that_a_discarded_height_gave_out_are_retired` and `test_a_number_that_no_disk_remembers_goes_to_no_other_venue`. The tests of numbers in `crates/cli/tests/following/repeats.rs`, `a_plan_disputes_the_numbers_that_its_side_gave_out_since_a_fork` in `crates/hand-over`, and on real processes the last test of `crates/cli/tests/old_images.rs`.

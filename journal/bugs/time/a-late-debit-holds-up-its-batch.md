# A late debit of one pledge keeps out a timely debit of another in its batch

**State:** open
**Cost:** none yet

## How it showed
An independent test of protocol 13 started three of seven validators with slow clocks, while two were down. A pledgee's one batch debited a pledge that had ended 10 s before, and one that had 26 s left by a right clock. Nothing of it committed until the two returned, and the second debit then failed as `not_authorised`.

Protocol 12 pays the second at once. So does 13, if the debits are in separate batches. The pledgee cannot see it coming: by the chain's time both pledges are in force.

## The cause
A batch commits whole, and is [listed only if a right clock held it in time](../../decisions/625-a-height-lists-a-pledgees-debit-only-in-time.md) for the earliest end among its pledges. No majority will confirm that, and no answer tells the venue.

[The limit](unheard-clocks-cost-a-pledgee-its-time.md) covers only the doubtful pledge. The other is in force by every clock.

## What is left to try
Neither has been tried:
- Give the venue a reason for the drop, once the batch's parcel lapses.
- Have the client put debits of pledges with different ends in different batches.

## The test
`a_late_debit_keeps_out_no_timely_one_of_its_batch`, in `crates/validator/tests/validator/pledging.rs`, is expected to fail. The same scene passes on protocol 12.

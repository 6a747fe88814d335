# `status` asked the former holder of a validator's number

**State:** mended
**Cost:** None.

## How it showed

An independent test of the core gave two founders' numbers to new machines. With all four healthy, `status` dialled the old addresses, and failed as `too_few_healthy`.

## The cause

It asked again only if the set of numbers had changed, and so did every read. By reading, the refusals of validators that had left also counted towards a quorum of the new committee.

## The fix

`Client::is_reseated_since` compares keys and addresses too. Only those that sit count towards a quorum of refusals, which has no test.

## The test

`test_status_asks_the_present_holder_of_a_number_and_a_replaced_key_is_told_so` in `check/guards/test_newcomers.py`.

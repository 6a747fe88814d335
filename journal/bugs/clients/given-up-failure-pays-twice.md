# After a give-up, a trade that had failed and been sent again was paid twice

**State:** partly mended
**Cost:** such an id is refused, even if the later line is equal only by chance. Its repeat reads the later part of the journal

## How it showed

An independent test of the clients had a trade fail under one id, and sent it again under another, as the manual says. A `--give-up` dropped both. Both repeats then paid it.

## The cause

A repeat looked among its given-up receipts for a withdrawal or another cycle, and not for a failure that the venue had acted on.

## The fix

A cycle or trade is refused as `given_up` while a later id of the journal has one of its failed transactions, and may pay it. Refusing every id that
had a failure would stop most real cycles after a recovery.

A line that was sent again in another form, or with another journal, is not seen, and the manual warns of that. The same goes for
[a cycle that a thief kept from its id](signed-id-reused-pays-twice.md), once that id is freed.

## The test

`a_given_up_failure_is_not_repeated_while_a_later_id_may_pay_the_same` in `crates/cli/tests/following`.
`a_given_up_failure_that_was_sent_again_under_another_reference_is_not_repeated` is expected to fail.

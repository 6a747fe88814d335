# After a give-up, a trade that had failed and been sent again was paid twice

**State:** mended
**Cost:** a line that had failed fails in the repeat too, as `unknown_account`. A co-signed trade with such a line is refused as `given_up`

## How it showed

An independent test of the clients had a trade fail under one id, and sent it again under another, as the manual says. A `--give-up` dropped both. Both repeats then paid it.

## The cause

A repeat ignored the failure that the venue had acted on. And the old batch stayed valid, so a lying validator could have repeated it too.

## The fix

[Old batches lapse, and a repeat strikes out the lines that had failed](../../decisions/195-a-give-up-begins-a-history.md).

The first fix refused the id while a later id of the journal had an equal line. It missed a line that was edited, named by its net, or sent with another journal, and took two equal fees for one.

[A journal that lacks the lost receipt](repeat-without-the-lost-receipt.md) still pays every line.

## The test

`a_given_up_failure_is_paid_once_however_it_was_sent_again` and the next in `crates/cli/tests/following/repeats.rs`, and `check/migration/test_repeats.py` on real processes.
`a_liar_cannot_have_a_batch_from_before_a_give_up_run_again` in `crates/hand-over` has the liar.

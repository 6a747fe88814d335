# Near liars that stalled kept Python from reading or drafting, at every try

**State:** mended
**Cost:** after one validator has failed a read, the next may be a far one

## How it showed

An independent check put 150 addresses in front of four real validators. The 49 nearest passed their health checks and answered nothing else.
Python settled a cycle in 1 s. But `draft`, `account` and `log` each ended in `UnansweredError` after 60 s, and did so again when repeated. By arithmetic 13 such liars are enough.

## The cause

A read asked one validator after another, nearest first. One that had run out of time was back at the front as soon as it passed a health check.
Rust's reader of the log did the same. It never gives up, but a command that had to fetch a height alone could meet its timeout each time.

## The fix

Only the first validator is the nearest. The rest are drawn by lot, so two in three are honest wherever the liars are.
Python's time limit now grows only when a validator has run out of time, and not with each refusal.

## The test

`test_a_read_gets_past_49_near_liars_that_stall_within_the_usual_patience` in `sdk/python/tests/test_ids.py`, and
`a_reader_that_tries_again_need_not_wait_for_each_near_liar_in_turn` in `crates/node/tests/api/paying_once.rs`. Each fails without the fix. The three calls above now take 3 to 8 s.

# Over a narrow link, copies of a large height kept each other from arriving

**State:** mended
**Cost:** none; in Rust, a call that needs another signing's batch now waits for it as it does for a receipt, and no longer ends after `read_timeout`

## How it showed

An independent check repeated a paid id with no journal, over an emulated link on which that height took 3 s to fetch. All four validators were honest, and the Rust library ended in `unanswered` after 20 s.
Any venue can make a height large. Python had the same fault if the first validator that it asked did not give the height, which was shown with made-up answers.

## The cause

To get past liars, a read asks more and more validators while it has no answer. For a large answer that is the wrong way round: the copies share the venue's link, and each runs out of time.

## The fix

When asking many has failed, Rust asks one at a time, as a reader of the log does. Python begins each round of the committee with one validator again.

One copy must still arrive within a validator's time limit, which [now grows](a-height-had-seven-seconds.md).

## The test

`another_signings_batch_is_found_in_a_height_that_takes_seconds_to_fetch` in `crates/node/tests/api/paying_once.rs`, and
`test_history_is_read_over_a_link_that_can_carry_only_one_copy_in_time` in `sdk/python/tests/test_ids.py`. Both fail without the fix.

# A Rust reader that dropped its wait within each round trip never got the log

**State:** mended
**Cost:** one task for each request of the log, which outlives a dropped reader by 7 s at most

## How it showed

`Log::next` says that nothing is lost if its future is dropped. An independent check dropped it every 20 ms, as a busy `select!` does, with four honest validators 200 ms away. No height had come after 60 s.

## The cause

[The reader kept its search](../clients/one-liar-holds-a-reader-for-ever.md), and a response that had begun. But the request was dropped with the future, and sent again.

## The fix

The request is a task of its own, which the search keeps.

## The test

`a_reader_that_drops_its_wait_within_each_round_trip_still_gets_the_log` in `crates/node/tests/api/paying_once.rs` fails without the fix.

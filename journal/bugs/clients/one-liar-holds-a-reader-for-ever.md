# One liar could keep a reader of the log waiting for ever

**State:** mended
**Cost:** none

## How it showed
Two independent checks found four ways, each with one liar of four. In Rust the first two had not ended after 60 s, nor the third after 180 s. By reading none would.

1. The height was pruned. The liar began to send it and stalled, once, and then said that it was pruned too. `statement`, `index` and the repeat of a paid id use this reader.
2. The liar was the nearest, and answered nothing. The caller dropped `Log::next` every 3 s and called it again, as a `select!` with a timer does.
3. With those two mended, the same caller was never told that a height was pruned, if the liar stalled in every response.
4. In Python, a caller that cancelled `log` before the first 2 s were up, and began it again, was sent to the same silent validator.

## The cause
The first came with [the fix for slow heights](../catching-up/a-height-had-seven-seconds.md), which did not call a height pruned after one or two timeouts, and waited for a third. Python has no such rule, and its patience ends every wait.

In the others, the timers and the list of who had been tried were in the call that was dropped, so they started again.

## The fix
In Rust all are asked once more only if, this time round, one ran out of less than the longest time. The reader keeps its whole search from one call to the next.
Python's `log` begins one validator further on for each wait that has been cancelled.

## The test
`a_liar_that_stalls_only_once…` and the two `a_reader_that_keeps_dropping_its_wait…`, in `crates/node/tests/api/paying_once.rs`.
`test_a_reader_that_keeps_cancelling_its_wait…`, in `sdk/python/tests/test_ids.py`. Each fails without its fix.

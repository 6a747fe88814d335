# Liars could fill the queue of the thread that serves history

**State:** mended
**Cost:** a request that still waits when its peer sends the next is not answered

## How it showed
[An independent check](../../reviews/an-hour-at-halting-it.md) timed one request against a real folder, on a busy machine. A slice of a height of 16 MiB took 31 ms of CPU, and a slice of empty heights 13 ms. Among 150, the liars' shares allow them 42 requests a second.
So by arithmetic they can keep every honest validator's queue full. A returning validator's requests would then be dropped, or wait 8 s, and it could not come within the 64 heights from which it follows the graph. That was not run on real processes.

## The cause
A request is charged as one slice, but the whole height is read for it, even if none of it is sent. All requests waited in one queue of 256.

## The fix
The thread keeps the latest request of each peer, and its latest survey, and takes those in turn. The liars then cost an honest request 1.5 s.

## The test
`liars_that_keep_the_thread_busy_cost_another_peer_one_turn_each`, in `threads/history.rs` of `tidewater-node`, plays those numbers against the queue. Taken in the order that they came, 19 of an honest peer's 48 requests were served, after up to 8 s.

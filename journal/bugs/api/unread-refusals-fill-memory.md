# HTTP/2 streams that nobody read took a gigabyte, which no limit counted

**State:** mended
**Cost:** a party with about 3,000 HTTP/2 streams open, or 256 once others have filled the pool, has further ones reset where it got 429; a stranger is assured only one for each connection

## How it showed
Callers opened 256 streams on each connection, and granted no window. One real validator began at 30 MB:

| Who | Most resident, MB: before | After |
| --- | ---: | ---: |
| Eight venues on 1,000 connections, whose requests are refused | 896 | 292 |
| The same, with unfinished submissions of 400 headers each | 987 | 382 |
| Strangers at 250 addresses do that | 224 | 76 |
| Sixty venues do each of the two | not run | 308 and 372 |

The guide counted 410 MB for the whole API and the queue.

## The cause
A request beyond its party's share is refused, and that refusal was charged to nobody. It kept a stream and a task, 3.5 kB, until it was read. Headers were not counted either, and HTTP/2 sends one in a byte.

## The fix
[Each stream](../../../crates/api/src/server/streams.rs) counts against its party, with its headers, from when it is parsed until its last byte is sent. A party that has its share gets a reset.
A venue may always fill one connection, so the Rust library, which uses one, is not reset for what others do.

## The test
`refusals_that_nobody_reads_stop_at_their_callers_share_of_the_memory` and `a_venue_can_fill_one_connection_though_others_have_all_the_memory_for_streams`, in `crates/api/src/server/tests.rs`.

## What is left
A connection that has had 256 streams still takes about 250 kB, probably in the HTTP library's tables. That is most of the last column, and [the guide](../../../docs/operators/running.md) now counts it.

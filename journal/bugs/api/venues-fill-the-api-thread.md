# Three venues together could fill the thread that serves a validator's API

**State:** mended
**Cost:** speed: all venues and readers together get 40% of that thread, where one could have half and several all of it, so one validator answers about 8,000 small requests a second and not 20,000; a thousand new connections a second, where many addresses could have 4,000; each task of a member reads the thread's clock twice when it runs

## How it showed
In [an attack on the API](../../reviews/attacking-the-fixes-for-the-api-and-the-store.md#what-was-noticed-and-left), three venues sent one validator HTTP/2 frames that ask nothing. Another venue's read was served, but took 0.13 s where it takes 1 ms.

## The cause
Since [D9](D9-api-thread-and-workers.md) a venue pays for its connections' time, and its rate is worth half of a core. But one thread serves every connection, and nothing limited the venues' sum.

## The fix
[Fair queueing](../../../crates/api/src/quota/thread.rs) of the processor's time on that thread, as measured for connections, requests and streamed responses. Those who are busy divide 40% of it by their shares.
One that owes 50 ms is not read, and at 100 ms its jobs wait too. One that needs less than its part never waits.

Strangers had a way to the same end: from many addresses, four times as many TLS handshakes were let in as from one. All addresses together now have a thousand a second.

These are an honest venue's medians on one real validator, over 8 s. The machine's load was 50 to 600, so the reads are rough.

| Attack | Before: read, ms | Payment, ms | After: read, ms | Payment, ms |
| --- | ---: | ---: | ---: | ---: |
| None | 0.9 | 129 | 0.9 | 129 |
| Three venues send frames that ask nothing, on 64 connections each | 152 | 318 | 2.1 | 129 |
| Twelve do, on 16 each | | | 3.0 | 132 |
| Three send pings | | | 4.6 | 149 |
| Three send reads as fast as they are heard | 11 | 145 | 10 | 159 |
| Strangers begin handshakes from 200 addresses | 0.9 and 204 | 159 and 366 | 1.5 | 125 |

The lab's `pests` at 4 validators, with seed 9921, then met all of its aims, and p99 rose 1.14 times.

## The test
In `crates/api/src/quota/tests.rs`: `three_venues_cannot_have_all_of_the_thread_that_serves_connections`, `busy_venues_divide_part_of_the_thread_and_one_that_needs_less_never_waits`,
`a_task_is_charged_for_its_time_on_the_thread_and_the_next_job_waits_for_that` and `handshakes_from_ever_new_addresses_leave_most_of_the_thread_free`. They use a paused clock, and send no frames.

## What came later
Holding venues back for these debts [shut an honest one out](an-auction-leaves-the-api-in-debt.md), so [turns and the quiet thread replaced it](../../decisions/601-no-waiting-for-an-idle-thread.md), and the first three tests.

## What is left
A payment's wait stayed within 1.25 times the usual. A read's did not: it still takes some milliseconds, which is [an open bug](reads-wait-beside-hostile-venues.md).
Handshakes and strangers are outside the 40%, under their own rates. The handshakes above took 38% of the thread, and [both attacks together](../../reviews/attacking-the-fixes-against-exhaustion.md) 84%.
Beside many hostile venues an honest one's part is small. If it follows the log at that validator and so needs more, its submissions there wait too.

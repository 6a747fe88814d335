# Three venues together can fill the thread that serves a validator's API

**State:** open
**Cost:** none

## How it showed
In [an attack on the API](attacking-the-fixes-for-the-api-and-the-store.md#what-was-noticed-and-left), three venues sent one validator HTTP/2 frames that ask nothing. Another venue's read was served, but took 0.13 s where it takes 1 ms.
What one caller asks for is promised to take nothing from another's share. Ordering has its own thread, and a venue can ask another validator.

## The cause
Since [D9](bug-D9-api-thread-and-workers.md) a venue pays for its connections' time, and its rate is worth half of a core. But one thread serves every connection, and nothing limits the venues' sum. So three that stay within their rates can have all of it.

## The fix
None was tried. The time on that thread would have to be divided among the venues that are busy, as the strangers' rate is, without slowing an honest upload.

## The test
`three_venues_cannot_have_all_of_the_thread_that_serves_connections`, in `crates/api/src/quota/tests.rs`, is expected to fail. It charges the quotas under a paused clock, and sends no frames.

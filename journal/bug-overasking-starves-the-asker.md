# A caller that asked for more than its share of the API got nothing at all

**State:** partly mended
**Cost:** for as long as a caller asks for too much, its submissions may take their whole rate on top of what it costs to hear it

## How it showed
`check run -schedule stall -validators 4 -hold 100s -rate 1500` never recovered. The checker has no key, so all of its venues are one stranger. It sends each batch in two requests, again and again, and does not
slow down. After the stall it had about 6,000 batches out, and got no receipt in 90 s. `34ef07c` did the same.

The chain itself had resumed. During the hang, another address and a venue with its key were served reads in milliseconds. When the checker was paused, its own address was served again within 35 s.
With a venue's token, and so 16 times the rate, the same run had a receipt 1.2 s after the stall and kept every promise.

## The cause
A party had one debt, for which both its sockets and its jobs waited. Whenever that was paid, one job ran, and every socket was read. Each request so read was charged, even if it was refused.
So the whole rate went on hearing new requests, and those that had been accepted waited until their callers gave up. This is receive livelock. A venue that offers enough meets it too.

## The fix
Jobs no longer wait for what their party owes for being heard. Its sockets and its new reads still wait for all that it owes.

The same run then had a receipt 0.7 s after the stall, and a fresh read from every validator after 4.5 s, and kept every promise.

## The test
`a_caller_that_asks_for_more_than_its_share_still_has_submissions_answered`, in `crates/api/src/server/tests.rs`. Without the fix, a venue whose rate pays for 3,640 a second had none answered.

## What is left
- **The backlog drains slowly.** That run took over seven minutes, where with a token it took under three. Most of its requests time out unanswered, probably in sockets that are not read.
- **Such a caller's reads still starve.** A new connection's first requests are heard whatever its address owes, so letting reads pass the debt would let a stranger have 8,000 a second served.
  `a_caller_that_asks_for_more_than_its_share_still_has_reads_answered` is expected to fail.

Only the party that asks too much is harmed, and it recovers by asking for less. The Rust library [sends less](../crates/client/src/backoff.rs) when it is told to retry later.

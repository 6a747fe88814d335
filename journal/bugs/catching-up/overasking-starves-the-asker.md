# A caller that asked for more than its share of the API got nothing at all

**State:** mended
**Cost:** for as long as a caller asks for too much, its submissions and reads may take their whole rate on top of what it costs to hear it, and the connections that have waited longest are read last

## How it showed
`check run -schedule stall -validators 4 -hold 100s -rate 1500` never recovered. The checker has no key, so all of its venues are one stranger. It sends each batch in two requests, again and again, and does not
slow down. After the stall it had about 6,000 batches out, and got no receipt in 90 s. `34ef07c` did the same.

The chain itself had resumed. During the hang, another address and a venue with its key were served reads in milliseconds. When the checker was paused, its own address was served again within 35 s.
With a venue's token, and so 16 times the rate, the same run had a receipt 1.2 s after the stall and kept every promise.

## The cause
A party had one debt, for which both its sockets and its jobs waited. Whenever that was paid, one job ran, and every socket was read. Each request so read was charged, even if it was refused.
So the whole rate went on hearing new requests, and those that had been accepted waited until their callers gave up. This is receive livelock. A venue that offers enough meets it too.

Once that was mended, two things remained. New reads still waited for the whole debt. And the party's sockets took turns, so each request of a long backlog was read just after its caller had given up.

## The fix
1. Jobs no longer wait for what their party owes for being heard. The same run then had a receipt 0.7 s after the stall, but took over seven minutes to drain.
2. Nor do reads. Each counts as a job, so those that come on new connections are still held to the rate.
3. Of a party's sockets, the one that has waited least is read first.

With only the first, `check run -schedule stall -validators 4 -hold 70s -rate 1500 -seed 9915` had not drained four minutes after the stall, and was ended.
With all three it drained in about 70 s, in both of two runs, and kept every promise. So did the first case, with its stall of 100 s and seed 9914.

Closing a connection whose bytes had waited 4 s drained it in 45 s. That was not kept: it also ends the requests in progress, so a caller whose one request costs over 4 s might never be answered.

## The test
In `crates/api/src/server/tests.rs`: `a_caller_that_asks_for_more_than_its_share_still_has_submissions_answered`, `…_still_has_reads_answered`,
`reads_on_new_connections_are_served_no_faster_than_the_rate` and `a_fresh_connection_is_read_ahead_of_a_backlog_whose_callers_have_given_up`.

## What is left
A request that its caller has abandoned must still be read, and is paid for. So a caller that floods gets fewer answers than one that keeps to its share: the checker had 30 to 550 a second while it drained.
Only that caller is harmed. The Rust library [sends less](../../../crates/client/src/window.rs) when it is told to retry later.

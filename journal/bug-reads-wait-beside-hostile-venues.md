# Hostile venues make an honest venue's reads take many times as long

**State:** open
**Cost:** none

## How it showed
The aim is that no attack makes an honest venue's median wait over 1.5 times its usual one. A read from one real validator usually takes 0.9 ms.

| Beside | Median read, ms |
| --- | ---: |
| [Three venues](bug-venues-fill-the-api-thread.md) that send frames which ask nothing, or reads | 2 and 10 |
| [Twelve, and a flood of handshakes](attacking-the-fixes-against-exhaustion.md) | 37 |
| Eight that send [requests of 400 headers](bug-unread-refusals-fill-memory.md) | 31 |
| A stranger's [silent dials](bug-silent-dials-stall-open-connections.md) | 11 |

Every read was served. Payments take a hundred times as long, and so feel it less: the worst medians were 1.5 times the usual, there and [beside large jobs](bug-venues-crowd-the-workers.md).
But a venue that had just read much with its own key waited [five times as long](bug-small-users-starve-a-large-venue.md) for a large cycle.

## The cause
One thread serves every connection, in the order in which they become ready. Hostile venues are held to 40% of it, but each may take 50 ms at once, and whatever is ready first goes first.

## The fix
None was built. A smaller burst would hold up honest uploads, and one turn of 16 KiB already takes ten times the thread's work for a read. It needs a scheduler that puts quiet parties first, or threads for each party.

## The test
`a_read_takes_little_longer_beside_three_venues_that_send_frames_which_ask_nothing`, in `crates/api/src/server/tests.rs`, is expected to fail. It counts the thread's own time, and finds over a hundred times the usual.

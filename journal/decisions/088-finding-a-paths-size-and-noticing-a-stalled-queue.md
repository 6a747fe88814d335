# Finding a path's size, and noticing a stalled queue

**State:** in force
**Area:** links
**Decision:** A link chooses among four sizes of packet by sending one padded packet of each. A validator is unhealthy once a batch has waited 10 s with none of its queue, and none of that venue, ordered.
**Cost:** Two bytes a piece, and links version 6. A narrow path delays the first parcel by a few round trips.

## The problem
[A path that dropped full packets stopped all payments, with every signal green.](../bugs/operations/a-narrow-path-stops-payments.md)

## The size of a packet
Only the last option was built. The others were weighed on paper.

| Option | Why, or why not |
| --- | --- |
| Always 1,232 bytes, which IPv6 guarantees | The least code. Everyone pays 10% more packets, and a tunnel inside such a path still stops the chain. |
| Measure in the handshake, and dial again if the path shrinks | Pieces keep one size. But a link that ends drops its messages, and it could widen only by ending too. |
| Cut a sealed packet into datagrams | Fragments would be held before their seal is checked, and the loss of one loses all. |
| RFC 8899's search, to the byte | A lost piece must then be cut anywhere, so both ends keep ranges of bytes, and the search takes many round trips. |
| **Units of 320 bytes, one to four in a packet** | A lost piece goes again as smaller ones. Four sizes can all be tried in one round trip. |

Coarse sizes lose little. With IPv4 and UDP around them, packets of 1,350, 1,030, 710 and 390 bytes are 93%, 91%, 87% and 77% payload. That also makes a wrong
answer cheap, so a search sends each size once, where the RFC sends three, and a small link simply searches again after 10 s.

A link starts at the largest size, and searches once three packets are lost with none as large arriving. A search at each start would spare the first parcel on
a narrow path, but would be a second trigger for the rare case.

These are in simulated time, with 50 ms each way, for a parcel of 64 kB. They are alike for paths of 1,232, 900 and 548 bytes. The command is `cargo test -p tidewater-transport --lib mtu`.

| | The first parcel, beside vertices | One full packet on a link that is otherwise quiet |
| --- | --- | --- |
| No search | Never | Never |
| The search alone | 550 ms | Not within the 4 s after which the link is ended |
| And a retransmission probe holds one unit, from the second on | 550 ms | 1.2 s, or 1.9 s on the round lane |

The second row is because loss shows only when a later packet is acknowledged, and the probe was as large as what it probed for.
The next parcel takes 150 ms, and not 50, since the losses have shrunk the window. With 5% of packets lost at random, packets were small in none of 300 samples a second apart.

With real sockets and nftables on loopback, the cycle of 300 payments that never settled takes 0.3 s.

A path that is wide enough pays nothing that shows. `bare_mesh --validators 7 --parcels-per-s 600 --seconds 4` ran three times each, alternately, in the test profile on a busy machine:

| | Cores | A parcel's p99, ms |
| --- | --- | --- |
| Before | 0.39, 0.36, 0.34 | 384, 389, 410 |
| After | 0.34, 0.37, 0.35 | 362, 400, 414 |

## What counts as a stall
| Option | Why, or why not |
| --- | --- |
| The age of the oldest accepted batch | A venue that floods is held back by the rate limiter at every carrier, and so would make them all unhealthy. So would one that asks each to stand by. |
| The queue has not been empty, and nothing of it was ordered | A venue keeps it from being empty with batches that expire in turn. |
| The chain has committed nothing | It misses one carrier whose parcels go nowhere, while the others work. |
| The API remembers what it accepted | It would not depend on the queue. But a batch that commits just before it is noted would wait for ever, and a venue can aim for that. |
| Stay unhealthy until something commits | Venues route by `/health`, so nothing would come to clear it. |
| **One batch has waited, while nothing of this queue and nothing of its venue was ordered** | Chosen. Whatever a venue does to delay itself needs its other batches to be ordered. |

Drafts do not count, since validators may rightly hold one back. So a fault that stops only drafts, or only one venue's batches at a carrier that is busy with
others, is not noticed. The limit is twice `unhealthy_after_ms`, which is half of a batch's usual life.

Eight cycles of 300,000 payments from one venue, sent at once to four validators across `world` with `venue_window_mb = 1`, filled a queue to 17 MB. The longest
stall was 0.6 s, and `/health` never failed. That is one run, on a busy machine.

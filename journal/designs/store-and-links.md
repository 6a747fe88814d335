# The store and the links in detail

[The manual](../../docs/design/storage-and-links.md) has the outline. This page records each case and limit of data folder 5 and links 6.

# The data folder

What a validator keeps on disk, and what it does when that is torn, damaged or full. The code is
[`crates/store`](../../crates/store/src/lib.rs). What an operator should do is in
[operations.md](../../docs/operators/running.md).

| File | Holds |
| --- | --- |
| `log-N` | A segment of up to about 64 MiB: vertices, whom each twin counts against, parcels, and heights that point at the batches in those parcels. |
| `index-N` | Where segment `N` has each height, position and nonce. It is rebuilt if it is lost or damaged. |
| `checkpoint-H` | The state at certified height `H`, in pieces. The newest two are kept, and any older one until the next is [ripe](#retention). Up to 512 KiB of removed ones stay open, for peers that are fetching them. |
| `watermark` | The last segment, and when this file was made. It is made anew for each segment. |
| `fuse-N-M` | No data. There are up to three. Each write of the log that is synced ends by naming one, with its time of birth, and the one before is then destroyed. |
| `witness` | The highest [witness](../../docs/design/protocol.md) that the validator has had to wait for, or the two headers of [a fork](../../docs/operators/running.md). |
| `sealed` | The plan of [a hand-over](../../docs/operators/recovering.md) that the validator has signed, or is applying. No validator starts while it is there. |
| `token` | The random number of a hand-over's report. It covers the file's time of birth, so a copy has another. A start removes it. |
| `given-up-by-E-from-H` | A list of the [records](../../docs/reference/formats.md) that paid something, and that the hand-over to epoch `E` gave up. Nothing reads or prunes it. |
| `page-roots` | On an archive, 40 bytes for every 256 heights, from which it makes [paths](../../docs/venues/settling.md). If it is lost or damaged, and after an offline hand-over, it is made again at 256 heights a second. |
| `scrubbed` | The segment that the scrubber has reached. Losing it loses nothing else. |
| `*.unfinished` | A file that was not yet whole and synced. It is removed at start. |

`witness` is an optional certified header, in [its usual bytes](../../docs/reference/formats.md), and with it the validator's own header of that height, also optional.
It is replaced whole and synced, and one that does not verify is ignored.

The name of each of the table's first three ends in the folder's version and the protocol's, as in
`log-000000000007.f5.p10`. So a file of another version is never mistaken for a damaged one. A block's checksum covers its file's name with the ending `.f4.p9`, so that a migration need only rename.
Each round in the files has its epoch in the bits from the 44th up. So what an ended epoch logged is collected, and is never decoded.
`vectors/data-folder.json` pins the bytes.

One process at a time may open a folder, and only for the chain and the validator that wrote it.

| Error code | Meaning |
| --- | --- |
| `data_folder_locked` | Another process has it open. |
| `data_folder_wrong_chain`, `data_folder_wrong_validator` | It was written for another genesis, or another key. |
| `data_folder_wrong_version` | A program of [another version](../../docs/operators/running.md) wrote it. Nothing is changed. |
| `data_folder_not_empty` | Set-up found a validator's data in it. |
| `data_folder_no_times_of_birth` | Its file system does not say when a file was made, so a copy would not be noticed. Only a test chain runs there. A folder with a watermark is not changed. |
| `disk_full`, `disk_failed` | A write or a sync failed, or a start could not read. The validator stops, and starts again once the cause is gone. |
| `diverged` | Replaying the log gave a result that differs from a certified header, or the log was given a certified height that does not join those that it holds beside it. |

## Blocks
Segments, indexes and checkpoints are streams of 4,096-byte blocks. A block is written once, with
`O_DIRECT` where the file system has it, and each write is padded to a whole block. Numbers are
little-endian.

| Bytes | Field |
| --- | --- |
| 4 | CRC-32 of the rest of the block, started from the CRC-32 of the file's name XOR the block's number |
| 4 | How many of the file's blocks were synced when this one was written |
| 2 | How many bytes of the body are used |
| 2 | 1 if the block begins a write, else 0 |
| 4,084 | The body |

A segment's bodies hold entries: a kind byte, a four-byte length, and a value in the encoding of
[formats.md](../../docs/reference/formats.md). Its first entry names the chain and the validator, and repeats the last
vertex that the validator signed, so no segment needs an earlier one.

## Starting
The store restores the newest checkpoint that fits its certified state root. It then prunes, before it writes
anything, so that a lower `retention_mb` frees a disk that is full. The last segment is spared until the next is on
disk, since it alone says what the validator signed. The store then replays the heights after the checkpoint for as long as they follow one another. It then loads the vertices and the parcels above the
last replayed height's collection round. Of older segments it reads only a short summary.

| It finds | It concludes |
| --- | --- |
| Bad blocks that nothing shows to have been synced | A torn tail. It is cut off, and nothing is lost that was sent. |
| A bad block that a later block or the watermark shows was synced, with no own vertex after it | The validator has **forgotten** what it signed, until it signs again. |
| Bad blocks at the end, and a watermark that is missing or damaged | The same, since no loss of power tears both. |
| A log whose last fuse is missing, or was made at another time than it says | The same: the log has lost a sync, by damage or by a restore. |
| An empty folder | The same. Only set-up can write "never signed". |
| A watermark that was made at another time than it says | The same: the folder is a copy, has been written over by one, or has been moved to another file system. A snapshot of a whole disk is not noticed. |
| On a real chain, no watermark, or one that does not say when it was made | The same, since it could be a copy. |
| A damaged watermark that still says when it was made | The same, since the log may have lost its end. No loss of power tears such a file. |
| Any other bad block in a segment | What was there is not held. It is fetched from peers: see [Mending](#mending). |
| A damaged checkpoint | It is removed, and the older one or the genesis is used. |
| Blocks that the disk refuses to read | They are bad blocks if they are at most 16 in a file, and are refused again while the rest are read. Otherwise the start ends with `disk_failed` and the file's name, and what it could not read is kept. Compaction is put off likewise. |
| A watermark that the disk refuses to read | The start ends with `disk_failed`, unless the log already shows that the validator has forgotten. |
| Sound blocks that nothing shows to have been synced | They are written again and synced, since after a failed sync they may be only in the system's cache. Those that a full disk will not take are cut off, like a torn tail. |
| Heights after a gap, such as those on top of an unfinished checkpoint from peers | They release no vertex and no parcel, since the heights in the gap may have to be ordered again. |

Two limits. Where files have no time of birth, a test chain has no fuses, and writes the watermark over at each sync. If its log has lost whole writes from its end, leaving no bad block, *and* its watermark is missing, or damaged with no time of birth left in it, the
disk passes for a slightly old one; the rules for an old disk in [protocol.md](../../docs/design/protocol.md) then
apply. And from 128 MiB of log past a gap, only what lies above the last logged height is loaded, so
that old damage cannot take memory without bound.

## Mending
The scrubber reads every full segment and its index, round and round: 256 KiB a second, or 4 MiB on
an archive. After a bad block it reads the heights that the block may have hurt. A height that it or
any other reader cannot read, or cannot find by position or nonce, is damaged. An archive also lacks
every height that it has no segment for, back to the first. A damaged index needs no peer: the scrubber's next step rebuilds it
from its segment.

Once a second the validator is told of some that are lacking. It [asks its peers](../../docs/design/protocol.md), checks each height
against its certificate, and appends it to the log, where it takes the place of the damaged copy.
Mending rewrites no segment. After a restart the scrubber goes on from the segment that it had reached, and damage that was
not yet mended is found again on its next pass, or by a reader.

`tidewater history restore` appends heights from [exported files](../../docs/operators/running.md) in the same way, while the validator is stopped.

## Retention
When a segment fills, segments are compacted, and then the oldest and then the older checkpoint are removed, until there is
room for two more segments and one more checkpoint. No height after the newest **ripe** checkpoint is ever
removed, nor any vertex or parcel that a start would load. A checkpoint is ripe once the folder has a certified header 64 heights above it, and peers [take no other](../../docs/design/protocol.md).

All validators checkpoint the same heights: each multiple of `checkpoint_heights`, each at which the
position passes a multiple of `checkpoint_transactions`, and each at which the weight of all ordered
batches, dropped ones included, passes a multiple of 128 times that. So replays cannot make the heights
between two checkpoints larger than about a gigabyte, by default.

Twins, and parcels that lapse, are logged and never ordered. So before any file is removed,
segments are **compacted**: one whose rounds are all collected, and at most half of which is heights, is
rewritten with its heights alone, and at most three are for each segment that fills. An archive removes no files, and compacts every such segment,
so what is never ordered can at most double its size. On other validators it can at most halve the history that is kept.

All of this, and writing the full segment's index, happens on the `maintenance` thread, while the log goes on
in the next segment. The log waits only if it has filled half of that segment before the work is done,
since the folder could otherwise outgrow its size.

Whatever liars do, the folder stays within `retention_mb` if that has room for all of these, and else
holds only these:

| | By default, at most about |
| --- | --- |
| Two checkpoints, and three segments | the state twice, and 200 MB |
| The heights since the newest ripe checkpoint, twice over, and 16 kB for each segment that they were in | 4 GB, and 2 GB more for a checkpoint that is skipped because the last is still being written |
| What was logged since the oldest round that no certified height has collected | a few seconds: 200 MB with `f` liars of 150 |

The last grows while no height is certified, up to a limit. Rounds slow down and take weeks to pass 262 more at 150 validators, parcels stop at
the carriers' windows, and each peer's twins stop at [its stock](../../docs/design/protocol.md). It is released with the next heights. A damaged height also holds back what follows it,
until it is mended or a checkpoint passes it.

Memory holds the open segment's index, the last 2 MB of heights, and for each full segment a summary
of about 24 bytes a venue. On an archive with 60 venues that last part grows by about 25 MB a terabyte.

# Links between validators

Every pair of validators has one link, which the one with the lower number dials, at the `address`
in the genesis. It begins with a TLS handshake over TCP, and then carries everything in UDP packets
to the same port. So a validator's `peer_listen` must be reachable by all the others, **for both TCP
and UDP**. The kernel needs no tuning. The code is in
[`crates/transport`](../../crates/transport/src/lib.rs), and
[the journal](../decisions/041-packets-of-our-own.md) says why it is neither QUIC nor plain TCP.

## Lanes
While a link is up, every message that it takes arrives exactly once. It may refuse a request, an answer or a relay when [memory is short](#limits).
A lane waits for no lane below it, unless both have more than their own room open.

| Lane | Carries | Order | Waits for |
| --- | --- | --- | --- |
| 0, round | Vertices and header signatures | Any | Nothing |
| 1, control | Requests, and small answers | Kept | Its own lost packets |
| 2, parcel | A carrier's parcels | Kept | Also the link's window, and its share of the uplink |
| 3, history | Large answers | Kept | The same |

- A **critical** vertex, which a round cannot do without, is sent again 4 ms later, and 8 after that.
  So is a word of the slow path. While the committee lags by over 40 ms, words go once, and so do vertices that only few votes had made critical.
- An **enclosed** signature shares the next vertex's packet, or leaves after 250 ms.
- The first two lanes are **express** for up to 256 KiB a second each, after a burst of 64 KiB. What
  is over waits like a parcel, so no peer can draw more than that past the uplink's queue.

## The uplink
A parcel of 64 kB for 149 peers is 10 MB. So that no vertex queues behind it in the network card,
bulk waits in the process, and is let out at 90% of the config's `uplink_mbit`, at most 6 ms ahead.
Links are served round robin, up to 64 kB at a time, and a broadcast asks for them nearest peer first. The speed
is not measured: **set `uplink_mbit` to the truth**. Too low a figure slows parcels, and too high a
one lets them delay vertices: the metric `tidewater_lost_bytes_total` then climbs.

## Loss and congestion
Loss is found as in QUIC (RFC 9002). A packet is lost once three later ones are acknowledged, or one
is and 9/8 of a round trip has passed. If nothing is acknowledged, the newest piece is sent again as
a probe, 15 ms after the answer was due. So any lost packet costs about one round trip.

Every packet carries an acknowledgement. That of a vertex waits up to 250 ms for a packet that is
leaving anyway, unless the vertex shows that one before it is missing. So does that of a clock's answer.

A link's window starts at 128 KiB, and **is kept while the link is quiet**. It doubles each round
trip in which it is used. A stray loss leaves it alone. It shrinks by 30%, and for 10 s grows by
only a packet a round trip, if three packets and 2% of it are lost in one round trip, or if any is
lost while it is in use and the round trip shows a queue.

## The size of a packet
A link finds the size that its path carries, in each direction, with no help from ICMP (after RFC 8899). The sizes are 1,350, 1,030, 710 and 390 bytes,
to which UDP and IP add 28, or 48 with IPv6.

It starts at the largest. Once three packets are lost and none as large has arrived, it sends one padded packet of each size, and takes the largest
that is acknowledged. Lost pieces are cut to the new size. So a path that narrows costs a few round trips, and the link stays up. While it is below the
largest size it tries again every 10 s. So that some packet shows the loss, the second and later probes hold only 320 bytes of their piece.

Each change is logged, and the metric `tidewater_peer_packet_bytes` has the size.

## The handshake
TLS 1.3 with X25519 and AES-128-GCM. Each side presents its Ed25519 key from the genesis as a raw
public key (RFC 7250), and accepts no other kind. The ALPN name is `tidewater/` and the chain id in
hexadecimal, so validators of different chains never link.

Each side then sends a greeting of eight bytes: its version of the protocol and its version of the
links, four bytes each, lowest first. If either differs there is no link, and
[the operator is told](../../docs/operators/running.md). The ALPN name and the greeting never change, so that
any two programs can name their difference.

Two keys of 32 bytes are exported from the session (RFC 8446, section 7.5), with the label
`EXPORTER-tidewater-packets` and the context `dialler` or `listener`, for the side that seals with
it. The dialler sends empty packets until one is answered, and the listener answers to the port that
the first came from, so the dialler may be behind a NAT. That packet must come from the same IP address
as the TCP connection, or else a peer could forge a source and have its traffic sent to a third party.
So a NAT with a pool of addresses must use one for both. The link is up from its first packet. If none
comes, the log warns that UDP is blocked.

The TCP connection then stays open and silent. When a process dies its kernel closes it, and every
peer knows within one trip.

## Packets
A packet is at most 1,350 bytes. Numbers are lowest byte first.

| Bytes | Field | |
| --- | --- | --- |
| 2 | The packet's length | In the clear, and covered by the seal |
| 2 | The sender's number | The same |
| 8 | The packet's number, from 0 | The same. With four zero bytes after it, it is the nonce. |
| 1 | 1 if it should be acknowledged at once, plus 2 if it has padding in place of pieces | Encrypted from here on |
| 8 | One more than the highest number received | |
| 16 | Which of the 128 packets up to that one were received | The lowest bit is the highest |
| 4 | Microseconds since the highest was received | |
| | Any number of pieces | |
| 16 | The tag of AES-256-GCM | |

Its key is HMAC-SHA-256, under that direction's secret from the handshake, of its number divided by 2^23, in 8 bytes. So no key seals more packets than RFC 9001 allows.

A piece is its lane (1 byte), its message's number in that lane (4, from 0, wrapping), the message's
length (4), its first unit (2), its number of units (2), and those bytes of the message. A unit is 320 bytes, or what is left of the message.
A lost piece goes again in a packet with a new number.

A packet that is forged, replayed or more than 128 behind is ignored. One that is truly sealed but
malformed, or that acknowledges what was never sent, ends the link.

## Limits
When a link ends, the dialler tries again after a pause that grows to 0.6 s.

| What | Limit | Beyond it |
| --- | --- | --- |
| A message | 2 MiB + 1 KiB | The link ends. |
| One lane's messages, from the oldest unfinished to the newest begun | 1,024. Their bytes may be 32 MiB / n, and the four lanes share what more makes 2 MiB + 65 KiB for one. | The link ends. |
| Unsent or unacknowledged, for one peer | 16 MiB | The link ends. |
| The same, when a request, an answer or a relay is to be sent | One message or 512 KiB on each lane. Up to 8 MiB, while all links together have under 32 MiB. | That message is dropped. |
| A peer that sends nothing, or acknowledges nothing | 4 s | The link ends. |
| Read from one peer in a second, counting 3 KiB more for each read and each message, and 512 bytes for each packet | 512 MiB / n, and at least 16 MiB, after a burst of 16 MiB | Its socket is left unread. |
| Read from one peer at a time, counted likewise | 512 KiB | The others are read first. |
| Whole messages read from all peers, before they are handled | 4 MiB | The other links are read next time, in turn. |
| Callers that have not finished the handshake | 512 | The oldest from the busiest address is closed. |
| One handshake | 4 s, 16 KiB | It is closed. |
| New callers | 1,000 a second | They wait in the kernel. |
| Packets that belong to no link | 20,000 a second | The kernel drops them. |

Each link has a UDP socket of its own, and so a buffer of its own in the kernel. Strangers cannot
disturb a link that is up, unless they forge a peer's address and guess its port. A dialler checks that it has reached
the peer that it dialled before it shows its own key, so a dial that is passed on to another validator ends no link. But a flood beyond
the last two limits can keep a new link from being made. Let only the other validators' addresses
through to `peer_listen`.

## Imitating a wide-area network
On a test chain, the config may have:
```toml
[emulation]
network = "internet"              # or "world", or the path of a table of round trips
uplink_mbit = 200                 # optional, in place of the profile's
loss_percent = 1.0                # the same
max_packet_bytes = 1232           # optional: larger packets are dropped
partitions = "partitions.toml"    # read ten times a second
```

| Profile | Delay | Jitter, each way | Packets lost, each way | Uplink |
| --- | --- | --- | --- | --- |
| `world` | [Eight regions](../../crates/settings/profiles/world.csv) | | | |
| `internet` | The same | Up to 4 ms | 0.1% | 1 Gbit/s, with a queue of 100 ms |

Between validators, the sender holds or drops each sealed packet just before its socket. The real
acknowledgements, retransmissions and windows run above that. It needs no root.

Venues speak TCP, whose packets cannot be dropped without root. So
[their end of the socket](../../crates/client/src/delay.rs) holds each byte until a model of Linux's
TCP would have delivered it: a first window of ten packets, which cools again when idle, and a round
trip or two for each loss.

**What it leaves out.**
- Losses come singly and at random, never in bursts. Nothing is reordered, and no path is congested
  by others or changes its delay.
- There is no downlink, and the API's traffic does not share the uplink. A venue has no uplink.
- For venues, acknowledgements and retransmissions are never lost, and the model is not the kernel.
- Three quarters of the jitter is the wait for the sending thread's next wake-up. A thread that is
  busy or short of CPU adds more, and one that wakes often adds less.
- The loopback passes a burst of packets as one, which costs less CPU than a network card does.
- The TCP handshake is not delayed, and neither is the news of a death. What a killed validator was
  holding is lost.

While a partition lasts, links across it are neither read nor written, and so die of silence.
```toml
[[partitions]]
from = 1798761600000              # milliseconds since the Unix epoch
until = 1798761630000             # optional
validators = [2, 5]
```

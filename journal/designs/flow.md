# The data plane

A venue erasure-codes its cycle over validators drawn by lot, as in RaptorCast. Validators acknowledge prefixes, as in Multimmit.

★ carries a promise. **(untried)** marks what nobody has run. Sizes are for 150 validators, and pieces scale as `1/n`. **Figures are modelled** (`flow_model.rs`), with 1 MB stripes and 75 acknowledgements a vertex.

## Rules

### The venue
1. ★ A **parcel** is up to 24 MB of one cycle, cut between batches into **stripes** that fit 1 MB and the venue's reserve (rule 6; untried). Its **name** hashes its venue, last nonce, deadline and stripes. Each batch names the one before in `after`.
2. Cut each stripe into `k` **pieces** of up to 12 kB, with `k ≤ 0.6n`. Extend them by Reed–Solomon to `min(n, 2k + 5)`. Draw that many **carriers** secretly, once for the parcel. Sign the name, the epoch, and a Merkle root that binds each piece to its carrier. When an epoch ends, send unanswered batches in new parcels (untried).
3. After a second without progress, counted from the last byte sent, send to twice as many. While answers are slow, send one parcel at a time, or one more of a single piece (untried).

### A validator
4. Take your piece only from its venue. Forward it to everyone in fair order, within 80% of your uplink. Pieces under 4 kB ride with your next vertex. Read no peer faster than that pace.
5. ★ Keep each peer's newest 512 kB of unused pieces. From any `k`, rebuild the stripe, check its digest and batches, and **pool** it until it commits.
6. ★ Stop forwarding for a venue whose pooled stripes would exceed both its **reserve** and what is free of a shared 64 MB. Stop pooling likewise at 88 MB. Liars can fill those, so stripes must fit the reserve. It is 32 MB ÷ venues, but at least one full batch, within 32 MB in all. A validator's notes travel as parcels, with 4 kB and no more (both untried).
7. ★ **Acknowledge** a synced range of a parcel's stripes, from the first that you have not seen commit, if your ledger would admit it. Keep it until the acknowledgement can no longer count, and what it ordered is certified. Repeat every 16 rounds, and give up after 256 heights without progress.
8. Extend ranges in fair order, at 95% of your measured speed of execution. A vertex holds `75/d` acknowledgements of 40 bytes, where `d` is the depth of rounds in core.md. Venues take that room in turn, oldest first, and at most four each; a validator's notes, one (untried).
9. ★ **A height orders a stripe** that `2f + 1` acknowledge in its history, once the stripe before is ordered, in fair order up to `height_weight`. The last 64 heights, or the starts of `f + 1` ranges, show what is already ordered.
10. ★ **Repair.** If you lack an ordered stripe, ask all who acknowledged it. Each codes it afresh with `k = max(f, 1)`, and sends its own piece once, with the coding's Merkle root and path. Decode only pieces of one root (untried). The honest holders suffice, in one round trip.

**A large `net`** ([settlement.md](settlement.md); untried) is one batch of up to 8 MiB, so its parcel is cut at any byte. Each stripe leaves the pool once synced, for one such parcel a venue. It is checked, acknowledged and ordered only whole, and may overshoot `height_weight`. Until these rules land, it must fit 256 KiB and today's weight.

**Fair order** is start-time fair queueing: the venue least over an equal share, and then its lightest stripe. One type serves 4, 8 and 9. Deadlines give no priority.

### Catching up
11. Each header names the last checkpoint that is 64 heights old (untried). Keep the last two named, and the heights since the older.
12. The states are `Following`, `Heights` and `Checkpoint`. Fetch a checkpoint only if you are below the older. Finish it unless two newer are named.
13. ★ History travels in 128 kB chunks that each verify alone. Each peer has one request open. An idle peer gets the least-asked missing chunk of the next 256, up to `f + 1` peers for each. **There are no timeouts or rankings:** any chunk soon reaches an honest peer.

## The client (untried)
14. ★ **A venue keeps a window of bytes under way:** what its uplink lately carried in 2 s, from one stripe to 24 MB, in at most 64 parcels. Answers open it. A parcel larger than the window goes alone. Sign a parcel when it is admitted, and send each stripe whole before the next.
15. A venue's cycles share its window and sockets in fair order. None takes the window's last eighth.
16. Keep one connection to each validator, and put all that waits for it in one request. Validators allow two for each venue, plus 1,024.

|Requirement|Measured today|Met by|
|-|-|-|
|A thin uplink slows a cycle, and never stops it.|At 10 Mbit/s, 14,912 of a million were paid in 330 s.|3, 14|
|A venue recovers from a stall.|After 60 s, Python had no answer for 120 s, with 1,555 files open.|14, 16|
|Overload keeps the full rate.|Fivefold halved it: 18,005 batches were signed again 48,687 times.|8, 14; no default deadline ([time.md](time.md), T3)|
|A small cycle passes its venue's large one.|2.4 to 3.7 s with a validator dark, against 0.35 alone|3, 15; fair order|
|2,000 venues connect.|p99 3.6 s, against 0.59 with 60. The limit of 1,024 connections is suspected.|16|

The first three are in [stress.md](../reviews/findings/stress.md).

**A venue uploads 1.7 to 7 times its bytes,** against 5 to 8 today. Stripes that fit 60 venues' reserves give 2.2 at best. By arithmetic, uploading adds:

|Cycle|Times|100 Mbit/s|10 Mbit/s|
|-|-|-|-|
|12 kB|7|0.01 s|0.07 s|
|25,000 transactions|2.2|0.09 s|0.9 s|
|A million|2.2|4 s|40 s|

At 100 Mbit/s the model's p99 is 0.89 s.

**Only the Rust client and the Go check code parcels.** Python becomes a thin binding over Rust, and other languages use a venue-side gateway. Coding over GF(256) measured 2 ns a byte in Rust, and 80 in plain Python. Uncoded, `curl` can send only 12 kB. Clients ask for BBR, and a fresh process connects to far validators first.

## The candidates
Cycle p99 in seconds at 40,000 tx/s, over three seeds. Today's standbys measured 0.78, 1.27 and 2.18.

|Design|Healthy|49 abstain, but carry|They also lie as carriers|Cores|17 MB at a million, median|
|-|-|-|-|-|-|
|Signed standbys|0.83|1.22|**2.0–2.2**|0.011|1.45–1.56|
|Five carriers at once|0.83|1.21|**1.3–2.1**|0.030|**Collapses**|
|Coded over all, `k` = 50|0.89|1.31|1.35|0.034|**3.5**|
|**Coded by size**|0.86|1.24|1.28–1.31|0.026|1.50–1.59|

Ordering on 67 acknowledgements would save only 0.02 s.

## The targets
|Target|Arithmetic|Model|
|-|-|-|
|Lying carriers|They spoil under 0.1% of draws, and none from `k` = 44.|+0.06 s; +0.08 if nearest|
|A million a second|32 MB/s × 1.9 = 490 Mbit/s|Sustained|
|17 MB in 1.5 s|0.85 s, and 29 MB through a spare 50 MB/s|**Borderline.** 2.2 at worst; 1.7 on cold TCP|
|1,000 venues|333 parcels a second, with room for 460|p99 0.87; 2.0 if all send at once|
|Fivefold overload|The excess waits at venues.|95% of capacity. Small venues wait 1.13 times as long, and as usual within 2 s afterwards.|
|A hostile venue and 49 liars|One equal share, and one repair|1.2 times the liars alone. At a million, **twice** for the largest cycle|
|Ten minutes away|200 MB of state, and 280 of heights|12 to 17 s|
|All on one machine|0.12 + 0.015 cores and 3,300 messages each|20 cores; 26 with 1,000 venues|

**Memory is 386 MB,** without the ledger and the API's connections:
- pieces, 149 × 512 kB = 76, and the pool, 88 + 32;
- awaiting execution, 32, with the rest on disk; request bodies, 32;
- links, three 128 kB messages a peer and 16 MB of broadcasts, 73;
- tallies, 12, and the core, 41. core.md now needs about 50, or 68 when pipelined.

## What goes
About 3,900 lines go, for an estimated 2,000: `mempool`, `parcels/{debtors,waste,inbox,fetch}`, `readiness`, `round_robin`, `catch_up`, and the client's `routing`. So do these known issues: slow parcels, indebted carriers, liars using up a limit, H13, H17, dripped heights that put off a checkpoint, D4, D6, and cycles out of order.

## Landing it
[epochs.md](epochs.md) lists the new formats.
1. Now: make `ordered` the default, ask for BBR, and add the window. `ordered` is in the cycle's digest, so recognise old ids.
2. With the header's one break: rules 11 to 13, which need no new core.
3. Switch to [core.md](core.md) with today's parcels. Keep acknowledgements opaque to it.
4. Build 1 to 10 behind a test chain's genesis: simulator, Rust, then Go.
5. Switch and delete together, before epochs freeze the formats.

## Traps
- Forward a piece even if you have rebuilt its stripe. Otherwise liars feed slow carriers, and starve the rest.
- Validators must put no window on partial stripes: carriers fill theirs differently, and deadlock.
- Check the rebuilt stripe's digest, and never the venue's coding. Rule 10 mends false coding.
- Share the vertex's room by turns. Shared by weight, it starved the largest venue.
- Keep ordered stripes out of the pool, or a slow executor stops carrying.
- Checkpoints need rule 9's lists and shares.
- A peer that lacks a chunk is not among its `f + 1`.

## Tests
Give each ★ a mutant, and assert each bound. Turn the model's cases and the five requirements into scenarios. Add liars that sit on pieces, hide stripes, fill the pool, replay dropped parcels, send false pieces, beg for repairs and drip chunks. Kill a venue in mid-parcel, run two instances, and cut power after an acknowledgement. Covered payments must all succeed.

## Not proved
- **Hundreds of backlogged venues get under 90% of capacity.** Carriers disagree on the order, and pieces are dropped. With 500, 77% commits, or 64% among liars. With 1,000 venues all fivefold, it is 94%, or 77% among liars, where small venues' p99 doubles. An order taken from committed history may mend it.
- **With execution eleven times slower, small venues wait 1.75 times as long,** since a stripe takes 200 ms. Try smaller stripes.
- With 1,000 venues among liars, 54 acknowledgements give p99 1.46 s, 75 give 1.31, and 40 collapse. Pipelined rounds should add room.
- Stripes that fit the reserve raise a million's 490 Mbit/s to about 560, which is not modelled.
- Fourteen hostile venues, or liars' notes, can still fill vertices, and 122 the reserves.
- Pieces take 80% of an uplink and full vertices 17%, leaving a leader little to serve with. Measure both models together.
- The model's core is a timetable that load never slows, so it cannot show today's collapse. It has no disks, uneven machines, false pieces or replays.
- Rule 4's pace lets one flooding venue cost each validator 0.5 core. One machine needs a lower pace.
- A stripe whose arrivals spread over 256 heights still lapses. Catching up at a million is not modelled.

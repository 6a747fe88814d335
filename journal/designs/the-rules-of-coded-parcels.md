# The rules of coded parcels, with every constant

These are the rules as built. The manual gives them in short, under the same numbers. ★ marks a rule that carries a promise, and has a mutant.

## The venue

1. ★ A **parcel** is up to 24 MiB of one cycle, in up to 128 **stripes**. A stripe holds whole batches, weighs at most 1 MiB, and fits the
   venue's reserve. The parcel's **name** hashes its venue, last nonce, deadline and a Merkle root of its stripes. The stripes of one parcel
   are a chain, in which each batch names the one before in `after`. Other batches go in parcels of one stripe. A cosigner may send a trade.
   A parcel of nothing but nets, of up to 16 MiB of weight, is **whole**: one height orders all of it, with nothing between.
2. Cut a stripe into `k` **pieces** of up to 12 KiB, or longer ones if `k` would pass `0.6n`. Extend them by Reed–Solomon to `min(n, 2k + 5)`.
   The nearest validators are the **carriers** of the first `k`. The rest are **spares**, whose carriers come in turn from the parcel's secret lot.
   Sign the stripe's place, the epoch, and a Merkle root that binds each piece to its carrier.
3. If a parcel has had no answer for 1.5 times the usual wait, code its unanswered stripes again for a new lot, of twice as many. That timeout doubles,
   from at least 1 s to 8 s. It runs from the last byte sent. If a batch was said to be dropped, or after seven in a row, give the parcel a new name.
   After seven it is no longer whole. For ten minutes after any timeout, draw every carrier by lot, and mark no piece as a spare.
4. ★ Keep a **window** of unanswered stripes: what the uplink carries in 2 s and one stripe more, up to 24 MiB, in at most 64 parcels.
   It begins at 2 MiB, and moves to what makes answers 0.4 s slower than that of a lone stripe.
   But a timeout narrows it to the longest stripe until the next answer. The oldest whole parcel is outside it.
5. Cycles share the window in fair order. Its last eighth is only for a cycle that has nothing under way.

A venue uploads two to seven times its bytes, so 10 Mbit/s settles about 30,000 transactions a second.

## A validator

6. Take a piece only from its venue. Forward it to everyone in fair order, within 80% of the uplink, even if its stripe is rebuilt here.
   Hold a spare back for 50 ms, and for eight heights if its stripe is rebuilt by then. It is usually ordered first, and the spare then never goes.
   Read no peer faster than an honest one forwards and repairs.
7. ★ Keep each peer's newest pieces in a ring of its own. From any `k`, rebuild the stripe, check it against the name, verify its batches,
   and **pool** it. Ignore a parcel that has expired, whose last nonce is used, or that was lately ordered.
8. ★ A venue's **reserve** in the pool is 32 MiB ÷ venues, and at least one stripe. Only a stripe with no gap before it may use that. Beyond
   it, a venue may hold as much as is still free of a shared 88 MiB. Forwarding stops likewise at 64 MiB. A venue has at most 128 parcels there.
9. ★ **Acknowledge** a range of a parcel's stripes, from the first that is not ordered, once any pooled parcel that it follows is ordered.
   Log them first. Keep them until they can no longer be ordered, or their height is certified. Repeat an acknowledgement that no height
   has counted after three rounds, and give up after 256 heights without progress.
10. Extend ranges in fair order, at 95% of the measured speed of execution, but at once as far as `f + 1` have. A vertex holds 75
    acknowledgements. Venues take that room by turns, up to eight each.
11. ★ **A height orders a stripe** that `2f + 1` acknowledge, once the one before is ordered, in fair order up to `height_weight`. It also orders one
    that is **scarce**, with `f + 1 + ⌈f/3⌉` or more, which is 67 of 150, from a budget of 512 KiB of weight a height and 4 MiB at once. The last
    64 rounds, or the starts of `f + 1` ranges, show what is ordered already. A parcel with a deadline also needs `f + 1` acknowledgements
    that are stamped at most 2 s after the height, and runs first. No acknowledgement counts after 96 rounds.
12. ★ **Repair.** If you lack an ordered stripe, ask all who acknowledged it. Each codes it afresh with `k = max(f, 1)`, or `⌈f/3⌉` if it was scarce, and sends its own
    piece. Neither third is under 2. Decode only pieces of one root. The honest holders suffice, in one round trip.

## Whole batches

A program that codes nothing [submits batches](../../docs/reference/api.md) to any validator, which is then their **relay**. So does the library, if it is given `via`, or holds the key of none of a batch's signers.

13. Pack each venue's batches into parcels of one stripe of up to 256 KiB, in your own name and in fair order. Send each whole to everyone, and again after every eight heights.
    Keep a batch back until the one that it follows is ordered. One with a hold goes when that ends, or eight heights later if a parcel of it is pooled then.
14. ★ Take from each relay only what its **budget** allows: 4 MiB of weight a second ÷ `n`, and at once 32 MiB ÷ `n` or 2 MiB. The weight of batches that commit is
    given back, so only copies and dropped batches use it up. A relay lets one venue use a quarter. Relays have a part of the pool of their own.

Rules 7 to 12 treat a relay as a venue. **Fair order** is start-time fair queueing: the venue least over an equal share, and then its lightest stripe.

## The API

A venue that codes uses two routes, in binary only.

| Route | Body | Response |
| --- | --- | --- |
| `POST /v1/pieces` | One piece, from the venue that signed it | Nothing, or `retry_later` if that venue's share of the queue is full |
| `POST /v1/answers?wait_ms=` | A list that [names](../../crates/types/src/api/awaited.rs) up to 8,192 batches, from whoever may read | The stream of replies that their submission would get |

`/health` fails if a validator has sent everyone a stripe of one piece and has acknowledged it, and [for long](../../docs/operators/running.md) no stripe of anyone's is ordered.

## Memory

| Buffer | Bound at 150 validators, in MiB |
| --- | ---: |
| Venues' pieces that wait to be forwarded | 32 |
| Whole batches that wait to be relayed | 32 |
| Peers' pieces: 150 rings of 512 KiB. Under 64 validators they share 32 MiB. | 75 |
| The pool: reserves, the shared part, and relays' | 32 + 88 + 32 |
| Ordered stripes that are not yet certified and synced: 64 MiB of weight, and one height | 80 |
| Their cached repair pieces, at `4/f` of that | 7 |
| Certified stripes, kept for repairs | 16 |
| Decoded transactions | 8 |
| Counts of acknowledgements, and the names of ordered parcels, by arithmetic | 13 |
| **In all** | **415** |

The ledger, the core, the links and the API come on top. So do the stripes that a start finds in the log, which are those that were pooled or
not yet certified in the last 112 rounds before it, and are in no height that it replays. They take no venue's room.

## Limits

- When spares go, validators send two to three times as much as they need. A cycle of one piece is then sent seven times.
- Liars that surround a venue can cost it one timeout in every ten minutes, and one after each start of its program.
- In a small committee a large cycle needs far carriers, so it loses more to TCP's slow start.
- A relay passes one stripe of a chained cycle for each commit, which is about 10,000 payments. Four hostile venues can use up its budget.
- A netting that is given up as a whole parcel settles stripe by stripe, and so may settle less.
- Ten hostile venues can fill every vertex. On a chain with over 128 venues the reserves are overbooked, and from about 80 hostile ones can fill them.
- If hostile venues keep the shared pool full, two parcels of one venue can each take its reserve at half of the validators. Both then wait until they are given up.
- A venue can overstate a parcel's weight. That takes only its own share, but brings checkpoints forward.
- The counts ride in each height's `resume`. Liars can grow that to about 45 kB at 150 validators, and each hostile venue by 3 kB more.

# Coded parcels run behind a preview, and their counts ride in the header

**State:** on test chains
**Area:** mempool
**Decision:** Venues erasure-code their cycles over carriers drawn by lot, in a crate of its own. Counts of acknowledgements carry over in each height's `resume`, and age by rounds, so that a validator knows how long to keep a stripe.
**Cost:** Validators send two to three times as much. With all well, a cycle is no quicker than with standbys.

## The problem
Today a validator decides alone what to copy for a venue. A lying carrier costs a cycle a timeout, overload makes every venue wait, and the
patches for both come to about 3,900 lines. [The design](../designs/flow.md) was only a model. We built it as
[product code](../../docs/parcels.md), to run beside the released plane under the same judge.

## What building it changed
The model had no disks, restarts or false bytes. These were found on paper or by the first tests, and each has a test.

| Hole | What it would do | Now |
| --- | --- | --- |
| A Merkle path does not bind a leaf's place. | A venue shows two stripes under one id, and the chain forks. | The path's shape must be that of its index. |
| "Until the acknowledgement can no longer count" has no end that a log can know. | Either ordered stripes are lost, or none is ever freed. | A payload names the last anchor that its author saw. It is counted within 24 rounds of that, into a tally that lasts 32. |
| "The last 64 heights show what is ordered", but a validator that jumps has none of them. | Their names in every `resume` are 90 kB with 1,000 venues, by arithmetic. | 10 bytes for each parcel of the last 24 rounds. |
| A venue can grind two names with the same 8 bytes. | Holders drop the second, liars complete its count, and the chain halts. | A mark ends the counts of both. |
| A stripe behind a gap fills the reserve. | In a full pool it keeps out the stripe that it waits for. | Only a stripe with no gap before it takes the reserve. |
| Everyone restarts in mid-parcel. | Nobody knows where a range starts. | The ledger does, by the stripe's `after`. So only a chain is cut into stripes of one parcel. |
| A dropped batch uses no nonce. | Liars replay it for ever, on its venue's share. | A validator remembers 32,768 ordered parcels, and names are salted. |
| A parcel held only its own venue's batches. | The last cosigner could not submit a trade. | A parcel names both its sender and the owner of its nonces. |
| An offline hand-over looked for batches only in parcels' records. | A folder of stripes passed for drained, and a receipt could be signed away. | It reads stripes' records too. |
| A window of 2 s holds under two stripes at 10 Mbit/s. | The uplink was idle for 42% of a cycle. | The window has one stripe more. |
| A cycle's second parcel can overtake its first. | The ledger drops all of it. | It waits for a pooled parcel that it follows, if that has the same sender. Otherwise a cosigner could hold it up. |
| The pool bounded only bytes. | One venue pools 18,000 tiny parcels, and picking among them is quadratic. | A venue has 128. |

We also left three rules. An overdue acknowledgement is repeated in every vertex, and not every 16 rounds, for
[the host's reason](096-hosting-the-next-core.md). A holder answers repairs within a budget, and not once, since a link that breaks loses answers.
The timeout follows the usual wait, since among `f` crashed that wait is itself a second.

## Each change by itself
Simulated ms, on seed 0. Each row turns one thing off.
`measure overload --validators 13 --seconds 30 --fault-at-s 4 --rate 10000 --execution-slowdown 30 --preview core,parcels`, where execution
can take 60,600 a second, and small venues usually wait 635 / 765:

| | Small venues, p50 / p99 | Committed a second | Mbit/s sent |
| --- | --- | --- | --- |
| All on, with stripes of 960 KiB of weight | 816 / 1,384 | 56,400 | 20 |
| No pace for acknowledgements | 3,390 / 11,935 | 61,500 | 20 |
| A quick stripe may not overdraw the pace | 940 / 1,600 | 54,500 | 20 |
| Validators do not join what `f + 1` have begun | 855 / 1,647 | 55,600 | 20 |
| Carriers forward a stripe again that they hold back themselves | 830 / 1,386 | 56,100 | 35 |
| **Stripes of 480 KiB** | 746 / 1,276 | 54,400 | 21 |
| Stripes of 240 KiB | 745 / 995 | 55,300 | 23 |

With execution eleven times slower, as in the design's second miss, halving the stripes took the small venues' p99 from 1,262 to 969, where 828 is
usual (seven validators, `--rate 20000`). Halving again would double the decodings, so we stopped there.

On `measure standard`, at 64 validators for 11 s:
- **A parcel names where its venue listens,** and header signatures go there at once, as they do to today's carriers. Without that, cycles took 824 / 979, and with it 782 / 888.
- **Turning the lot from stripe to stripe** spares TCP's slow start. With large stripes it gave a p99 of 888 against 882, so we took it out. With the halved ones it gives 1,224 against 1,378 under `crash` on seed 101, so it is back.
- **Short pieces ride with the next vertex.** At `--rate 4000` among 31 that gave 790 / 890, against 761 / 872. The simulator charges for each message alike, so it cannot show the gain.

## The library
`reed-solomon-simd` is pure Rust, picks its SIMD at run time, and is kept up. It works in GF(2¹⁶), so each decoding first transforms a table of 65,536.
`cargo run -p tidewater-parcels --example coding`, the least of 100 on a busy machine, gave 0.40 ms for 13 kB, 0.84 for 500 kB and 1.9 for 1 MB.
The model charged 0.03 ms for that fixed part, and the simulator charges 0.4. With overflow checks it was 1.3, so test builds turn them off for that crate.
We did not time a library for GF(2⁸), which would have no such cost.

## The seam
`validator/src/coded.rs` is all that the validator knows of the crate. A trait over both planes would have had a dozen methods of which each plane
uses half, so the validator holds an `Option`. **To delete this plane,** remove the crate, that file, `sim/src/world/uploads.rs` and
`adversary/src/next_core/pieces.rs`, and the compiler names the rest. To delete the other, make the `Option` plain.

## Wrong guesses
- The first comparison had coded parcels far behind under `besieged`. The chain id covers the previews and seeds the lot, so one seed gave each plane its own leader. `measure` now gives both the same first leader.
- We expected the first sweep to fail, and it did not. So we planted faults: `crates/lab/mutants/parcels-*`.

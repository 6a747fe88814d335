# Coded parcels run behind a preview, and their counts ride in the header

**State:** superseded by [230](230-one-core.md)
**Area:** mempool
**Decision:** Venues erasure-code their cycles over carriers drawn by lot, in a crate of its own. Counts of acknowledgements carry over in each height's `resume`, and age by rounds, so that a validator knows how long to keep a stripe.
**Cost:** Validators send two to three times as much. With all well, the p99 of a cycle is 0.03 to 0.2 s longer than with standbys.

## The problem
Today a validator decides alone what to copy for a venue. A lying carrier costs a cycle a timeout, overload makes every venue wait, and the
patches for both come to about 3,900 lines. [The design](../designs/flow.md) was only a model. We built it as
product code, to run beside the released plane under the same judge.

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

## Both planes on the same seeds
Cycle p50 / p99 in simulated ms at 40,000 tx/s, with the onset of the faults counted. Then, for standbys and for coded parcels, what the mean
validator sent, the busiest ordering thread, and the most memory. Each † is a leader that fell; later leaders differ between the planes.
`measure NAME --validators N --seconds S --seeds K`, with `--preview core` and `--preview core,parcels`, for 16 s at 31, 12 at 64, and 9 at 150 and for `pests`.
These are of 90ec4646, before the lot was turned and the window reopened (below), and before decisions 106 to 108 changed the core. In runs so short, a p99 is about the second or third longest cycle.

| `n` | Scenario | Seed | Standbys | Coded | Mbit/s | % of a core | MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 31 | `standard` | 101 | 739 / 830 | 773 / 957 | 10, 25 | 3, 5 | 14, 13 |
| 31 | `standard` | 102 | 716 / 830 | 759 / 937 | 10, 26 | 3, 5 | 13, 12 |
| 31 | `crash` | 101 | 913 / 1,086 | 992 / 1,274 | 9, 18 | 2, 4 | 15, 14 |
| 31 | `crash` | 102 | 915 / 1,631† | 996 / 1,545† | 9, 18 | 2, 4 | 15, 13 |
| 31 | `besieged` | 101 | 1,076 / 1,837 | 1,170 / 1,512 | 15, 28 | 3, 4 | 15, 14 |
| 31 | `besieged` | 102 | 981 / 1,965 | 1,080 / 1,502 | 15, 29 | 3, 5 | 15, 14 |
| 31 | `censor` | 101 | 801 / 1,018 | 881 / 1,113 | 16, 25 | 3, 5 | 17, 13 |
| 31 | `censor` | 102 | 777 / 1,052 | 1,298 / 1,546 | 14, 26 | 3, 5 | 15, 14 |
| 31 | `liars` | 101 | 943 / 1,135 | 1,071 / 1,251 | 15, 42 | 3, 5 | 15, 15 |
| 31 | `liars` | 102 | 1,153 / 2,149† | 996 / 4,582†† | 21, 50 | 3, 6 | 27, 20 |
| 31 | `pests` | 101 | 735 / 840 | 801 / 959 | 26, 180 | 4, 20 | 23, 78 |
| 31 | `standard`, 10 Mbit/s venues | 101 | 780 / 1,725 | 809 / 1,285 | 10, 25 | 3, 5 | 12, 12 |
| 64 | `standard` | 101 | 716 / 806 | 759 / 991 | 14, 30 | 5, 7 | 18, 18 |
| 64 | `crash` | 101 | 919 / 1,044 | 993 / 1,378 | 11, 21 | 3, 5 | 19, 17 |
| 64 | `besieged` | 101 | 1,332 / 2,459 | 1,403 / 2,019 | 30, 34 | 5, 6 | 27, 21 |
| 64 | `censor` | 101 | 749 / 1,022 | 854 / 1,288 | 21, 30 | 6, 7 | 19, 18 |
| 64 | `liars` | 101 | 905 / 1,173 | 971 / 1,240 | 22, 46 | 5, 8 | 20, 20 |
| 150 | `standard` | 101 | 744 / 843 | 792 / 997 | 25, 39 | 11, 13 | 26, 24 |
| 150 | `crash` | 101 | 939 / 1,516† | 1,301 / 2,044† | 21, 28 | 6, 7 | 23, 23 |
| 150 | `besieged` | 101 | 1,015 / 2,077 | 1,082 / 1,551 | 68, 75 | 11, 13 | 29, 26 |
| 150 | `censor` | 101 | 907 / 1,862 | 1,308 / 1,579 | 32, 40 | 10, 12 | 29, 27 |

Venues uploaded 3.2 to 4.8 times their bytes, against 3.7 to 6.4. The hostile venue of `pests` gets about 100,000 transactions a second through coded
parcels, and 30,000 past the released rate limiter, so those two rows do not carry the same load. The simulator's released venues have no window, which the real client has.

`measure overload --validators 31 --seconds 30 --fault-at-s 4 --rate 10000 --execution-slowdown 30`, which offers five times 60,600 a second for 3 s:

| | Small venues, p50 / p99 | As usual | Committed a second | Backlog |
| --- | --- | --- | --- | --- |
| Standbys | 2,881 / 7,675 | 747 / 876 | 59,600 | 17.3 s |
| Coded | 939 / 1,277 | 811 / 914 | 55,500 | 19.6 s |

**Coding wins under `besieged`, under overload and on thin uplinks. It loses when all is well, under `crash` and `liars`, and mostly under `censor`.** So neither plane can be deleted yet. We found three causes, and one gap is not explained.

- **`2f + 1` holders are nearly all of the honest,** once `f` are down or withhold, so a stripe waits for the vertices that are pinned last. The released plane orders a light parcel on 45%. With that threshold, `censor` at 31 on seed 102 went from 1,298 / 1,546 to 780 / 1,025. The design had put the gain at 0.02 s. That run was only a trial, since a repair then has fewer honest holders than it needs. It would take a second shape of repair, and liars could make heights wait for it.
- **A large cycle needs far carriers,** and so waits for TCP's slow start. With `--warm-uploads`, `crash` at 31 on seed 101 had a p99 of 1,166 in place of 1,274.
- **A change of leader times every venue out,** and the window stayed at one stripe, so the next large cycle took two trips. Any answer now reopens it to 1,200 KiB. Under `crash` at 150 on seed 101, that took the p99 of the run's last half from 2,615 to 1,659.
- **Under `crash` at 150 the rounds themselves are slower.** With both mends and the changed core, seed 102 gave 1,262 / 1,463 against 936 / 1,099, and seed 103 gave 1,169 / 1,317† against 949 / 1,751†. The median round took 225 and 202 ms, against 174 and 187. One trial at 31 showed the like: for 8 s after the crash, rounds took 200 and 250 ms by turns, and then fell to 165 by themselves. The same chain with other pieces had 165 throughout. We have not found what starts that, or whether it also ends at 150.

With both mends and the changed core, at 150 on seed 101:

| | Standbys | Coded | Mbit/s | % of a core | MB |
| --- | --- | --- | --- | --- | --- |
| `standard` | 716 / 826 | 754 / 858 | 15, 31 | 9, 12 | 26, 25 |
| `besieged` | 1,004 / 2,061 | 1,110 / 1,544 | 42, 55 | 11, 12 | 29, 26 |

On real processes, seven validators at 20,000 tx/s for 12 s kept every promise, with 758 / 869 under `standard` and 1,084 / 1,275 under `liars`.
Those are single runs of a test build on a very busy machine, by `generate NAME --preview core,parcels` and `run`.

## The sweep
`sim --preview core,parcels --seeds 100..400`, at 4 to 16 validators, had 1,880 power cuts, 507 harmed disks and 22 jumps to a checkpoint, and broke no promise of safety.
Six seeds broke the bound on waits. Each trace shows the core making no height for the end of that wait, among liars: in five, over two changes of leader. It ran just before 90ec4646, so those seeds now play other scenes.
With both mends and the changed core, seeds 1000 to 1247 broke no promise at all.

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
uses half, so the validator holds an `Option`. **To delete this plane,** remove the crate, that file, `api/src/coded.rs`, `client/src/uploader.rs`, `sim/src/world/uploads.rs` and
`adversary/src/next_core/pieces.rs`, and the compiler names the rest. To delete the other, make the `Option` plain.

## What the switch still needs
- A choice of threshold, and then both planes at 150 for 70 s on three seeds, in the simulator and on one machine.
- A run at a million a second, one with 1,000 venues, and one under a limit of 1 GiB. None has been made, so the design's misses with hundreds of backlogged venues stand.
- A bound on the stripes that a start loads, which are those of 72 rounds.
- A validator's notes, and a `net` of over 256 KiB, as parcels.
- Pieces in the Go check, test vectors, the routes in `/openapi.json`, a stalled parcel in `/health`, and the lab's real `pests`, which send whole batches.

## Wrong guesses
- The first comparison had coded parcels far behind under `besieged`. The chain id covers the previews and seeds the lot, so one seed gave each plane its own leader. `measure` now gives both the same first leader.
- On real processes a small cycle seemed not to pass a large one on a thin uplink, and we blamed the sockets' buffers. The client had only failed to report the large one's progress.
- We expected the first sweep to find faults of safety, and it found none. So we planted faults: `crates/lab/mutants/parcels-*`.

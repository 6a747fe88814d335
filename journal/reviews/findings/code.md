# Review of the design, at a7e4c72

Counts are measured. Everything else is by reading, unless it says that it was run. **No proposed design was built,** so the sizes of proposals are estimates.
Figures marked *(p)* are the project's own. Paths under `crates/` are given from there, and `v/` stands for `validator/src/`.

I read nearly all of `parcels`, `mempool` and `finality`, and only samples of `api`, `client`, `store` and the old core.

In `scripts/code/`: `count_lines.py`; `check_layers.sh`, which fails while the leaks of section 2 are there; and `council_probes.rs`, two failing tests for `e34bab0`.

## What matters most
1. **Replacing the core removes only half of the trouble.** It takes 7,900 lines and 27 of the 47 defences. The clock and draft machinery, the override for lost disks, catching up and the accounts of waste are outside it, and with lapsing parcels they hold 19 of the 33 open bugs, as I sort them.
2. **There is no seam today.** `validator.rs` calls 43 methods of `Ordering`, and 15 files outside the core name its state. Cut the seam first, with the bytes unchanged.
3. **From `e34bab0`, port the council (about 4,650 lines), and drop the overlapping graphs and the walk along headers (about 1,600).** One rule must change: a suspended key still uses up nonces, and nonces are now the venue's ids.
4. **Land the new core before epochs, and break the formats once.** From the first epoch on, a program must run every older version.
5. **The documents tell each bug where they should state each rule.** Keep a manual of 19,000 words and a reference of 6,500, and leave the story to the journal.

## 1. Would I live in this house?
Yes in most of it, and not in `validator`.

**Keep.** The crates form no cycle. The protocol does no I/O, and the node and the simulator drive the same `Participant`. `Unsent` and `Synced` make it impossible to send before a sync.
One `HeightRecord` serves the disk, catching up, venues and audits. The simulator's judge, the Go check, the vectors and the documents whose commands CI runs are better than most projects have. Little code is copied.

**What is wrong.** Each attack got its own patch, in the place where it showed. Since `34ef07c`, `validator` grew by 32% (9,729 to 12,837 lines) with no new feature.
`journal/measurements/scripts/count_numbers.py HEAD` now counts **163 tuning numbers, against the project's own target of 90**. Files are small, but they share state through `pub(crate)` fields and `impl` blocks in other files, so no file can be understood alone.

### Lines
Product lines include comments. Inline tests, fixtures and examples are left out.

| Crate | Product | Test lines | Tests | | Module of `validator` | Product |
| --- | ---: | ---: | ---: | --- | --- | ---: |
| validator | 12,837 | 19,750 | 658 | | finality | 3,060 |
| cli | 6,327 | 3,617 | 101 | | *of which catch_up* | *1,706* |
| client | 6,084 | 1,128 | 58 | | sync | 1,942 |
| types | 5,930 | 1,136 | 45 | | parcels | 1,822 |
| api | 5,454 | 1,457 | 76 | | proposer | 1,307 |
| store | 3,646 | 2,828 | 111 | | mempool | 909 |
| transport | 3,005 | 1,021 | 48 | | ordering | 888 |
| ledger | 2,953 | 1,788 | 42 | | bounded | 867 |
| node | 2,172 | 3,586 | 125 | | peers | 470 |
| consensus | 2,168 | 1,168 | 33 | | validator.rs | 422 |
| books | 1,660 | 658 | 6 | | clock.rs | 282 |
| executor | 1,491 | 449 | 16 | | message.rs | 223 |
| settings | 1,243 | 87 | 6 | | tuning.rs | 150 |
| fast-signatures | 439 | 78 | 5 | | disk.rs | 133 |
| **Shipped** | **55,409** | | | | status.rs | 124 |
| adversary, lab, sim, workload | 6,678, 6,371, 5,722, 814 | 3,758 | 186 | | driver.rs | 119 |
| **All Rust** | **74,994** | **42,509** | **1,516** | | lib, context, outbox | 119 |

Also: the Python package has 5,039 lines, and `check/` has 5,910 of Go and 2,372 of Python.

### Where data goes back and forth
- **Time has no home.** One promise, that a draft expires on time, runs through `v/clock.rs`, `v/parcels/overdue.rs`, `v/parcels/lost_time.rs`, `consensus/commit/standstill.rs`, `ParcelId::has_draft`, seven places in the queue, `Effect::Note` and `node/note.rs`.
  `validator.rs` reaches into `parcels.overdue` with eight different calls. A rule on which headers depend, `is_ended`, is in `overdue.rs`, against the project's own rule that only `consensus` decides a header.
- **Starting safely** goes round `proposer/rejoin`, `ordering/challenge`, `finality/doubt`, `finality/highest`, `peers/leads` and `ordering/lost_vertices`. `trust_forgotten_peers` is in nine files of `validator`.
- **The ordering state is encoded, and then decoded by others.** `finality` says that it "knows nothing of the graph", but calls `Orderer::resume` in five files, and `store/import.rs` in a sixth. They want two numbers, `collected` and `load`.
- **Parcels and the mempool import each other,** and `parcels` drives `queue.limiter` directly. `peers`, the lowest layer, imports constants from `finality` and `sync`.
- **Lower crates depend on the top one.** `transport` imports `validator` for `Budget`, `Lane`, `Urgency` and one constant, `settings` for `Tuning`, and `store` for the core's types and `Execution`. So an edit to the core rebuilds them all.

### Files with several jobs, and the worst code
| Place | What is wrong |
| --- | --- |
| `v/parcels/overdue.rs` | Fourteen fields and four notions of time, in a module about spreading data. I could not convince myself that it is right. |
| `v/mempool/queue/mod.rs`: `pack` (82 lines), `offers` (71) | Fair queueing, hedging, rests, forcing, drafts by turns, a guard on scanning and the window's last quarter, in one loop. |
| `v/mempool/rate_limiter/mod.rs:115` | Each carrier guesses what 149 others are sending, with a random part, and then runs a second copy of the rule. Liars need not keep to it at all. |
| `v/finality/catch_up/` | About a dozen overlapping sets of peers (`sponsors`, `lacking`, `failed`, `interrupted`, `tried`, `suppliers`, `owing`, `just_lacked` and more), ten timeouts, and no named state. |
| `v/parcels/mod.rs` | Packs, admits, charges waste, fetches, unpacks for execution, applies back-pressure, and keeps a clock of its own. |
| `v/validator.rs:336` | It says that it only routes, but decides when signing is safe: `!(is_led && is_overridden() \|\| is_outdone())`. |
| `v/ordering/mod.rs:397` | A validator reports lost time by accusing itself. |
| `v/message.rs:193-222` | Lanes are chosen by raw tags, `Some(0 \| 1 \| 4 \| 13 \| 14)`. **A new core's messages would silently go in the control lane, and become droppable.** |
| `v/proposer/pacemaker.rs:260`, `v/sync/intake.rs` | As tangled, but they go with the core. |

One name often has many meanings: `Draft` is six types, `Window` five, `Clock` four and `Backoff` three.

### Tests
Few assert nothing. The trouble is what they assert.
- **55 tests pass because the product fails** (`should_panic`, "known issue"). Some pin things that no design could mend, such as `a_copy_that_is_born_over_ten_years_later_has_forgotten`. One, in `sim/src/footprint.rs:106`, only adds up constants.
- **Many pin a patch.** `a_missing_parent_is_asked_of_three_who_cite_it_and_of_twice_as_many_each_tenth_of_a_second`, `a_badly_placed_anchor_loses_its_seat_at_round_64…` and `assert_eq!(waits, [1, 2, 3, 4, 8])` fail on any retuning, and say nothing about a venue.
- **There is a second simulator.** `validator/tests/validator/network.rs` has 42 fields, many for one bug each (`doubts_notes`, `boasters`, `muffled`). Its 412 tests do not run under the real simulator's judge, and its liars write the old vertices by hand.
  `mempool/rate_limiter/tests.rs` has a third model of the network.
- The tests to imitate are `sim/tests/sim/*`: a few lines of faults, all 13 promises judged, and a counter that shows that the case was reached.

### Written twice
- **Fetching, five times:** vertices, parcels, heights, checkpoints and mending. Each has its own choice of peers, and its own bugs in the journal.
- **Token buckets, three times:** `v/peers/budget.rs`, `api/quota/mod.rs` and `client/throttle.rs`.
- **The list of liars:** `workload/scenario.rs:85-183` again in `lab/generate/scenarios.rs:49-147`, and by name in `check/drive/process.go`.
- **Every JSON type** again in `api/openapi/schema.rs`, 470 lines that are marked as dead code.
- The venue's delivery loop, in `client`, in `sim/cycles/requests.rs` and in Python. The last is needed.

### Hand-written, where a library would do
The libraries' abilities are from memory.

| Ours | Verdict |
| --- | --- |
| `api/openapi/schema.rs` | Derive `utoipa::ToSchema` on the real types, behind a feature. |
| `node/logging.rs`, 190 lines | `tracing-appender`, if dropping the newest lines and not the oldest is acceptable. |
| `fast-signatures/tables`, our own curve arithmetic | It is for test chains only, but is linked into the program that operators run. Put it behind a feature, with the 610 lines that imitate a network (`client/{delay,outage}.rs`, `transport/emulator.rs`, `settings/{delay,partition}.rs`). |
| `client/throttle.rs` | It parses HTTP/2 frames underneath hyper. A cap on bytes for each open request would do. |
| The transport, the codec, the log and the executor's threads | **Keep.** QUIC cost 30 to 40% more CPU *(p)*, and the codec bounds memory in a way that serde's formats do not. |

## 2. The seam

### What crosses it today
| | The core gives | The core takes |
| --- | --- | --- |
| Finality | `Commit { height, timestamp, parcels, resume, stood_still_at }`; whether a height opens reads; `is_stalled`, `is_chain_stalled`, `is_left_behind`; `collected()` and `load()`, from `resume` | `certified(Orderer)`; `last_to_order`, 64 heights; `Doubt`, `is_led`, `is_outdone`, `is_behind` |
| Parcels, mempool | `Slot`, `ParcelId`; `is_open`, `is_common`, `collected`, `round`, `height`; `acks`, `cited_acks`, `expected`; `top`, `proposed`; the horizon; `lost_until`; `reached_time` | Acknowledgements, through a closure; `has_room_to_order`; `reports_lost_time` |
| Peers | Accusations, convictions and claimed rounds | Links, budgets, `vouched`, `choose`, `nonsense`. **`peers` cannot simply go:** parcels and catching up use these too. |

| Elsewhere | Goes with the core | Stays |
| --- | --- | --- |
| Messages, 22 | 13: `Proposal`, `Relay`, `StopRelays`, `Fetch`, `Fetched`, `AskTwins`, `Endorsed`, `Words`, `Proofs`, `Challenge`, `Answer`, `AskTime`, `Time` | `Parcel`, `FetchParcels`, `FetchedParcel`, `Signature`, `AskCertificate`, `Certificate`, `Request`, `Reply`, `Progress` (which has a round) |
| Disk | `Accepted`, `Signed`, `Said`, `Charge`, `Forgotten`; four fields of `Recovered`; the last own vertex that begins each segment | `Parcel`, `Height`, `Awaited`. Entries are tagged with a round, and retention compares that with `collected`. |
| Effects | `Withheld::Vertex`, `Withheld::Words`, `Note` | The other eight. `Urgency::Enclosed` rides on the next vertex, so header signatures depend on a steady beat of broadcasts. |
| Header, genesis | `anchors_per_round`, `anchor_pool_percent`, `leader_set_size`, and 11 constants of `types/protocol.rs` | `resume` is opaque to all clients. But the parameters are in the chain id, so Python's `genesis.py` and Go's `genesis.go` change too. |
| Status, metrics | 15 fields of `Status`, with `graph`, `peers` and `evidence`; `anchors_*`, `vertices_fetched`, `twin_bytes`, `parked_bytes`, `strikes`, `peer_{accused,suspect,convicted,strikes}`. The lab reads six of the core's metrics. `deploy/alerts.yml` reads `strikes`, `proposals_total`, `peers_suspect` and `peers_convicted`. | `phase`, which the Go check and `/health` read. Keep `round`, and the heights. |
| Web page | `graph.js` (87 lines), the table of peers in `main.js`, `/v1/evidence`, and their schemas | The rest |
| Simulator | `world/eavesdrop.rs`, `witness.rs`, the promises `NoTwins` and `KeptParcels` in `judge.rs`, `footprint.rs`, the bounds in `bounds.rs`, and the leaders in `draw.rs` and `workload/regions.rs` | The world, disks, network, venues and the other promises: about nine tenths |
| Liars | `toolkit/` (1,678 lines), `scheme/` (1,049), `stage.rs`, and `validator::thresholds` | `Liar`, `Role`, `process.rs`, `api.rs`, `forgery.rs` |
| `check/` | **It decodes no vertex.** Only `wire/genesis.go`, `firstToLead` in `drive/episode.go` (a copy of the leaders' hash), `in_leader_set` in `drive/watch.go`, and liars' names | All else. It is the acceptance test for the new core. |
| Vectors, fuzzing | `vertices`, `acks`, `messages`, `transcript`, `data-folder`; the targets `fetch`, `message`, `resume`, `validator`, `record` | Everything with the chain id must be written again. |

**Two traps.** The mempool tells time in rounds: 16, 32, 64, 1,024, and three fractions of `collection_depth`. A core with another rhythm retunes all of those unseen.
And reads open only when a validator's own vertex is ordered. That is why the last linear design failed 11 seeds of 1,000 (`journal/a-rival-protocol.md`). Open them on a height above what a quorum reported after this start.
That page also turned a linear chain down because the brief asks for an order from a shared graph. The new design must answer that.

### What goes
| | Lines | Count |
| --- | ---: | --- |
| Product: `consensus`, `proposer`, `sync`, `bounded`, `ordering`, `peers`, `clock` | 7,924 | About 1,200 of them do jobs that remain: availability, rejoining, budgets and stamps. |
| Tests that die: `consensus`; the unit tests; `model/history` and `model/order`; and `anchors`, `answering`, `asking`, `backlogs`, `bounded`, `endorsing`, `fetching`, `long_stall`, `resending`, `shunning`, `stocks`, `suspicion` | 7,840 | 242 tests, and 25 graphs. Also about 35 scenarios of the simulator, 14 saved attacks, and 39 of 63 mutants. `.ci/quick` fails as soon as a mutant no longer applies. |
| Tests of promises, to be written again as scenarios: clocks and drafts; lost and old disks; the rest | 2,305; 1,657; 2,605 | 103; 74; 114 |
| Liars that die | 1,726, and parts of other files | **29 of 50:** `hoard`, `burden`, `clique`, `drag`, `split`, `unseat`, `slander`, two of `smuggle`, `leapfrog`, two of `brim`, `trickle`, three of `bare-quorum`, `whisper`, `decoy`, `stack`, `launder`, `babble`, `frame`, `spoil`, `seesaw`, `glut`, `outlast`, `estrange`, `cordon`, `wedge` |
| Liars to aim again | | 9 on messages, 10 on parcels, and `outrun` and `dribble`. The parcel liars use the old toolkit, so they break too. |

Scenario files name liars. Keep a name wherever its aim survives: hide, abstain, drag, split or unseat.

### The new core
One crate, which depends on `types` alone, and knows no batch, ledger or change of epoch.

```text
consensus/src/   lib.rs       the interface below, and the invariants           200
                 message.rs   what is signed; checked and unchecked types       400
                 chain.rs     anchors, votes and the commit rule                500
                 voter.rs     what may be signed, and what is synced first      400
                 pacemaker.rs one timer, and who leads                          350
                 payload.rs   which parcels a height takes (availability/)      400
                 repair.rs    what is missing; it picks no peers                250
                 rejoin.rs    the challenge at a start                          300
consensus/tests/ scripts with their transcripts, and one stateright model over the real voter.rs
```
```rust
impl Core {
    fn new(chain: &Chain, key: SecretKey, from: Option<&Resume>, logged: Vec<Bytes>) -> Self;
    fn handle(&mut self, input: Input, now: Now, out: &mut Vec<Output>);
    fn deadline(&self) -> Duration;
    fn status(&self) -> CoreStatus;
}
enum Input  { Linked(Id), Unlinked(Id), Message(Id, Bytes), Synced(Token), Stored(ParcelId), Certified(Resume), MayOrderUpTo(Height) }
enum Output { Send(To, Lane, Bytes), Log { round: Round, pinned: bool, bytes: Bytes }, Sync(Token), Misbehaved(Id, Fault),
              Available(ParcelId, ValidatorSet), Commit { height, timestamp, parcels, resume, opens_reads }, Behind(Height) }
struct Resume { collected: Round, load: Load, state: Bytes }   // only the core reads `state`
```
Allow about 3,000 lines, and do not expect fewer: the voter of Commonware's Simplex alone has 4,816. Ask for one sync in a step, since each costs three on the disk *(p)*.

**In this order**
1. With the headers unchanged, as `vectors/transcript.json` will show: move `Budget`, `Lane`, `Slot` and `ParcelId` to `types`; put the lane in `Effect::Send`; add `Resume`; make the core's log entries opaque. Stop when `check_layers.sh` passes its first three checks.
2. Keep the override and the standstills out of the interface, although they make 13 of today's calls. Let them die with the old core, and replace them as below.
3. Build the new core beside the old, chosen by a field of a test chain's genesis. Give the simulator one hook, "what does this message sign, and for which slot", in place of `eavesdrop.rs`.
4. Write the new liars with the core, on a toolkit of three verbs: sign anything, send to anyone, and delay.
5. Switch when the simulator's sweep and the Go check pass. Delete the old core in the same change, and do not port its tests.

### What else is accidental
| Today | Make it | Price |
| --- | --- | --- |
| **Time and drafts:** 900 lines, 103 tests, and 8 of the 33 open bugs | A vote only for an anchor whose stamp is near the voter's clock, or is its parent's if that is later. A co-signed batch also names **a last height**, and expires by whichever comes first. About 80 lines, all of them rules. | A quorum's clocks must be close for progress. A draft can still be late if wrong clocks and a stall come together, as it can today. |
| **The override:** four files of its own (285 lines), branches in nine, and 35 tests | An offline command. A quorum of operators and the council sign a hand-over at a named certified height, and a new epoch begins there. Signatures name their epoch, so nothing old can be a twin. | It needs epochs, and gives that quorum the power to cut history, in the open. Until then only `export-accounts` is left. |
| **Parcels named by round:** lapses, the lead, `free_slot`, and a clock that stops | Name one by **carrier and sequence number**, with a fixed window unordered. It never lapses, so `bug-slow-parcels-lapse` goes, and the mempool needs no rounds. | A wiped carrier must learn its number, and compaction must keep unordered parcels. |
| **Waste, debtors, rests, forcing and the rate limiter:** about 750 lines, and three open bugs | The venue signs **which carriers may carry a batch, and in what rank**. Any other copy is invalid, so every byte can be charged to a venue. Each height is then filled by deficit round robin over venues, which binds liars too. A carrier keeps a queue for each venue, one token bucket and one window. | A change to submitting in every client, and one more signature for a batch. A parcel must be of one venue. **Measure this in the simulator first.** |
| **Catching up:** 1,706 lines, 1,404 of tests, and four open bugs | Three named states: `Following`, `Heights`, `Checkpoint`. A header names the last checkpoint, and everyone keeps the last two, so there are no surveys, offers or sponsors. Heights travel in chunks that each verify alone, so nothing is reassembled. About 600 lines. | A field in the header, and no checkpoint may be skipped. |
| **Five fetchers** | One, generic over its key. It keeps one measured speed for each peer, asks the best and sometimes a random one, and doubles on a timeout. TigerBeetle's `repair_budget.zig` has that shape, for crashes only. | It must be attacked again. |

`certifier.rs`, `execution.rs`, `parcel.rs`, `store.rs` and `uplink.rs` are good as they are.

## 3. The council and epochs of `e34bab0`
**It is nearly complete, and its types and ledger rules are the clearest code that I read here.** It has decrees, ledger rules, an offline ceremony, verifiers in Rust, Python and Go, vectors, mutants and lab runs.
**I built it and ran the tests of `types`, `ledger`, `consensus` and `validator`: 519 passed, and none failed.** I did not run its simulator, its real processes, or its clients.

It is not finished in three ways, as its own journal says. No second version of the protocol exists, so an upgrade has only renamed a hash. The simulator has no liar with a retired key. And one seed's wait is not mended.

**Do not merge it.** It is 732 files, mixed with fences, late certificates and work on higher rates. A trial `git cherry-pick -n e34bab0` conflicts in **248 files and 890 places**. Take files with `git checkout e34bab0 -- PATH`.

| | Files |
| --- | --- |
| **Nearly as they are,** about 4,650 lines. A search for fences, generations, sessions, labels and former keys finds six lines in them. | `types/src/{charter,decree,epochs}.rs`, `state/council.rs`, `api/epochs.rs`; `ledger/src/rules/decree.rs`; `cli/src/council/*`, `venue/chain.rs`, `testnet/council.rs`; `api/src/epochs.rs`; `client/src/{following,freshness,epochs_file}.rs`; `store/src/hand_overs.rs`; Python's `charter`, `epochs` and `following`; Go's `wire/{charter,decree,epochs}`, `ledger/council`, `judge/epochs` and `drive/council`; `workload/src/decrees.rs`; `sim/src/council.rs`. Also `ledger/tests/council.rs`, its model, and `docs/council.md`. |
| **By hand:** small changes to files that have since moved on | `types`: `batch.rs` (11 conflicts), `members.rs`, `contribution.rs`. `ledger`: `block.rs`, `restore.rs`, `listing.rs`, `profiles.rs`. `client`: `remote.rs` (11), `sender.rs` (10), `client.rs`, `draft.rs`. Python's `client.py` (15) and `venue.py` (14). The roster in `transport`. Today's credentials, in `api/server`. |
| **Drop,** since numbered ids replaced them | `types/src/generation.rs`, the fences in `block.rs`, `client/src/venue/recovery/*`, `guard`, `label`, the journal's changes, `vectors/{fences,sessions}.json`, `test_{fences,sessions,lineages}.py`, and the last two sections of `epochs-for-venues.md`. Write `test_stolen_key.py` and parts of `test_retired_keys.py` and `vectors/epochs.rs` again. |
| **Drop,** with the overlap | `v/epochs/{mod,instance,early}.rs`, `v/memory.rs`, `v/parcels/succession.rs`, `consensus/{commit/closing,leaders/legacy}.rs`, and `EpochRound`, which is in 22 files. Keep the ideas of `links.rs`, `departure.rs` and `readiness.rs`. |

### What is wrong
1. **A suspended key still uses up nonces.** `admit` runs before `set_aside`, so the batch commits as `suspended`. I ran that: the first test in `council_probes.rs`.
   With numbered ids, a thief could then spend the venue's future ids for the whole day of notice, about 16 million in each batch through `spare`. It could also hold all 256 open cycles, and fill its runs.
   **Drop** a batch that has a suspended signer. Let `rekey` move the venue to a fresh range of numbers, and clear its open cycles, for what was taken before the suspension. `make_room_for_a_new_key` is not enough.
2. **One retired key and `f` liars can forge an ended epoch,** since a header has `f + 1` signatures. The cure that was built walks back 256 headers at a time: about 3,000 requests and 170 MB for each day between a receipt and its epoch's end.
   **Put the root of a Merkle tree of all earlier headers in each header,** as its journal suggests for hand-overs. One proof then replaces `lineage.rs`, `ancestry.rs`, `/v1/ancestors` and `trust_ended_epoch_ms`. Keep `freshness.rs`, but have validators sign that statement.
3. **The council can lock itself out.** The ledger accepts parameters that no validator can run, and refuses a 65th pending decree, even one that removes a venue's key. I ran that too. It is unlikely, and needless: keep one pending decree, which the next replaces.
4. **It cannot rescue a stalled chain,** so the override would stay beside it. See the table above.
5. A validator that a decree seated can never change its address, although today's tree has signed moves. A suspension cannot be signed in advance, since any decree spoils all others.
6. `node/threads/seeker.rs` is a second HTTP client, which accepts any certificate. Use `client`. And `/v1/epochs` and `/v1/council` show the members, the assets and who is suspended to strangers, which the work on privacy must decide.

### How much simpler it can be
The overlap was built to keep the p99 near a change under 1.5 times the usual. Stopping and restarting was modelled at 1.52 to 1.55, and the overlap measured 1.02 to 1.06 with all well and 1.38 at full load with 49 down *(p)*.
So about 1,300 of the hardest lines save a few hundred ms, once, at an event that has a day's notice.

With one chain of anchors:
1. "Ready" is a transaction that a validator signs. **The ledger** ends the epoch at the height at which a quorum is ready for the one pending decree.
2. Execution stops there. Anything that the old core commits later is ignored, and its batches are still in their queues. So a batch must leave the queue when it is certified, and not when it is unpacked, as now.
3. Each validator syncs that height and signs its header. A quorum of signatures is the hand-over.
4. Whoever holds the hand-over drops the old core, and starts a new one whose first parent is that header. A joiner, a sleeper and a restarted member all do just this.

That leaves one core at a time, one last height, and one number that says what was signed: the epoch and the round. There is no closing height, no draining, and no schedule to carry over. Early messages can be dropped and sent again. I estimate **450 lines in place of 1,300**, and the core knows only its epoch's number.
Most of that gain comes from not overlapping. What the linear chain adds is that it has no undecided slots or reputations to hand on, and that a new core orders within one commit. Commonware's Simplex also ends epochs outside its core, at a boundary block.

**Break the header once,** for the epoch, the decree, the root of earlier headers, the last checkpoint, and privacy. Privacy needs it too: `order` is a flat hash of all batches, so a venue cannot verify its own part of a height alone. And a proof of one account shows its 15 neighbours' balances.

## 4. The documents
TigerBeetle's are as long, 59,000 words. But they are 69 pages with a median of 546 words, behind a README of 226. Ours are 22 pages with a median of 2,118, behind a README of 3,400.
Our pages and the changelog have **206 links into the journal, 161 of them to bugs, and 111 commit hashes**. One cause is mechanical: `scripts/check_bugs.py` demands a line in the README for each open bug. Have it write `docs/known-issues.md`.

| Page | Words | From |
| --- | ---: | --- |
| `README.md`: what it is, three commands, one table of figures, five limits, the contents | 900 | 3,400 |
| `venues/settling.md`, `trading.md`, `books.md` | 1,100, 900, 1,000 | `venues`, `trading`, `back-office`, `books`: 5,584 |
| `operators/starting.md`, `running.md`, `recovering.md`, `council.md` | 1,000, 1,200, 1,000, 1,200 | `operations`: 8,534. The 34 timers go to comments in `deploy/config.toml`. |
| `promises.md`; `known-issues.md`, generated, with one row each: who, when, and what to do | 800, 700 | 2,347, and 1,561 of the README |
| `design/protocol.md`, as rules of the form "on X, do Y", and then why they are safe and live | 2,500 | 9,846 |
| `design/architecture.md`, `storage-and-links.md`, `epochs.md`, `privacy.md`, `glossary.md` | 1,200, 1,200, 700, 800, 700 | 8,381. The glossary has about 100 entries, and needs 40. |
| `performance.md`: the present figures, their hardware and their command | 600 | 1,810 |
| `testing.md`: which tool answers which question. Options go to `--help`. | 1,500 | `lab`, `simulator`, `model-check`, `fuzzing`, `checks`: 14,512 |
| **The manual** | **19,000** | |
| `reference/ledger.md`, `api.md`, `formats.md` | 1,800, 900, 3,800 | 9,635, with `state-tree` and `journal-format` |
| Beside them: `SECURITY`, `CONTRIBUTING`, `CHANGELOG` | 700, 600, 400 | 6,123 |

**Diaries.** `checks.md` (82 hashes) and `check/FROZEN.md` (297) are records of runs, and belong in the journal. `performance.md` opens by saying that all its figures are of older code. The README explains its one figure by four commits.
`CHANGELOG.md` spends 2,112 words on fixes to versions that were never released. `protocol.md` links to 35 bugs in place of explaining, and has one paragraph for each patch to the clocks.

**Repeats.** Old backups come up in 11 pages, stuck clocks in 8, the bound on memory in 8, and the override in 7. "What counts among the f" is a section of both `promises.md` and `operations.md`.
The known issues are in the README, in `promises.md` twice, and in `checks.md`. And "journal" means both the design diary and a venue's file.

### Ten sentences
| Where | It says | It means |
| --- | --- | --- |
| README | "Damage can also bring back a given-up height that a disk still holds, and so stop that validator." | After an emergency restart discards blocks, old copies can stay on a disk. If the block that replaced one is damaged, the validator reads the old copy and halts. |
| README | "`f` liars can also settle one late after a quorum's clocks were fast and were put right in a stall." | If most validators' clocks run fast, and are corrected while the chain is halted, Byzantine validators may settle a co-signed trade after its deadline. |
| README | "While few honest peers offer any one checkpoint, they can keep it on theirs for minutes, or by arithmetic hours." | If honest peers hold different snapshots, Byzantine peers can keep a recovering validator downloading theirs slowly: for minutes in tests, and in theory for hours. |
| README | "Liars that hold a backlog of a venue's batches can use up its rate limit." | A Byzantine validator can broadcast a venue's batches and never let them be ordered. They count against the venue's rate limit, which slows its other batches. |
| `glossary` | "…the furthest that any time since its date, which a height had or `f + 1` validators stamped, has been carried on by a validator's monotonic clock." | A validator's estimate of the true time: take each chain time that it has seen since the trade was drafted, add what has elapsed since, and keep the largest. |
| `protocol` | "Beyond four times the usual, they must also have run out after the anchors of as many." | The round timeout grows beyond four times its default only if it has really expired under more than `f` different leaders. |
| `operations` | "Without such a leap it does not even know to doubt." | If a paused machine's clock does not jump when it resumes, the validator cannot tell that it was paused. |
| `operations` | "It passes on a fork too." | `/health` can return 200 even if this validator is on a fork. |
| `api` | "Four from an address at which a venue has lately shown its credential are closed last, while such connections have at most half of the places." | When slots for new connections run out, the server closes strangers' first. It protects four connections for each address that a venue has recently used, up to half of all slots. |
| `promises` | "until it has synced a height that collects its first new vertex" | Until the chain is 32 rounds past its first proposal after recovery, and it has written that block to disk. |

The habits are the same each time: a pronoun with no clear subject, an everyday word used as a private term, and a link in place of the fact.

### The journal
It has 217,000 words: 229 pages of bugs, and 131 others, of which about 75 are decisions and 25 are "attacking…" notes. All are in one folder, so the decisions are lost among the bugs.
Its index is good, but only the index says that a page is superseded. And the new core will supersede about half of the decisions.

```text
journal/README.md      at most 500 words: a dozen decisions in force, one line each with its number
        decisions/     NNN-plain-title.md, in order of time; a generated index by area and state
        bugs/AREA/     ordering, time, disks, catching-up, mempool, api, clients, tools; open ones first in the index
        reviews/       attacking-*, checking-*, the runs of the check, docs/checks.md, check/FROZEN.md
        measurements/  runs, sweeps and figures/
        set-aside/     terms.patch, and the 17 pages that are only in e34bab0
```
- Give each decision the head that bugs already have: **State** (in force, or superseded by NNN), **Decision** in one sentence, and **Cost**. Generate the index from those. Nothing else in a page changes.
- Move the pages with one script: `git mv`, and then rewrite the 1,408 links inside, the 206 from outside and 23 mentions in code. Have it check that each page's words are the same before and after. `check_docs.py --links-only` checks the rest.
- When the old core goes, tag its last commit, and write one page on why it went. Mark its open bugs "gone with the code", and not "mended".
- Do not lose `a-million-a-second.md` in `e34bab0`. With BBR on the venue's sockets, p99 at 400,000 tx/s fell from 2,405 to 1,178 ms *(p, one run each, 16 validators)*. **Today's clients do not ask for BBR.**
- Rebase, or say what a merge brings: 222 commits are called "Merge the latest fixes".

## 5. Style
See the style in `CONTRIBUTING.md`. It was counted from the anchors' own files: Commonware `58dea3b6eb`, Sui `7b32b9e1336`, etcd's raft `b34225c`, quinn `72f03d462` and TigerBeetle `aea893f02`.

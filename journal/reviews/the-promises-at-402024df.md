# Every promise of 402024df: 44 held, 83 broken, 97 not tried

**The records.** An independent test of the core made 8, of 150 to 200 s, at 4 to 7 validators. An earlier test's checker, unchanged, passed all.

- 21,428 venue calls, 49,944 reads, 22,717 heights, 9.0 million transactions and 2.0 million netted trades.
- 168 faults. New: 43 torn writes, 19 changes of a liar's false time, 13 lost interfaces or routes, 9 spells of jumbled packets, 6 suspends and 6 failing disks. Also kills, pauses, cuts, stalls, wipes, old images and twins.
- A liar tells false times through a clock that steps at every reading. `directed.py falsetimes` shows that its stamps are false.
- Three runs were test chains with `tidewater-lab`'s liars. In one the harness lost their configs, so for its last part they were only absent.

**The known bugs.** It ran the scripts of 75 known bugs unchanged, without controls, and 74 showed their bug. archive-mends-too-late passed twice.
Each is listed under the promises that its page names. Of the known bugs with no script it showed images-fork and slow-parcels. far-validator did not show at 1.8 s. The rest were not tried.

New finds are in bold. The scripts that it names are not in the repository.

| Id | Promise | Verdict | Evidence |
|-|-|-|-|
| B1 | Any two validators' committed logs are prefixes of one another, with the same state root at each height, while up to 49 of 150 crash or lie. (P7) | broken | **unset-clock-hides-a-backup**, images-fork (`directed.py images`). It held in the records. |
| B2 | Committed state equals a single-threaded reference run of the committed order. (P8) | held | Outcomes and balances equal a serial replay, with 1, 2, 4 and 8 threads. State roots were not recomputed. |
| B3 | Once a client holds a receipt, the transaction keeps that position for ever, even if every validator crashes and restarts. No exception is made. (P9) | broken | **unset-clock-hides-a-backup**, images-fork (`directed.py images`), give-up-signed-unwarned, give-up-loses-receipts, stale-give-up-plan-undoes-receipts. It held in the records. |
| B4 | Each nonce commits at most once. No exception is made. (P10) | broken | **unset-clock-hides-a-backup**, images-fork (`directed.py images`), free-from-repays, drafter-frees-ids. It held in the records. |
| B5 | While more than 49 are down or cut off, new transactions are delayed and never wrongly committed. (P11) | held | 233 calls that were first sent in a stall got no receipt during it. |
| B6 | Reads name their committed height, and never go backwards on one validator. (P12) | broken | read-back-after-hand-over. It held in the records. |
| B7 | 150 validators sustain 40,000 tx/s for 60 venues and 20 million accounts, also while 49 crash or lie. (P1) | not tried |  |
| B8 | Every validator proposes a vertex every round, citing a quorum. A deterministic rule over the graph picks anchors whose causal history commits. | not tried |  |
| B9 | The agreed prefix runs in parallel on CPU threads, optimistically, with multi-version memory, validated reads and re-runs. | not tried |  |
| B10 | 150 operators can be simulated with many nodes a machine and injected wide-area delay. | not tried |  |
| B11 | The graph's message and storage costs stay bearable at 150. A validator back after ten minutes catches up while the chain moves. (P5) | broken | flood-holds-return. It held in the records. |
| B12 | Retries are bounded, with no abort storm, when 30% of transactions touch one account. (P4) | not tried |  |
| B13 | With up to 49 silent or equivocating, anchors' proposers included, latency does not spiral and the graph never forks. (P3, KI) | held | No fork under liars. Latency was not judged, and the known long stalls were not played. |
| O1 | [S] All honest validators serve the same header and state root at each height. Headers form one chain from the chain id. | broken | stale-index-serves-wrong-height. It held in the records. |
| O2 | [S] Every outcome is what one thread computes from the log, whatever the number of threads or their timing. Retries are bounded: too many conflicts finish a window serially. | held | Outcomes and balances equal a serial replay, with 1, 2, 4 and 8 threads. State roots were not recomputed. |
| O3 | [S] A nonce commits at most once, however often and wherever it is sent. Ids freed by `--free-from` are excepted. | broken | free-from-repays. It held in the records. |
| O4 | [S] A batch sent while over `f` are unreachable waits, and does not commit meanwhile. Nothing is lost in a stall. | held | 233 calls that were first sent in a stall got no receipt during it. |
| O5 | [S] Positions count from 0 over the whole chain, with no gaps. (P19) | held | One certified chain, with no gap, and every signature verified. |
| O6 | Against safety count only liars, stolen or doubly run keys, and an old image that no better-informed peer answers at its start (then for 32 rounds after it equivocates). Down, paused or cut-off validators, and lost, damaged or copied folders, never do, however many. | broken | **unset-clock-hides-a-backup**. It held in the records. |
| O7 | An honest validator never signs two vertices for a round, even after a crash or a full or lost disk, and is never convicted. `/v1/evidence` names only liars or rolled-back validators, with a proof that verifies. (P22) | held | 42 lists of evidence named only liars, twins or images. The proofs were not verified. |
| O8 | An equivocator is convicted for 1,024 to 2,048 rounds, and is not waited for. A primary's twins cost about three rounds. | not tried |  |
| O9 | A primary that is skipped, or that a majority complains of, is replaced and gets a strike. A crashed one is waited for at most once. A failed leader set cannot stop the chain. (P59) | not tried |  |
| O10 | At most one parcel is ordered for each carrier and round. A leader cannot pick parcels. A height takes up to 16 MiB of weight, round robin over carriers. | not tried |  |
| O11 | An ordered parcel stays available through `f` liars plus one failed disk. | not tried |  |
| O12 | Liars can leave at most 612 kB of history with one honest validator alone (at 150). A vertex usually fits one packet. | not tried |  |
| O13 | A validator whose result differs from a certified header stops with `diverged`, exit status 3. The systemd unit does not restart it. (P57) | broken | restore-without-epochs-diverges |
| O14 | A validator shown a certified header signs nothing that contradicts it. If it holds another, it halts as `forked` and shows both to its peers. A restart changes nothing. | held | All four halted as `forked`, and one again after a restart. |
| O15 | Even with more than `f` old images, a receipt shown to each before it signs is never contradicted. Shown later it halts the fork, unless its height was pruned or the images went through a hand-over. (KI) | not tried |  |
| O16 | No setting of a timer can fork the chain. `lift_history_bound` risks time and memory, never a wrong answer. (P60) | held | Two runs with odd timers at each validator. `lift_history_bound` was not tried. |
| S1 | [S] A receipt is final even if every validator loses power at once, if disks keep what they synced. Only a hand-over with `--give-up` is excepted. | broken | give-up-loses-receipts, stale-give-up-plan-undoes-receipts. It held in the records. |
| S2 | A vertex, its history and the parcels it acknowledges are synced before it is sent. A torn tail is cut at start, and loses nothing that was sent. | held | Every receipt kept its place, through power cuts and torn writes of all. |
| S3 | SIGTERM exits with 0. SIGKILL and power loss are safe. After a failure the last log line is `error[code]: …`, and the status is 1. (P36) | held | No abort in 667 stops under TLS load, or in stops beside a failing disk. 54 ended by the signal itself, all in the first 30 ms. |
| S4 | [L] A validator catches up by itself after a kill, pause or cut, and from an old, damaged or empty disk, verifying every chunk. An archive also needs a peer with the missing heights. (P34, KI) | broken | stale-index-serves-wrong-height, scattered-damage-halts, archive-from-height-never-returns, slow-disk-never-serves-reads, quick-rounds-keep-a-far-validator-out, flood-holds-return. It held in the records. |
| S5 | On an empty folder a validator starts as `forgotten`, and signs only in rounds it cannot have signed. It counts against progress until it has synced a height 32 rounds past its first new proposal, a few seconds after `/health` passes. | broken | default-archives-halt-the-chain. It held in the records. |
| S6 | A copied or file-restored data folder, or one moved to another file system, is noticed and treated as a lost disk. A whole-disk image is noticed only through peers or venues. | broken | **unset-clock-hides-a-backup**, stale-index-serves-wrong-height |
| S7 | [L] A damaged height is found by checksums, never served, and fetched again if a peer has it. A scrubber rereads old segments at 256 KiB/s (archives 4 MiB/s). (P35) | broken | stale-index-serves-wrong-height, lost-segment-never-fetched, scattered-damage-halts |
| S8 | A damaged checkpoint falls back to the older one or the genesis. Lost `index-N` and `page-roots` are rebuilt. `*.unfinished` files go at the next start. | held | One trial, with a damaged checkpoint and lost indexes. |
| S9 | Deleting `watermark`, `witness` or a newest 4 KiB `log-` file that an error names is safe, though the validator may start as `forgotten`. | held | `watermark` only. |
| S10 | A full or failing disk stops the validator safely with `disk_full` or `disk_failed`. It starts again with more room or a lower `retention_mb`. (P37) | held | EIO and ENOSPC from syncs, with a SIGTERM: status 0 or 1, and a good start. |
| S11 | A folder opens for one process and its own chain, key and version only (`data_folder_locked`, `_wrong_chain`, `_wrong_validator`, `_wrong_version`). A real chain refuses a file system without creation times. (P58) | held | `_locked` and `_wrong_validator` only. |
| S12 | The folder stays within `retention_mb`, except that two checkpoints and all heights after the newest ripe one stay: twice the state and at worst about 6.5 GB. Growth in a stall is bounded. | broken | **only-one-checkpoint-kept** |
| S13 | An archive prunes no height, and fails `/health` until it has all from `archive_from_height`. | broken | damaged-archive-passes-health, archive-from-height-never-returns. It held in the records. |
| S14 | Every certified height up to a ripe checkpoint (64 more heights certified) has been logged by an honest validator. | not tried |  |
| S15 | If more than `f` lose their disks at once, the chain waits for its operators, and does not fork. (P60) | broken | **unset-clock-hides-a-backup** |
| R1 | [S] Receipts, proofs, headers and log records verify offline against the genesis, on `f + 1` signatures. Only status, metrics, unproved reads and non-final answers are one validator's word. (P14) | held | One certified chain, with no gap, and every signature verified. |
| R2 | [S] Each read names a certified height, and is true there. One validator's heights never fall, across a restart or lost disk: it says `not_ready` until it has rejoined, and serves receipts, old headers and the log meanwhile. (P12, P13) | broken | read-back-after-hand-over. It held in the records. |
| R3 | A validator that lacks a height says `not_held`, never that a used nonce is unused. | held | 45,237 reads: none fell, and each was true. |
| R4 | [S] A batch proved `expired` or `superseded` never commits. (P17) | held | Nothing was paid twice, and repeats gave the log's receipts. |
| R5 | Resending a batch to any validator is always safe, and gives the same result. (P18) | broken | **give-up-renumbers-accounts**. It held in the records. |
| R6 | If any batch of a request is malformed or badly signed, none is accepted. Otherwise each gets exactly one reply within `wait_ms`. Non-final replies are true. (P39, P40) | not tried |  |
| R7 | `min_height=H` waits up to 3 s and never gives a lower height. A validator still behind says `not_held`, with `"behind": true` for a nonce lookup. | held | One trial of each of two requests. |
| R8 | Commands and libraries take as the present only a height stamped after the call and no lower than `f + 1` validators' latest. It follows every receipt anyone held before the call, unless the caller's clock is slow. It takes about one commit. (P29) | broken | fast-chain-stale-present. It held in the records. |
| R9 | A library's reads never go back, whichever validator answers. `at_least` skips the wait. (P28) | not tried |  |
| R10 | On a stalled chain `statement`, `audit`, `export-accounts` and the libraries fail with `not_current`, and work if given a height. `account` and `nonce` answer after 20 s with `"current": false`. `index` and `history export` wait. | broken | stall-refuses-every-read, restart-is-called-pruned, fast-chain-stale-present, statement-fails-in-a-stall |
| R11 | `tidewater verify` passes only what it verified, shows what that proves, and refuses unknown or repeated keys. It reads JSON or binary from `submit`, `nonce`, Python or the API. `--draft` ties it to a draft. (P50) | broken | verify-passes-edited-hand-overs, members-files-redraw-the-terminal |
| R12 | A payee can fetch and verify a payment's receipt without the payer. | not tried |  |
| R13 | `accounts` and `/v1/pages` prove up to 64 pages of 1,024 accounts at one height. An account's absence is provable. | not tried |  |
| R14 | `/v1/witness` answers `held`, `awaited`, `not_compared`, 503 `forked`, or 422 for a false, foreign or later-epoch certificate. A validator shown hand-overs that end its epoch stops. | held | `held` and 422 only. |
| R15 | A refusal is always JSON `{code, message}`, with the listed status and a stable code. Bad input stops nothing. | broken | stranger-floods-the-log. It held in the records. |
| R16 | Every listed route is served over HTTP/1.1 and HTTP/2, in JSON or binary. `/openapi.json` describes each parameter and field. | not tried |  |
| R17 | `/health` is 503 with a reason while the validator is starting, serves no reads, is behind or halted, has certified nothing for 5 s, or has held batches 10 s with none ordered. A wrong clock only warns. (P49) | held | 503 in a stall. With a hung disk it passed for over 10 s. |
| R18 | A receipt or read says `anchored: false` if no quorum confirmed the client's epoch in the last 10 s, or it lacks a path to its epoch's base. Clients go on, so marked, after 5 s without a quorum. | not tried |  |
| R19 | Checkpoint pieces are canonical and verifiable, so validators can be mixed. | not tried |  |
| T1 | [L] The chain keeps committing, and resumes by itself after a partition or a restart of everyone. No wait is stated. (P30, P31, KI) | broken | **slow-disk-backlog-stalls**, scattered-damage-halts, default-archives-halt-the-chain. It held in the records. |
| T2 | [L] A venue that keeps trying validators gets a final answer for each batch. (P33, KI) | broken | **waiting-cycle-keeps-given-up-receipts**, slow-parcels (`directed.py thin`), restart-is-called-pruned, distant-venue-never-connects, many-cycles-jam. It held in the records. |
| T3 | [L] An honest carrier's parcel is ordered. One unordered after 32 rounds is packed again. Gone from the promises page: see W1. (P32, KI) | broken | slow-parcels (`directed.py thin`) |
| T4 | Failover needs no settings: each batch goes to a near validator and four standbys, and a standby takes over after about 130 ms if the first is down or censors. A standby carries only what it has not seen carried within its hold. | not tried |  |
| T5 | A full queue says `retry_later` at once. Queues are fair by venue, and each venue is assured 1/128 even of a full one. (P41, P43) | not tried |  |
| T6 | Whatever the clocks say, a batch with no deadline is not kept out, and a wrong clock cannot fork or stop the chain. (P20) | broken | unset-clock-locks-a-venue-out. It held in the records. |
| T7 | Once the clocks are right again, so is the chain's time, within a few heights and with no restart. | held | In the records. |
| T8 | [C] The time is right and is never set back. 150 bear 49 liars and 25 wrong clocks, seven bear two and one, four bear one of either. Up to `f` in all are borne on any network. (P21) | broken | **paused-minority-pays-late**, minority-clocks-leap-after-a-pause. It held in the records. |
| T9 | [C] A batch commits only if an honest validator held it within 2 s of its deadline, and only by a round begun by that deadline. | broken | **paused-minority-pays-late**. It held in the records. |
| T10 | The pair `(setbacks, timestamp)` never falls. A setback or a hand-over expires every open deadline. A stall or late anchor causes no setback. | broken | **paused-minority-pays-late**. It held in the records. |
| T11 | Batches with deadlines run first in their height, so a late withdrawal cannot overtake one, unless the height is full. | held | In the runs with no liar. |
| T12 | Measured, at full size with a machine each: p50/p99 of 0.68/0.78 s with no faults, 0.96/1.17 with 49 killed, 1.07/1.59 with regions dark, 1.03/1.78 with mixed liars, 2.18/3.83 under `spoil`. Every cycle was answered. The p99 targets (0.65, 0.9, 1.2, 1.5, 1.5) are all missed. | not tried |  |
| T13 | Measured, with all 150 on 32 cores: p99 of 0.92 to 1.02 s (`standard`) and 4.0 to 5.0 s (`liars`), and about 504 MB a validator. | not tried |  |
| T14 | Measured speed-ups on 8 threads: `standard` 2.8 to 3.4, `short-maker` 1.5 to 1.9, `capped` 3.0, `onward` 3.0 to 3.4, all equal to the serial result. | not tried |  |
| T15 | Stalls by lying leaders end by themselves: 20 to 85 s if liars already lead, about seven minutes at 150 if the next leaders can be corrupted. | not tried |  |
| T16 | A slow uplink (0.5 Mbit/s for the largest batch) delays a cycle but does not stop it. `--timeout` restarts with each receipt. Cycles up to 64 KiB overtake larger ones. | broken | events-stuck-at-a-large-height |
| T17 | Links work on any path that carries UDP payloads of 390 bytes, with no ICMP, and from behind a NAT that gives TCP and UDP one address. A link delivers each message once, and is redialled after 4 s of silence. | held | In part: corrupt, reordered and repeated packets, an MTU of 576, and lost interfaces and routes. No NAT. |
| L1 | A batch commits whole or not at all, in consecutive positions, and only if every signer signed it for this chain. Its transactions use their nonces whatever their outcomes. (P15) | held | By the serial replay, with one asset, and no meters or pledges. |
| L2 | A batch never commits past its deadline by the chain's time, or before its `after` nonce is used. (P16) | held | By the serial replay, with one asset, and no meters or pledges. |
| L3 | A batch has 1 to 1,024 transactions, at most 256 KiB, nonces within 64 bits, and 1 to 15 rising cosigners only with a deadline. Anything else is refused before ordering. | not tried |  |
| L4 | A batch is dropped for the first of `expired`, `nonce_used`, `suspended`, `after_unused`, `other_cycle`, `too_many_runs` (4,096 runs, 256 open numbers), in the table's order. A dropped batch changes nothing, and may be sent again. | held | By the serial replay, with one asset, and no meters or pledges. |
| L5 | Id `n` < 2^44 owns 2^20 nonces. An open id keeps other cycles out. A co-signed batch uses each cosigner's whole id, so a cosigner can cancel by using one nonce first. | held | By the serial replay, with one asset, and no meters or pledges. |
| L6 | No balance is negative. An asset's balances sum to its `outstanding`, below 2^63, which only its issuer changes. | held | By the serial replay, with one asset, and no meters or pledges. |
| L7 | A failed transaction changes no account. Its outcome is the first failure in the listed order, naming the first failing account. Sums are exact beyond 64 bits. | held | By the serial replay, with one asset, and no meters or pledges. |
| L8 | Nothing is debited unless a signer is the account's controller (pledgee, else administrator, else keeper) or, with no pledge in force, holds a mandate. Anyone may credit. Checks run as `not_authorised`, `suspended`, `restricted`. | held | By the serial replay, with one asset, and no meters or pledges. |
| L9 | A `settle` applies all of its 2 to 16,384 non-zero postings on distinct accounts, or none. Each asset must sum to zero. | held | By the serial replay, with one asset, and no meters or pledges. |
| L10 | A short account draws only its shortfall from its funder, if its keeper may debit the funder, within balance and room, and no pledge, restriction or suspension is in the way. A draw causes no further draw. Otherwise `insufficient_funds` lists every short account and shortfall. | held | By the serial replay, with one asset, and no meters or pledges. |
| L11 | A venue's net debits under a capped mandate or credit line never pass the meter's room. A debit counts in full even if funded. Credits restore room, except in a co-signed batch. No meter moves for the controller. (P23) | not tried |  |
| L12 | A `net` (alone in its batch; up to 8,192 trades and 32,768 postings) never fails, and gives each trade an outcome. Members fund only net positions. The lowest short account loses its last debiting trade first. Removed trades then run once as `settle`s. | held | By the serial replay, with one asset, and no meters or pledges. |
| L13 | In a net only the net shortfall is drawn. With an overdrawn shared funder the largest need loses a trade first. A failed trade moves nothing, and is not queued. | broken | net-draws-beyond-the-shortfall. It held in the records. |
| L14 | Consecutive nets in one height, with the same signers and chained by `after`, are netted as one. Otherwise slices are netted apart. (KI) | broken | net-in-slices. It held in the records. |
| L15 | `sweep` moves all above `keep` within one asset, never draws on a funder, and checks rights even if nothing moves. | held | By the serial replay, with one asset, and no meters or pledges. |
| L16 | Only the issuer, as the batch's own venue, can `issue` or `redeem`. A `redeem` needs a right to debit, so an issuer cannot take a venue's money. Neither draws on a funder. | broken | successor-undoes-the-council |
| L17 | `open` gives the next account number, empty, up to `open_quota` (100,000 by default). Meters count, and genesis accounts do not. | not tried |  |
| L18 | Only the keeper, as sender, can `mandate`, `funder`, `cap` or `room`, and only the controller can `restrict`. A cosignature authorises none of these. A keeper never changes. | held | By the serial replay, with one asset, and no meters or pledges. |
| L19 | A meter starts with no room, grants no right, is not money, is never removed, and is `unknown_account` to all but `room`. A repeated `cap` changes nothing. `add` stops at zero. | not tried |  |
| L20 | `debits` blocks all debits, the keeper's too. `all` also blocks credits. | held | By the serial replay, with one asset, and no meters or pledges. |
| L21 | While a pledge is in force (height's `ms` ≤ `until`) only the pledgee can debit or release the account. The keeper cannot undo it. Afterwards it counts as `none`. | broken | review-hides-pledged-collateral |
| L22 | A `ref` is 1 to 64 printable ASCII characters, signed and logged. An unknown JSON key makes the batch malformed. `noop` never fails. | not tried |  |
| L23 | A decree passes only alone in its batch, with the next serial, this chain and latest hand-over, before its deadline, with the threshold of present councillors, and with valid orders. It acts from the next height. | not tried |  |
| L24 | Once a venue is suspended nothing that it signs commits, and nobody debits its accounts, even by mandate or draw. Credits arrive, and its key still reads. (KI) | not tried |  |
| L25 | An administrator controls a suspended venue's accounts. Pledges stay unless `void_pledges`. `resume` ends both, revives voided pledges, and lets refused ids be repeated. | broken | successor-undoes-the-council |
| L26 | `list` adds a uniquely named asset with its supply in a new account, outside the quota. `asset` sets kind and issuer. | not tried |  |
| L27 | No decree may leave no venue with a working key. A council has 1 to 32 members and a majority threshold. On a real chain, a decree's orders that change the charter stay pending for ever. | not tried |  |
| L28 | A decree expires after a week or `--valid-for`. Any other that passes first voids it, even one with no orders. | not tried |  |
| C1 | [S] A cycle is paid at most once for its id, whatever happens to the journal, clock or machines, and however many instances send at once. Ids freed by the council are excepted. (P24, P25) | broken | free-from-repays, drafter-frees-ids. It held in the records. |
| C2 | Interrupt `submit`, repeat it, or delete the journal and repeat it: the same receipts and outcomes come back, unless they are pruned. `run` says `new`, `resumed` or `repeated`. | held | Nothing was paid twice, and repeats gave the log's receipts. |
| C3 | A file has up to 2^20 lines, in UTF-8 or UTF-16 with a BOM. The same transactions and references in the same order are the same cycle, in any client, ordered or not. | not tried |  |
| C4 | A cycle runs in the file's order unless `--unordered`. | held | Nothing was paid twice, and repeats gave the log's receipts. |
| C5 | `submit` exits 0 only if every batch committed. `failures` lists each failed line's `line`, `ref`, `nonce` and `outcome`. | broken | **waiting-cycle-keeps-given-up-receipts**, wrong-line-pays-twice |
| C6 | `id_reused`, `superseded`, `too_late` and `used_before` end the id. After `used_before` any missing part has been sent. After any other error the id may be repeated. | held | Nothing was paid twice, and repeats gave the log's receipts. |
| C7 | `bad_id` and `malformed_transaction` mean nothing was sent. An empty file is `empty_cycle`, while the libraries send a `noop`. Another unfinished cycle under the id is `id_in_use`. | not tried |  |
| C8 | A sent cycle stays payable until withdrawn. `withdraw` lists what was paid, and exits 0 only if nothing was. Then nothing ever will be. It needs nothing from the journal. | held | Withdrawals, `paid` and each signer's verdict matched the log. |
| C9 | `withdraw --through` ends up to 2^32 ids for good. A venue may have 4,095 gaps and 256 partly paid cycles before `too_many_runs`. | not tried |  |
| C10 | A batch that misses `--valid-for` ends as `expired`, and a repeat signs it again. An id begun without a deadline cannot get one. | broken | too-late-before-the-cut-off |
| C11 | With `--not-after` nothing commits later by the chain's clock. A late cycle is withdrawn, as `too_late`, perhaps partly paid. The journal keeps the cut-off for repeats. Anything once signed without it stays payable. (KI) | broken | late-slow-clocks, too-late-before-the-cut-off. It held in the records. |
| C12 | `paid` shows what any machine has paid under an id, and signs and ends nothing. | broken | standby-recipe-pays-twice, paid-cycle-called-withdrawn. It held in the records. |
| C13 | Batches are synced to the journal before they are sent. Nothing is resent unasked, and interrupted ids are listed as `unfinished`. | not tried |  |
| C14 | A busy, foreign, unknown-version, unwritable, or corrupt or empty journal gives `journal_busy`, `foreign_journal`, `journal_version`, `bad_journal` or `damaged_journal`. Its receipts are verified when read. (P51) | not tried |  |
| C15 | Clients believe nothing that `f + 1` validators have not signed. A hostile validator, proxy or counterparty cannot make a venue accept a false answer or pay twice. | broken | review-hides-pledged-collateral |
| C16 | Clients honour `HTTPS_PROXY` and `ALL_PROXY` by `CONNECT`, with a login. Loopback and `NO_PROXY` bypass it. | not tried |  |
| C17 | With `--directory`, an amount beside a name is a quoted decimal in whole units, and beside a number is in the smallest unit. Nothing is rounded. | broken | sweep-keep-times-100 |
| C18 | [S] A co-signed trade uses up every signer's id, so nobody pays twice, and no signer can alter it. Of all that you sign under an id, at most one commits. (P26) | held | Withdrawals, `paid` and each signer's verdict matched the log. |
| C19 | `cosign review` works offline with no key. It shows each account's proved asset and venue, the most that you can pay, your id, and how long the option lasts. No signer can make that look shorter. For a net it shows the trades and no position. (P27) | broken | review-hides-pledged-collateral |
| C20 | `cosign sign` signs only the agreed digest, for your id. Unless overridden it refuses as `bad_draft` a life over 20 s, a deadline 2 s beyond that by its own clock, an `after`, and a second draft. It always refuses wrong `setbacks` and a draft from before a migration. | not tried |  |
| C21 | A draft lives 10 s by default. Its deadline or any signer's withdrawal ends it. If it commits first, `withdraw` fails and shows the receipt. `--out` replaces no file but a draft. (KI) | not tried |  |
| C22 | `cosign settle` gives every signer the same receipt. `superseded` means nothing moved or will. `expired` means that the trade is still open. With a lost journal any draft of the trade will do. | held | Withdrawals, `paid` and each signer's verdict matched the log. |
| C23 | `tidewater mandate` and `grant_capped` give exactly the room asked, once for the two ids, and never leave an uncapped mandate. | broken | **give-up-uncaps-a-mandate** |
| C24 | The gateway verifies all that it returns. Every request is safe to repeat, and hanging up cancels nothing. It may be killed at any moment, and resends nothing at start. | broken | paid-trade-is-404, paid-cycle-called-withdrawn, hanging-up-cancels, events-stuck-at-a-large-height |
| C25 | Gateway: 200 means every batch committed. 400 and 413 (also for an unknown parameter) mean nothing was signed. 404, 409, 410 and 504 are as listed. Every other status than 200 has `{"error": {code, message}}`. | broken | restart-is-called-pruned, paid-trade-is-404, gateway-ignores-parameters, json-array-kills-gateway |
| C26 | Gateway: `/openapi.json` describes every parameter and field. Amounts, nonces and ids are strings. Bodies may be 512 MiB. `/health` is 200 only if the chain verifiably commits. The directory is reloaded when it changes. | broken | events-stuck-at-a-large-height, json-array-kills-gateway |
| C27 | Gateway: all but `/health` and `/openapi.json` need the token, whose file only its owner reads. Requests from web pages are always refused. It listens on loopback by default. Deleting the file and restarting rotates the token. | broken | open-token-file-is-believed, idle-callers-lock-the-gateway |
| C28 | Two gateways with one key and separate journals share ids and cursors. | broken | paid-trade-is-404 |
| C29 | Python (Linux, 3.11 or later) verifies every answer and pays an id at most once. Every error is a `TidewaterError` with the commands' `code`, in the listed classes. `patience_s` is 60 by default. | broken | too-late-before-the-cut-off, many-cycles-jam |
| C30 | Python: threads may share a `Client` and `Venue`, each with its own loop. Cancelling ends only the wait. `close` ends waiting calls and frees the journal, and exiting without it is safe. A forked child gets `other_process`. The library's threads never take the interpreter's lock. | broken | hsm-exit-segfaults, hsm-fork-hangs |
| C31 | Python: `min_height` keeps reads from going back across a restart. A stored `header.cursor` resumes a statement. `Receipt.verify` does what `tidewater verify` does. `Sender.renew` keeps the nonces, so at most one copy commits. | not tried |  |
| C32 | A venue's or councillor's key in a PKCS #11 token works with the commands, both libraries and the gateway. A generated key cannot be exported. Validators cannot use one. | broken | hsm-exit-segfaults, hsm-fork-hangs |
| C33 | The token signs once a batch and twice a connection. `signing_failed` comes only after a new session failed too, and the id can be repeated. A refused PIN is not retried until restart. | not tried |  |
| C34 | `--json` prints one object: the result, or `{"error": {code, message}}` (`statement`: one a movement, then the ending). Progress goes to standard error only on a terminal. | not tried |  |
| K1 | No validator can add, change or omit a row, in SQLite or PostgreSQL. (P54) | not tried |  |
| K2 | A crash loses and duplicates nothing: run the same command again. An old backup catches up. | broken | restore-beside-old-log, lock-outlives-the-machine, booking-time-depends-on-stops, backup-never-ends |
| K3 | Answers are final. A query past the last indexed height is `books_behind`. A statement that does not add up is `books_damaged`. Only `books verify` needs the network. (P55) | broken | statement-gap-at-hand-over, restore-beside-old-log, booking-time-depends-on-stops |
| K4 | `index` needs only a read key. `--venue` keeps that venue's accounts and what concerns it. A second indexer gets `books_locked`. A first run needs an archive or `--history`. | broken | lock-by-another-name, lock-outlives-the-machine |
| K5 | `books reference` lists every match with its sender, failures too. Each netted trade appears under its own reference, with the balance after the whole net. | broken | restore-beside-old-log |
| K6 | `books verify` compares every balance of a venue with proofs, and fails if any differs. | broken | books-verify-skips-pages |
| K7 | Consecutive statements join exactly. A date is that day's start, in UTC or the named zone. An empty span is `bad_span`. A height that could be a date is refused. The closing balance is dated at the last millisecond covered. | broken | statement-gap-at-hand-over |
| K8 | `now` waits up to 3 s for the indexer. Then books under a minute old answer with `"current": false`, and older ones fail. | broken | now-deadlocks-the-pool, autovacuum-never-runs |
| K9 | JSON has UTC times and string amounts in the smallest unit. Tables and CSV have decimals. CSV defuses text that a spreadsheet would run, even after a separator. | not tried |  |
| K10 | Booking time never falls or changes. Setbacks and leaps are booked as the table says, with `books_ahead` if over a day ahead. Rebuilt books get the same times, with the stated exceptions. | broken | history-hides-a-setback, booking-time-depends-on-stops |
| K11 | `--camt053` is valid camt.053.001.08. `MsgId` is one value for a chain, account and span, `NtryRef` is permanent, and `Ccy` is `XXX` for all but currencies. A reference over 35 characters is `NOTPROVIDED`, and whole in `Ustrd`. | broken | member-id-taken-for-iban |
| K12 | camt never rounds: a 19-digit movement is split, and any other misfit is `unfit_for_camt`. `--smallest-unit` serves assets with over 5 decimals. | not tried |  |
| K13 | A remote PostgreSQL needs verified TLS unless `sslmode=disable`. `PG*` variables apply. 60 s of silence is `database_failed`. Session and transaction poolers work. Other connection strings are `bad_books`, and never become a file. | broken | revoked-certificate-accepted, postgres-manual-certificates, pgport-ignored, now-deadlocks-the-pool, lock-outlives-the-machine, autovacuum-never-runs |
| K14 | `books.version` changes whenever a column's meaning does. Users may add tables, views and grants. A read-only user can open SQLite books. | broken | read-only-user-locked-out, own-table-trades, old-program-reads-new-books |
| K15 | `tidewater statement` lists every movement on a venue's accounts, from the verified log. `--cursor` resumes. A bare height is `bad_cursor` wherever it could skip a transaction. | broken | cursor-below-base-given-up. It held in the records. |
| K16 | The gateway's `/events` gives every movement on your accounts and every failure that you signed, in order, exactly once if the cursor is stored with them. Pages hold whole heights, and end after 20 s or 100,000 events. Discarded heights give `given_up`. | not tried |  |
| M1 | The documents' commands work as written. `demo` and `cargo test --workspace` need only Linux, a C compiler and rustup. The demo shows verified receipts, and stops after 10 s in a script. (P61) | not tried |  |
| M2 | `genesis confirm` fails if the assembler left you out, altered a key or address, or made a test chain. It shows supplies, your accounts, others' rights over them and any unusual parameter. The chain id covers all but addresses and their signatures. (P52) | broken | members-files-redraw-the-terminal |
| M3 | `setup` checks the chain id and accounts file, and sets a key up as new only once. It refuses a used folder (`data_folder_not_empty`), and a flag that contradicts the config. The chain begins when a quorum is up. | not tried |  |
| M4 | `setup` makes a new real chain's first `f + 1` validators archives, three at most. | not tried |  |
| M5 | A misspelt setting or empty config is refused. `node --check` tests config, genesis and key, even beside a running validator. | not tried |  |
| M6 | `export-accounts` writes verified state for a successor chain. Used and partly paid ids carry over, so no cycle is paid twice. Receipts, suspensions and spent quotas do not. | broken | successor-undoes-the-council |
| M7 | Only a validator's own signature moves its addresses, and a later move wins. The chain id stays, and SIGHUP applies it. DNS names are looked up again within 10 s. | not tried |  |
| M8 | `history export` can be killed at any moment, and resumes. A file appears each minute and never changes, so the folder can be copied at any time. Its storage need not be trusted. (P56) | not tried |  |
| M9 | `history restore` refills a stopped archive from an export or any unbroken part. It refuses files that contradict the folder (`forked`) or do not join it (`history_gap`, unless `--across-gap`). | broken | restore-without-epochs-diverges |
| M10 | `audit` replays on one thread, checks every certificate, signature, outcome and root, and names the first difference. It works offline, from an archive, or from a checkpoint. (P57) | broken | audit-api-bad-genesis |
| M11 | `tidewater status` fails unless a quorum is healthy. The shipped alerts and dashboard work on `/metrics`, and each alert names its runbook. Every validator serves a live page. Accusations lapse by themselves. | not tried |  |
| M12 | `ClockWrong` fires for a clock over 1 s from most, `TimeSetBack` on a setback, `ChainStalled` in a stall, `ChainForked` on a fork, and `BatchesNotCommitted` when accepted batches are not ordered. | not tried |  |
| M13 | The systemd units and Containerfile run as their comments say: a learnt hand-over can be saved, and a mounted key may have mode 0440. A slow reader of the log blocks nothing. | not tried |  |
| M14 | With equal versions, validators can be restarted one at a time. Peers with other link versions are refused and listed. A program that cannot run a folder changes nothing, and stops with `migration_needed` or a `_wrong_version` code. | not tried |  |
| M15 | A chain of a7e4c72 migrates with its genesis, chain id, keys, balances, used ids, heights and positions. Old receipts verify, and journals and books carry on. Signed batches and drafts expire, and repeating their ids pays once. | broken | own-table-trades |
| M16 | A hand-over needs a quorum of validators and the council's threshold. A validator signs only one plan, by its digest, which seals its folder against any start. | not tried |  |
| M17 | A refused `migrate` step changes nothing, and an interrupted one can be repeated. `migrate review` checks a plan and shows what it does. (KI) | broken | stale-give-up-plan-undoes-receipts, leftover-plan-swallows-orders |
| M18 | Without `--give-up` a hand-over drops only empty heights, and undoes no receipt. Undrained folders are `not_drained`. `--allow-absent` is needed if more than 1 of 4, or 2 of 150, are absent. (KI) | broken | epochs-file-skips-allow-absent, stale-give-up-plan-undoes-receipts |
| M19 | An absent validator stops with `epoch_ended`, and can `apply` later. A validator shown a rival hand-over saves `epochs.json.rival`, and exits with `forked`. | broken | restore-without-epochs-diverges |
| M20 | `--give-up` restarts a chain after lost disks or a fork, from the highest reported or a chosen height. `sign` waits 11 s. Discarded payments are saved as `given-up-*`, and their receipts are refused as `given_up`. | broken | **waiting-cycle-keeps-given-up-receipts**, give-up-loses-receipts, draft-height-out-of-reach |
| M21 | Clients verify and follow hand-overs with the same genesis. Old ids return their receipts, saved receipts verify, and books, exports and cursors continue. (KI: over about 200) | broken | give-up-drops-good-receipts, cursor-below-base-given-up, admitted-venue-unknown-to-others, statement-gap-at-hand-over |
| M22 | After payments are given up, their ids are `unfinished` again, and a repeat pays only what is missing. Books fail with `given_up` and keep their rows. Cursors and `verify --epochs` fail with `given_up`. Rival hand-overs give `forked` unless `--trust`. | broken | **waiting-cycle-keeps-given-up-receipts**, **give-up-renumbers-accounts**, give-up-drops-good-receipts |
| M23 | On a chain with a council, a hand-over can admit, re-key or remove venues, replace councillors or auditors, and set parameters. It cannot change validators. Cycles wait during the stop, and are paid once. (KI) | broken | stale-give-up-plan-undoes-receipts, leftover-plan-swallows-orders, admitted-venue-unknown-to-others |
| M24 | After `rekey` the old key and its read keys stop working. The new key keeps the journal, and can undo mandates while the accounts stay frozen. `--free-from N` frees ids from N up, and no lower one. `remove` leaves accounts and mandates. | broken | stolen-key-readmitted, give-up-drops-suspension, drafter-frees-ids, leftover-plan-swallows-orders |
| M25 | `council review` and `sign` work offline, and a councillor signs only the digest reviewed. Separate copies merge. `council submit` is at most once for its id. | not tried |  |
| M26 | `localnet` carries on a network already in its folder. A test chain can emulate delay, loss, packet size and partitions without root. | not tried |  |
| M27 | `tidewater-lab run` checks any workload against a serial replay, and leaves no process or data. It exits 1 if the system failed, and 2 if it could not do its job. A simulator violation replays exactly. | not tried |  |
| M28 | In the simulator every batch is answered within 60 s of the last fault. With only liars, it is certified within 19 (strongest: 28) times the longest one-way delay. A few seeds are admitted to exceed this. | not tried |  |
| X1 | Up to `f` validators cannot fork the log, forge or undo a receipt, or sign for a venue. | held | No fork under liars. Latency was not judged, and the known long stalls were not played. |
| X2 | The network cannot read or alter traffic. Only genesis keys of the same chain and version link. Forged and replayed packets are ignored. (P48) | not tried |  |
| X3 | By default on a real chain a stranger cannot read trades, submit or link. It sees only `/health` and the chain's name and assets. (P44) | not tried |  |
| X4 | Nobody passes for a member without its key. A venue submits only batches that it signed (`not_permitted`). (P45) | not tried |  |
| X5 | A read key or auditor's key moves nothing. A read key expires by the validator's clock, even on open connections, with 30 s more for a request under way. (P47) | not tried |  |
| X6 | An `https` validator speaks TLS 1.3, and plain HTTP only to its own machine. Clients accept only a certificate from that validator's genesis key. | not tried |  |
| X7 | `tidewater proxy` serves one validator at a secret URL on 127.0.0.1, and signs nothing. `delegate` and `client-certificate` overwrite no file. | not tried |  |
| X8 | `operator_listen` answers only to an IP address, a dotless name, or one under .internal, .local or .localhost. Without it, a real chain shows the page and metrics only to members. | not tried |  |
| X9 | No caller can use up another's share of the API. A party out of work is delayed, not refused. A venue always gets 1/128 of each pool, one whole body and 256 streams. (P42, KI) | broken | one-stranger-behind-the-proxy |
| X10 | A new connection evicts the oldest of the party with the most, and venues' recent addresses go last. Over 1,024 connected venues work. (KI) | broken | one-stranger-behind-the-proxy |
| X11 | A request holds up to 4 MiB and 8,192 batches (1,024 for JSON). `wait_ms` is up to 30,000 and `hold_ms` 10,000. Idle connections close in a minute or two. The table's pools are enforced. | broken | waiting-reads-fill-memory |
| X12 | A flooding venue is held to its rate limit, about 8 MiB in flight plus what others had certified. It may still slow others. `shares` multiplies a venue's part. (P43, KI) | not tried |  |
| X13 | Memory stays within 160 MB + 22 bytes an account + 1.33 MB a validator (800 MB at full size). 8 GiB covers liars filling every buffer. (P6, KI) | broken | waiting-reads-fill-memory |
| X14 | At full load 16 GiB holds about 3 hours, an archive grows by up to 140 GB a day, an export by 60 GB, and a follower of the log takes 7 Mbit/s. | not tried |  |
| X15 | The log never shows a key. Exports and a data folder's new files are readable only by their owner. | not tried |  |
| X16 | A real chain refuses previews, test keys and non-loopback `http://`, and checks signatures only with `ed25519-zebra`. `tidewater` has no Byzantine code, and the validator has `unsafe` in three modules only. | not tried |  |
| X17 | A chain may have up to 320 validators. | not tried |  |
| F1 | The formats and API pages are enough to write a verifying client. The vectors match them, and cases marked invalid are refused. | not tried |  |
| F2 | A value has one encoding. Any other, trailing bytes, and unknown or repeated JSON keys in a batch, receipt or proof are refused. Amounts and nonces are written as strings, and read from either. | broken | verify-passes-edited-hand-overs |
| F3 | Signatures verify by ZIP-215, and are bound to their kind, chain and epoch. | not tried |  |
| F4 | A genesis is refused for an unknown key, a weak or repeated key, a repeated address, asset or mandate, a bad address, or a false contribution. | not tried |  |
| F5 | A certificate needs `f + 1` strictly rising seats and at most 64 descendants. Receipts and hand-overs outside the listed rules are refused. | not tried |  |
| F6 | Journals, drafts, client certificates and exports (Zstandard frames in `MILLIONS/FIRST-LAST.log.zst`) have the stated bytes. A journal stays version 3 until it has a hand-over or cut-off. | not tried |  |
| F7 | Protocol 9 history still verifies and audits by its own rules. An ordered cycle paid under protocol 9 is recognised when repeated. Protocol 9 batches never commit after migration. | not tried |  |
| F8 | The Rust and Go readers refuse the same damaged messages, and read the rest alike. Malformed bytes crash no fuzzed decoder. (P53) | not tried |  |
| F9 | Formats, error codes and metric names are stable. A change needs a new version and a tested migration. Released vectors never change. Every change that users notice is in the changelog. `--version` shows protocol 10, folder 5. | not tried |  |
| V1 | [PREVIEW `core`] [S] Commits agree whatever the timing, and a restart or lost disk is no further fault against safety. It halts if every honest holder of a proved history (perhaps two) loses its disk. | not tried |  |
| V2 | [PREVIEW `core`] [L] It makes progress, and no leader can censor an honest vertex that a majority cite within 16 rounds. A lying leader holds a batch 2 to 3 s, and each further one costs at most 2.8 s, or double that for the third to fifth. (KI) | not tried |  |
| V3 | [PREVIEW `core`] An idle chain's newest height is 6 to 8 s old, and a waiting read wakes it. | not tried |  |
| V4 | [PREVIEW `core`] A decree changes venues, keys, validators (at most `f` new, at least four left), council, parameters or version while the chain runs, after its notice. Clients, audits, books and the gateway follow from the genesis. Old receipts verify, and ids are paid once. | not tried |  |
| V5 | [PREVIEW `core`] A new epoch waits for every newcomer, and queued batches carry over. Measured: no cycle waited over 2,287 ms across five changes. (KI) | not tried |  |
| V6 | [PREVIEW `core`] A new program keeps the old rules, and can be rolled back, until the version is raised. An old one then stops with `upgrade_needed`. | not tried |  |
| V7 | [PREVIEW `parcels`] Any `k` pieces deliver a stripe, for two to seven times the upload. An ordered stripe is recoverable from honest holders in one round trip. Surrounding liars cost a venue one timeout each ten minutes and each start. | not tried |  |
| V8 | [PREVIEW `parcels`] A netted parcel of up to 16 MiB is ordered whole in one height, unless it timed out seven times in a row. | not tried |  |
| V9 | [PREVIEW `parcels`] Each venue has reserved room (up to 128 venues) and fair forwarding. Whole batches still work through a relay. Buffers total 415 MiB at 150. (KI) | not tried |  |
| V10 | [PREVIEW private] With `strangers_may_read = false`, a venue sees only batches it signed and movements on its accounts, beyond the listed leaks. Others' accounts are `null`. The log, pages, checkpoints, status, evidence and metrics are `not_permitted`. (KI) | not tried |  |
| V11 | [PREVIEW private] A venue can verify its receipts, balances, and that its statement is complete. A proved read takes one commit. Salts stop guesses against digests. | not tried |  |
| V12 | [PREVIEW private] A read key or administrator reads as its venue. A suspended key reads only its used nonces and public data. An auditor reads all. `assemble --private` puts only supplies and digests in the genesis. Privacy cannot be turned off. | not tried |  |

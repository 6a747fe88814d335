# The council, epochs and migration

**Must** marks a promise, and **(untried)** a mend that nobody has run. Nothing is built. Scripts are in `../findings/scripts/charter`.

## 1. The council
An epoch's **charter** holds its version, parameters and every key. A **decree** is a transaction of **orders**, alone in any venue's batch. It passes whole, and only with the next serial, the latest hand-over's digest, an unexpired deadline, and a threshold of councillors that is a majority (**must**).

`list`, `suspend`, `resume`, and [settlement.md](settlement.md)'s `asset` and `administer`, act from the next height. Other orders wait for a new epoch, and replace any **pending** decree. Some venue keeps or gets a working key. A change of validators leaves at least four, and seats at most the smaller committee's `f`, so test chains below four cannot grow.

**A stolen venue key**
1. `suspend` makes the ledger **drop** every batch that the key signs, using no nonce. Debits of the venue's accounts fail as `suspended`, and draws too (**must**), until `resume` or `administer`.
2. That comes too late: one command burned a year's ids in 0.2 s. So the new key's contribution may name `free_from`, above every id that the venue itself has paid. `rekey` frees the ids from there on, as a new **series** in which each nonce commits once. Lower ids stay paid, and clients ignore earlier epochs' answers for freed ones (**must**).
3. The new key undoes the thief's amendments, and its pledges through `administer`. Then `resume` unfreezes the accounts.

## 2. Changing epoch
1. A validator puts a `ready` **note**, its own message to the ledger, in a parcel. It first waits until the notice has passed, it can run the new charter, and a quorum of the new committee has caught up, with every newcomer (untried).
2. The height that orders a quorum's notes is the last, and a checkpoint. Nothing later executes (**must**). Carriers keep batches queued until certified. Under [flow.md](flow.md), pools are dropped and venues send again.
3. Every validator, willing or not, syncs that height and signs the **hand-over**: the previous one's digest, the last header and the decree. **From then on it answers no restarting peer's challenge for the old epoch (must).** In a model, a validator that lost its disk otherwise rejoined the old epoch, entered the new one twice, and forked it.
4. The old core runs until a quorum's signatures are held. Sync those, then start a new core (**must**). Pass them on; sleepers and joiners ask peers or `/v1/epochs`. Links sign only the genesis, so whoever missed a hand-over can still link (untried). A validator that has forgotten what it signed enters the new epoch as forgotten.
5. Leavers serve until a new quorum is past that height.

A program runs every version from 10 exactly, and writes nothing newer than the charter (**must**). One that is too old stops with `upgrade_needed`.

**Following (must).** Clients, books and audits check each hand-over's link, quorum and councillors, from the genesis or `--trust`. Given rival hand-overs, they stop with `forked`.

One retired key and `f` liars can sign an ended epoch's headers. So each header has `history`, the RFC 6962 root of all earlier headers from any migration on. Once a validator has left or heights were given up, an older epoch's header must be **anchored**: by a `history` path or a chain of `previous` to a hand-over's header, or by the venue's own journal. Otherwise libraries say `used_before`, and `verify` passes it with `anchored: false`.

A client believes the newest epoch for ten minutes after a quorum has signed, over its fresh challenge, that they know no later hand-over. A venue that reaches fewer can still submit, but its answers are unanchored unless `--trust` names that epoch (untried). A retired quorum can still fool a sleeper.

## 3. The offline hand-over
This one mechanism migrates a chain, and restarts it after a fork or lost disks. It replaces the override, and begins an epoch with an empty graph.

Its file names the new epoch, the previous hand-over, the **base** header to continue from, and each signer's random token. A quorum of the newest known committee signs, and the council if there is one (**must**). Anyone may relay it. `setbacks` ([time.md](time.md)) becomes the new epoch × 2³², so every deadline expires.

An earlier epoch's header is `given_up` if it is above the base, or the base's `history` has another at its height. That holds everywhere, `verify` and journals' cached receipts included (**must**). So the file, with a path for lower heights, tells which receipts were given up. A log's gaps fill downward, by `previous`.

Stop the venues, wait ten seconds, and stop the validators. Then run `tidewater migrate`:

|Step|Does|
|-|-|
|`report --config C --out R`|Gives the folder's last 256 heights, a new random `token`, and `drained`.|
|`draft R... --out P [--orders FILE] [--height H]`|Takes the highest height that joins the reports, and their tokens. Refuses undrained ones.|
|`review P`|Prints `digest`, `height`, `absent` and `gives_up`.|
|`sign P --config C --agree DIGEST --out P2`|Replays to that height, refuses if it holds a higher, seals the folder, and signs one plan only (**must**). Councillors pass `--key`.|
|`apply P2... --config C`|Converts segment by segment, resumably. A folder that had forgotten counts as never having signed only if the plan has its token.|
|`all CONFIG... [--orders FILE]`|All five. `localnet` runs it unasked.|

**The highest stored height is not enough.** After SIGKILL, a receipt lay above all four folders in six trials of six (`stopped_folders.py`). So `sign` fails with `not_drained` if the folder has forgotten, is damaged, or holds an uncollected batch that could still commit (**must**). That caught all six, and reads no vertex. The operators then restart the old program, and retry.

Today an ordered parcel is on `least_acks` disks, 52 of 150. So heights above a drained base are empty, unless that many lie or do not sign. With over `least_acks − f − 1` absent (2 of 150), `apply` needs `--allow-absent`. After lost disks or a fork, `--give-up` waives the refusals, and each signer names any higher certificate that it gives up. Books that hold a given-up receipt start again.

**Migration** keeps the chain id, genesis file, keys, heights and positions. Its orders may only add a council, auditors, privacy and parameters. Books and journals upgrade in place. Books and readers of exports drop empty old heights above the base. Unfinished ids are signed again, and open drafts redrafted.

**Old decoders that stay:** genesis, header, batch, result, record, state summary, draft, journal 3 and books 2, with protocol 9's ledger rules for audits. Only `migrate` reads folder 4 and its parcels. An old header's `resume` stays opaque.

## 4. Fixed interfaces
Commands take `--genesis` and `--json`; verifiers `--epochs FILE` and `--trust DIGEST`.
- `keygen councillor DIR`; `keygen venue DIR --free-from ID`; `genesis assemble --threshold M --notice-s S`.
- `localnet --council M/N --spares K`. `localnet.json` gains `council` (`key_file`) and `spares` (`contribution`, `command`).
- `council draft ORDERS.jsonl --out D`; `council review D` (`digest`); `council sign D --key K --agree DIGEST --out D2`; `council submit D... --key K --journal J --id ID` (`serial`, `outcome`).
- `epochs` prints `epoch`, `digest`, `protocol_version`, `validators`, `pending`, from `/v1/epochs`. `verify` adds `epoch`, `epoch_ended`, `anchored`.

Orders: `{"seat":150}`, and likewise `unseat`, `admit`, `rekey`, `remove`, `suspend`, `resume`, `version`; `{"council":{"threshold":3,"size":5}}`, `{"set":{"checkpoint_heights":512}}`, `{"list":{"name":"EUR","decimals":2,"venue":0,"supply":1000}}`. New keys come as `"files":[CONTRIBUTION]`.

Scenarios gain `spares`, `[[decrees]]` (`at_s`, `orders`), the actions `upgrade` (`run --next-program FILE`), `downgrade` and `migrate`, the liars `false-ready` and `old-keys`, and the pest `thief`. Workloads: `epochs`, `epochs-crash`, `upgrade`.

Reports gain `epochs` (`epoch`, `first_height`, `validators`, `protocol_version`), `decrees` (`serial`, `outcome`, `effective_ms`), `change_cycle_ms` (cycles due within 2 s of a change), `steady_cycle_ms` and `change_ratio`. `sim` gains `epoch_changes`, and `log.jsonl` gains `series` and `{"decree":{"serial","orders"}}`.

## 5. Building it
**Port** from `e34bab0` the files that [code.md](../reviews/findings/code.md) lists as "nearly as they are": 4,650 lines. Drop that commit's overlapping graphs, fences and walk along headers. Add 450 for epochs, 300 for `history`, 250 for theft, 1,700 for migration, and 3,000 of tests.

**Traps**
- Keep the cut, the cycle's digest and the three state trees' hashes, or half-paid ids and old checkpoints break. Recognise old ids when `ordered` becomes the default.
- New batches need a new hash domain, or old signatures could be reread.
- Check queued batches again after a re-key.
- Keep the leader across epochs: a lot costs 400 ms.
- `apply` comments out deleted settings, and accepts repeated `serials`. Reads stay closed below dropped heights.
- `mandates = "all"` excludes later venues.

**Tests.** Migrate files made by the real `a7e4c72`: killed under load, half-paid, pruned, one absent, and killed within `apply`. Cut power, and lose a disk, at each step of a change. Go 4, 5, 6, 4 validators under every liar. Forge with retired keys against Rust, Python and Go. Give each **must** a mutant.

## 6. Every change of format
|Where|Gains|Loses|
|-|-|-|
|Header|Leading `00`, which no old header has; `version`, `epoch`, `setbacks`, `history`, `views`, `checkpoint` (a height: flow.md, rule 11). `order` is a tree over chunks, and covers seed and notes; `state` is salted.||
|Certificate|A tag, with a case for a quorum of locks ([core.md](core.md)), reserved before the formats freeze||
|Batch|`deadline: option<(setbacks, ms)>`; transactions `decree`, `net` (alone, in up to 8 MiB), `issue`, `redeem`; restriction `pledged`|`valid_until`; the date in `cycle`|
|Receipt|`salt`; optional `history` path; `suspended`; saved hand-overs; outcome `netted`, with an outcome for each trade and up to 524,288 draws; `insufficient_funds` with `short`|Descendants across epochs|
|Record|`seed`, `notes`, its stripes, views' and answers' leaves||
|State|Beside the three trees: council, administrators, assets (`kind`, `issuer`, `outstanding`), seed, last views, `history`'s peaks. In profiles: restriction 3, `pledged`.||
|Data plane|The venue's parcel, piece, repair piece, acknowledgement|The carrier's parcel; `hold_ms`|
|New genesis|`council`, `threshold`, `notice_s`, `auditors`, `private`, `openings`, `supplies`, names; an asset's `kind` and `issuer`; parameters by name|`anchors_per_round`, `anchor_pool_percent`, `leader_set_size`; a real private chain's ranges|
|Contribution|Roles `councillor`, `auditor`; `name`, `free_from`||
|Signed kinds|`hand-over`, `decree`, `batch-10`, and kinds for confirming an epoch and for a lock's header. Vertices, parcels and headers sign their epoch, and its hand-over's digest as chain id. Batches and links sign the genesis's.|`credential`, new `batch` signatures|

# What each release added and mended

[The changelog](../../CHANGELOG.md) keeps only what broke, with the steps to take. This page keeps the rest as it stood at `0df050ca`.

## From `0f4186d4` to `0df050ca`

### Earlier protocols

- **Validators run only protocol 12, and clients pay only on it.** Reading, verifying and auditing an older chain work as before. The links' version is 7.
- Rust: `Parcel::open_under` is `open_keeping`, and takes no version. Nor do `has_deadline` and `deadlines_of`. `Signers::control` takes a chain's `rules()`.

### Deploying

- There are [Kubernetes manifests, and units for the gateway and the export](../../docs/operators/deploying.md). `index` and `history export` have `--metrics-listen`, and alerts.
- Every command ends on SIGTERM and SIGINT as a container's first process.
- With `TIDEWATER_LOG_FORMAT=json`, the last error is JSON too. A script that looked for `error[code]` there reads the field `code`.
- In `TIDEWATER_LOG`, the level is `info` unless it names another, and a target needs its level: write `timeline=trace` for `timeline`.
- The gateway and the proxy end an upload of which nothing has come for a minute.
- Disks with sectors over 4 KiB work. On NFS and SMB, the lock of a data folder or an export keeps out other machines too.

### Changing members, privacy and the previews

- A decree [changes a real chain's validators, keys, council, parameters or version while it runs](../../docs/operators/members.md).
- **A new real chain is [private](../../docs/design/privacy.md), and needs an auditor and a council.** Add `--open` to a script's `genesis assemble` to found what it did before, or `--no-council` to do without a council. An existing chain stays open until a decree makes it private. Operators and auditors still see everything.
- **The upgrade gives an existing council those powers.** It could not replace validators before. If your members would not trust it with that, replace it in the upgrade's plan.
- **On a private chain, a payment that only something hidden stops fails as [`declined`](../../docs/design/privacy.md),** in place of `restricted`, `suspended` or `insufficient_funds`. A mandate's holder reads another venue's pledge as `debits`.
- A net that something hidden stops is [netted again without hidden payees, and then without hidden funders](../../docs/design/privacy.md).
- A validator keeps evidence against liars in `epochs.json.evidence`, and [`tidewater evidence`](../../docs/operators/members.md) verifies it. `PeerConvicted` now outlasts a restart.
- A decree that passed while the clocks were fast waits no longer than its notice once they are set back.
- A decree can [set the quota of accounts](../../docs/operators/members.md), for all venues or for one.
- No decree or hand-over that the program drafts or signs brings back a retired key, in any role.
- For a private chain, `genesis assemble` always writes `openings/accounts.csv`, with a salt. Give validators and auditors that file, even if you supplied your own.
- The previews `core`, `parcels` and `pipeline` are gone, with `--preview`, `POST /v1/pieces`, `term` and `ended_terms` in the status, and the metric `tidewater_term`. Drain a test chain that used them under its old program, and migrate it. Remove `preview` from a new genesis.
- Each epoch's first primaries retire after about seven seconds, so a badly placed one no longer slows every cycle.
- A leader that spoils a slot is refused its next ones, so lying leaders stall the chain for less time: [about 5 s at worst in simulations that reached 14 s before](../decisions/490-refusing-a-leader.md#what-it-gains).
- The lab has lost the previews' liars and workloads, and `preview` in a scenario. `with_leader` and `without_leader` now work on every chain, and name both primaries. `usurp` and `hollow` are new liars.

### Ids and stolen keys

- **The ledger never forgets an id.** Each venue has [a ceiling](../../docs/venues/settling.md) instead, which a new key raises. It is 5 × 10^12, or 10^11 above the highest id that the venue had used. An id at or above it is `bad_id`, and a batch signed by hand is dropped as `above_ceiling`. If your ids will jump higher, withdraw the highest that you will need before the migration.
- `--free-from`, `--stolen-after` and `--trust-free-from` are gone, with their names in the libraries, the code `freed_range` and `GET /v1/venues/{venue}/freed`. Remove them from your scripts.
- **The migration [uses up the ids that were freed](../../docs/venues/settling.md).** A venue that ever used `--free-from` should finish its cycles first, keep its journal, and afterwards number new ones as `tidewater ids` shows. `migrate review` names those venues, and any that has used ids so near 2^44 that it is left without room. If a thief used those, free them with the earlier release first. `migrate all` stops for such a venue, until `--without-room` names it.
- If a venue's freed ids may reach above 1.7 × 10^13, as any that protocol 10 freed may, the migration holds it until it reopens.
- `tidewater ids` shows a venue's used ids, the first fresh one, and its ceiling.
- A key that a decree replaces brings a new quota of accounts.
- `export-accounts` no longer needs an archive if ids were freed.
- Python's `Record.verify` and Rust's `Receipt::verify` and `HeightRecord::verify` say whether a header of an ended epoch is anchored. `epochs --ancestry-from` anchors receipts after a `--give-up` too. `history export --until height:H@E` fails as `given_up` if that height was.

### Restarts

- **A `--give-up` or a successor chain holds every venue, and ends every read key.** Until a venue runs `tidewater reopen --id N`, nobody can debit it, and its cycles fail with `on_hold`. [After a restart](../../docs/venues/after-a-restart.md) has the steps. The libraries have `rights` and `reopen`, and the gateway `/rights` and `/reopenings/{id}`.
- **Only its lost receipts repeat an id below N,** and a repeat changes no right. Any other such id is `before_restart`, and is never `superseded`, `too_late` or listed in `unpaid`. That includes a cycle that was in flight, or that an earlier chain paid in part. The code also replaces `given_up` as a cycle's answer.
- **A lost payment is repeated only once you allow it,** with `--repeat-lost`, `allow_repeat(id)` or `PUT /repeats/{id}`. Until then it is `repeat_not_allowed`, since a fork may have paid it under another id, or what it relied on may be lost too. Add that step to your plan for a restart.
- `reopen --show` lists the changes of rights that a restart undid, and what each lost sweep had moved.
- `renew` refuses a batch from before a restart, and a `Sender` no longer signs one again by itself.
- A pledge does not lapse while its keeper or its pledgee is held. The council's new order `lift_hold` lifts a hold.
- **A pledge whose time passes in a restart is [disputed](../../docs/venues/after-a-restart.md),** and pays neither side until one gives way or the council decides. Its JSON then has `"disputed": true`.
- **Upgrading a chain that has ever given up restarts it,** though nothing is lost. Have its venues finish their repeats first, and reopen afterwards.

### Hand-overs

- **The council picks the plan.** A councillor's `migrate sign` before the validators is now a call, which they need. Run it again on their signed copies, before `apply`. Sealed folders can report again and sign other plans, so `sign --split` is gone, and no liar can complete a second plan. `migrate all` takes the same arguments. With no council, each validator signs one plan.
- **A councillor's key needs a folder that it can write to.** `council sign` and `migrate sign` note what they sign in `KEY.signed`. A councillor signs one plan for an epoch, and none that drops a suspension which it has signed.
- **Every signer of a `--give-up` needs every report,** or `--absent`, even on an intact folder. `report` refuses a reused `--attempt` name. A plan no longer carries the reports' graphs.
- A `--give-up` in the middle of a decree's change of epoch finishes that change first. It can also go back behind such a change, and keeps its members.
- A `--give-up` suspends an issuer or an administrator that a lost decree had replaced, and `review` names the lost decrees. Any hand-over carries out the `rekey` and `remove` orders of a pending decree, and says that it drops the rest.
- If the config's folder is read only, `epochs.json` goes in the data folder.
- `epochs.json.left` stays where it is, and is no longer needed: its plans are rivals only of an epoch that the upgrade ends. Finish a hand-over that is under way with the program that drafted it.

### Issuers

- **An issuer can [halt its asset, and freeze any holder](../../docs/venues/issuing.md).** That includes every issuer that a chain has today, so review them before you upgrade. A transfer can now fail as `halted` or `frozen`.
- The order `allow_listing` lets a venue `list` assets of its own, with no further decree. In Python, a listing's outcome is `Listed`, and no longer `Other`.
- While an issuer is on hold, as after a restart, its assets cannot move.
- An `asset` order cannot name an asset that the same decree lists. Put its `kind` and `issuer` in the `list` order.
- `books holders` lists an asset's holders. `ids`, and the gateway's `GET /ids`, show how many accounts a venue may still open.

### Pledges and suspensions

- **Other decrees no longer void a signed decree that only suspends.** To cancel one, pass a decree with no orders.
- **A lapsed pledge stays lapsed,** even if the chain's clock is set back or its accounts are exported.
- **A pledge that has already lapsed fails** as `pledge_lapsed`. Its `until` is in milliseconds. `account` marks a recorded pledge that has lapsed.
- **A `suspend` order must say what becomes of the pledgees.** `council draft` and `migrate draft` refuse `{"suspend": 7}`. Write `{"suspend": {"venue": 7, "pledgees": "keep"}}` for a defaulter, and `"block"` for a stolen key. Earlier suspensions go on blocking them, until you suspend the venue again.
- A suspended venue with a new key can make no pledge, nor take what it had pledged to itself, unless it is its own administrator.

### Cycles, directories and the gateway

- **A directory's `asset` is checked against the chain.** It must be the chain's name for the asset, in the same case, or a security's ISIN. Replace any other label, in the directory and in `ID/ASSET` names.
- A bad row of a directory is logged, and stops only the cycles that use its names, with `bad_directory`. The gateway asks for each account's asset once.
- **An invalid attempt at an id that is already used fails with `id_in_use`,** in the commands, the gateway, Python and Rust. If the chain cannot be read to tell, the gateway answers 503.
- The gateway and validators refuse `Content-Range`, `Content-Encoding`, conditions and other headers that they do not implement. A refusal reaches a client that is still sending.
- The gateway answers 403 to a suspended or replaced key, and gives a 5xx status only where a repeat may help.
- A command says when it is waiting for a journal.
- **Clients generated from either `/openapi.json` work** in Java, Go and TypeScript. Generate them again: some schemas have new names, amounts and nonces are strings, and most choices are one object with optional fields.
- A validator answers in JSON to a caller whose `Accept` names both forms alike.

### Lookups

- **A gateway on a read key can move nothing, and [looks things up](../../docs/venues/gateway.md):** payments by reference, failures, statements by name, balances and assets. [Going live](../../docs/venues/going-live.md) walks through it.
- `books failures` lists failed trades, by account too. **`index` upgrades the books to version 4,** which reads every transaction once.
- Reports for people show a cycle's id and line in place of a nonce, and `tidewater nonce` and the page take them. JSON gains `id` and `cycle_line`, and the books' CSV gains `id` and `line` as its last columns. In camt.053 they are `PmtInfId` and `InstrId`.
- `nonce --save` and the gateway's `/proof` write a receipt that proves its assets, which only this release verifies.

### Less to learn

- Every error of the commands, the gateway, Rust and Python has [a class](../../docs/venues/settling.md): `retry`, `final` or `person`.
- [One file](../../docs/venues/settling.md), named in `TIDEWATER_CLIENT`, can hold a venue's `--genesis`, `--key`, `--journal`, `--epochs` and `--trust`.

### Health and names

- **`status` no longer calls a convicted or mostly absent validator healthy.** With `--key` it merges what peers say of each other, from the new `/v1/peers`.
- **A gateway's `/health` fails if it cannot pay:** for its HSM, its journal's disk, or a suspended or replaced key. It logs why.
- **Install `deploy/alerts.yml` again.** `ChainStalled` paged for healthy validators at Prometheus's default interval. New alerts name a crash loop, a frozen disk, a mostly absent validator and an unhealthy gateway. `/metrics` answers while the disk hangs.
- `tidewater_trades_total` counts each trade of a net, and `tidewater_failures_total` those that fail. The page shows trades.
- `keygen --name` names validators and venues too.

### Data folders and set-up

- **A large state has [fewer checkpoints](../../docs/reference/formats.md),** so that they write no more than the log. Above 30 million accounts, check [the room on the disk](../../docs/design/storage-and-links.md).
- The executor stays parallel when a busy account is often short. In `tidewater-lab exec`, `root_ns` includes the views.
- Accounts that were opened in no order take a third of the memory, and a start from a checkpoint is several times as quick. Rust: `Keepers::push` is `Keepers::extend`.
- **A Btrfs snapshot of a data folder counts as a lost disk,** as a copy does. So does a clone of ext4, XFS or ZFS that has an identity of its own. Move validators to such a volume one at a time.
- **A promise is narrower.** A validator that runs from an exact disk image counts among the `f` liars. That, and seven other known issues that no program can mend, are now [limits](../../docs/known-issues.md).
- **A successor keeps every asset as it was,** whatever its `ledger.toml` says, and refuses a venue's key under another number. So `export-accounts` always writes its twelfth column, `decided`. Read the columns by their names, and export again with this program.
- `genesis confirm` lists all that the council can do, or what having none costs, and marks a pledge that has lapsed.
- **A key that is delivered as a secret can begin a chain.** `setup` prints a request, `genesis vouch` answers it where the key was made, and `setup --voucher` takes the answer.

### Delivery and signing devices

- **An ordered cycle is spread over all validators,** and is as quick as an unordered one. A batch whose `after` is unused now waits for it, so the API says `after_unused` only after 128 heights. The log lists such a batch twice, as it does a slice. Both go on waiting through an online change of epoch.
- A venue has an allowance for bursts, of seven times `venue_window_mb` a minute.
- The lab's lines are ordered unless they say `"ordered": false`. It has the workload `giant`, and reports `burst_ms` and `beside_burst_ms`.
- Rust: `Gathering::slices` is `batches`, and `Route` has no `chained`.
- A key in an HSM signs once at a program's start to certify a key for its connections, where it signed twice for each validator. The machine's clock must be right within 12 hours.
- On a thin uplink, a cycle sent `--unordered` or `--in-parts` is no longer uploaded many times over, and other cycles no longer hide a silent validator. Clients send HTTP/2 pings during uploads to tell.
- A lost slice of a net is the only one that is uploaded again. `/v1/answers` says `gathered` of the others, and a private chain now lets a venue ask it of its own batches.
- An ordered cycle that holds a net in slices keeps its parts in order, and asking for an old net after a hand-over no longer stalls its venue.
- **Adjacent `net` lines of a file are separate transactions again,** as each line is, so a file may have any number. `0f4186d4` netted them as one. For that, pass their trades with `--net`, or set Rust's `Cycle::joins_nets`.
- Copies of batches no longer swamp a chain that is short of CPU, though cycles there can still take seconds. Standbys, clients' health checks and fetches of late heights all wait longer while the committee lags.
- A cycle of over 1 MiB is uploaded once, and not to five validators. `/v1/answers` takes `hold_ms` for that. Standbys no longer copy an auction, and an ordered cycle's batches are carried in their order when the chain is full.
- A venue that sends the same batches to every validator no longer delays other venues, and liars that hold a venue's batches can no longer keep it at its rate limit.
- Busy venues take turns at a validator's API, so a read no longer waits for each of another venue's connections.
- Links lengthen their timers for a peer whose round trip takes seconds.
- A validator believes no height of a retired key's epoch until hashes join it to that epoch's end.

### Large cycles and overload

- In an overload, small venues' cycles no longer wait behind large ones. Validators admit only what keeps their execution busy, so a long overload also keeps to the memory budget.
- A batch that reaches many meters and funders counts for more of its venue's rate limit at once, and no longer slows that venue's later batches.

### Building and testing

- `tidewater` no longer holds the test chains' quicker signature check. A config with `fast_signatures` still loads, and warns. To keep the speed, run `tidewater-lab node --config FILE`, as the lab does by itself.
- `tidewater-lab node --next-version` replaces the program `tidewater-next`.
- A release builds with about half the CPU time, and has no debug information. `CARGO_PROFILE_RELEASE_DEBUG=line-tables-only` adds it.
- `cargo test --workspace` runs only the quick tests, and `.ci/rust` all of them. The profile `sim` is now `checked`.

## From `402024df` to `0f4186d4`

### Fixed

- A venue can [revoke one read key](../../docs/reference/api.md). What it withdraws or revokes while suspended stays ended after `resume`, and `paid` calls such an id `barred`. A new key gives a venue a new quota of accounts. A net gets through an uplink of 0.5 Mbit/s.
- **Recovery.** `--give-up` keeps every receipt that the remaining disks can rebuild, also from the first release. No leftover plan is carried out, every check comes before the seal, and liars cannot hide a payment behind absentees. Reports are signed, so a drafter cannot drop a part of one: make them with the new program. A plan's orders meet a decree's rules, and it keeps suspensions. It retires every account number that discarded heights could have given out, so a repeated payment to one fails as `unknown_account`. A receipt that a plain hand-over left out is reported as `forked`, and never paid again.
- **Old disk images** that are shown a later receipt sign nothing until they hold it. With a file from `tidewater epochs --json`, `verify` refuses a receipt of an unnoticed fork's lost side.
- **Nets** of at least 100,000 trades commit whole or not at all, and draw only a member's net shortfall.
- **Time.** No minority of clocks settles a batch late, or moves the chain's time after a pause. A batch that is sent during a stall no longer finds a lapsed pledge or decree in force. A decree's deadline is kept like a batch's, so its batch now takes its position among the first of its height.
- **Clients** no longer say `too_late`, `used_before`, `withdrawn`, `superseded`, 404 or 410 falsely, or repay a freed id. After `--give-up` they keep good receipts, withdrawals and caps. `--directory` uses each account's own decimals, and `cosign review` counts all that a signature lends.
- **A damaged journal's copy** has all that the damage did not destroy, and one changed byte costs nothing. A journal grows up to twice as fast for that. The journal also keeps every `id_reused`, and the receipts of a half-paid id. A late cycle no longer withdraws another that has its id, and ditto marks in a directory are refused.
- **Reconciling.** Books answer `forked` once `index` has met a fork. `index --history` is anchored only by a quorum or `--trust`, and `--until` heeds an epoch. A camt statement keeps its `MsgId` across a hand-over. `/events` reads up to the present, which takes a commit, and movements have a `line`.
- **Books** that were restored in part fail as `books_damaged`, and `books verify` finds missing accounts. Statements leave no gap at a hand-over, and booking times do not depend on where the indexer stopped. A failover gives no wrong balance, and `connect_timeout` gets past a frozen host.
- **The store.** A stale index, a missing segment or scattered damage gives no wrong height, silent gap or halt. An archive votes though it lacks history, and fetches its newest gap first.
- **Progress.** Slow parcels are ordered, payments and trades go on beside silent liars and far validators, a flood does not hold back a returning validator, and `hurry_after_start` ends a long stall. In a stall leaders are drawn by lot, so nobody can corrupt them beforehand. Reads work in a partition.
- **Guards.** Reads cannot fill a validator's memory, nor a stranger its log. Validators carry only a few withdrawals for a suspended key. `audit --api` works on real chains. Python with an HSM survives a fork and an exit, and signs again after a lost call. A stuck Python call loses patience even while others are paid. The steps for a stolen key void the thief's pledges.

[The journal](../bugs) lists every bug, with what its fix cost. The main costs are these:

- With 150 validators on one machine, [the p99 of the wait rose](../measurements/what-protocol-11-costs.md) from 0.95 to 1.11 s. With 49 crashed the p50 rose from 0.94 to 1.00 s, and the p99 showed no clear change: 1.60 s before and 1.51 s after.
- Any parcel waits for acknowledgements from half of all validators, or for about three more rounds.
- A batch with a deadline or a decree needs acknowledgements from a majority, 76 of 150, or else waits about a second more for a majority's clocks. Among four validators with one down, a fast clock can keep out batches whose deadlines it has passed. If clocks leap just as validators are lost, the chain can wait 12 s for them.
- A chain resumes up to ten minutes later after a long outage, if a validator stays away.
- After a sudden stop, a hand-over's reports and plan can hold the whole state, which councillors then see.

## From `a7e4c72` to `402024df`

### New

- [Netting](../../docs/venues/netting.md) by `submit --net`, with each short account's shortfall. Cut-offs by `--not-after`, and IBANs and ISINs by `--directory`.
- [Issuers and pledges](../../docs/reference/ledger.md), and [a council](../../docs/operators/council.md) that lists assets and suspends venues. In a hand-over it also [admits, re-keys and removes them](../../docs/operators/members.md).
- [An HTTP gateway](../../docs/venues/gateway.md), [keys in an HSM](../../docs/venues/hsm.md), and books in hosted or pooled PostgreSQL.
- The commands `paid`, `accounts`, `books verify`, `epochs`, `status`, `node --check` and `audit --from checkpoint`, and a Grafana dashboard.
- Long commands show their progress on standard error, if that is a terminal.
- Clients follow hand-overs. A receipt or a read says `anchored: false` until a quorum has confirmed its epoch.
- A chain may have 320 validators, up from 256.

### Fixed in protocol 10

- Old disk images could undo a receipt while its venue was connected.
- Liars could leave a height in no honest log, or hold a returning validator on a slow download.
- A large cycle on a thin uplink stopped half paid.
- A path that dropped packets of 1,350 bytes stopped all payments, and over 1,024 connected venues nearly did.
- A busy Python venue never recovered from a long stall.
- A file of accounts was refused for semicolons, tabs, spaces or a heading in capitals.
- A user who may only read could not open SQLite books once the indexer had stopped.
- `genesis update` wrote an unreadable genesis, which now loads.
- A round waits for two syncs instead of three, and checkpoints no longer starve a busy validator.

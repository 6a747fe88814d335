# Testing the fixes of protocol 11: what held, and leads

These are the records of independent tests, as each ended. Their finds are among [the bugs](../bugs), and some of their
leads have been mended since. The scripts that they name are not in the repository.

## The core, at `402024df`

### Older leads

- **The venue that ended one cycle short.** waiting-cycle-keeps-given-up-receipts leaves a venue short with no unfinished id. Whether that run met it cannot be known.
- **The SIGABRT at a stop.** Not seen in 667 SIGTERMs under TLS load, 6 episodes of SIGTERM beside failing syncs, or 414 Python exits without `close` while connecting.
  By reading, a clean stop and Python's exit still run AWS-LC's destructors while other threads may live.
- **Liars that tell false times** (up to `f`) and **torn sectors** (43 writes) broke nothing. Only the log's unsynced tail was torn.

### Also held

- Pauses that both clocks count as 73 minutes to 400 days, of one, two or all validators.
- Chains of 1, 2, 3 and 6 validators pay and restart. At 1 to 3, where `f` is 0, a lost disk stalls them.

### Not followed

- By reading, other calls that wait through a `--give-up` keep stale answers too: `withdraw`, `paid`, nets and the gateway. `takers` may then panic ("a certified height has the batch").
- By reading, `resume` of a given-up mandate's second id grants it with no cap, and with no waiting call.
- By reading, the first height after a stall can have an old time and a batch that came later. Only deadlines are guarded, so a lapsed pledge or decree could still act.
- A liar that answers the time truly until a restarted validator with a wrong clock stops waiting, and then falsely. No lab liar does so.
- `/health` says 200 ("it proposes") for over 10 s on a hung disk, and now and then on a very slow one that proposes nothing.
- archive-mends-too-late's script passed twice here, so it cannot show a fix.
- Not tried: over 7 validators, a genesis with a file of accounts, liars in a hand-over, and torn files other than the log.

## The clients, at `402024df`

All runs were on a real chain of four, in a network namespace (`rig.py`).

### What held

- **`storm.py`,** 2 runs: long-lived Python venues, a gateway, four readers of the statement, and PostgreSQL books. It made 15 plain hand-overs, 5 failovers to a lagging replica, 4 full journal disks, and kills.
  All 9,602 answers for 2,671 ids agreed with the log. Each reader had every movement exactly once, and sampled balances in the books were right.
- `GIVE_UP=1`, 1 run with 3 give-ups: 2,626 of 2,627 later answers agreed. The other is the first lead below, which the checker now allows.
- One archive beside three pruned validators: `submit`, `paid`, `withdraw`, `cosign settle`, `statement` and `index` were right at the first try.
- The upgrade from `a7e4c72`, once: paid, half-paid, ordered, empty, withdrawn and co-signed ids, with old and new journals.
- Once each: three signers, a suspended cosigner, and the Java example.

### Seen once, and not scripted

- Python returned `[]` with no error for an unpaid cycle after a give-up. By reading that is `resume` of a given-up withdrawal. For a half-paid one it would return only some receipts, as if it had succeeded.
- `submit` prints "had been interrupted, and is now finished" above "262784 NOT committed".
- A suspended venue cannot withdraw, so it cannot end a cycle or a draft before the council resumes it.

### By reading only

- `cosign draft --directory`, and a gateway that starts in an outage, should share directory-pays-times-100.
- An *ordered* cycle that spans a `--give-up` waits until its timeout, since its first batches are not sent again.
- A `--give-up` between two reads may panic `Venue::takers` or `Statement::next` ("it was learnt").
- Any cycle that names an account which an earlier cycle opened can pay another account after a `--give-up`.
- A Python `min_height` from before a `--give-up` makes reads `not_held` until the chain passes it.
- With a fast clock at the venue, a hand-over makes `settle_by` withdraw a cycle before its cut-off.
- In Python, the first `settle` after the journal's file is replaced reads the cut-off from the old index.
- PostgreSQL with several hosts: a first host that drops packets uses up `call_timeout`. `PGCONNECT_TIMEOUT` and `PGTARGETSESSIONATTRS` are ignored.
- `nonce --save` rewrites its file in place, so a full disk spoils a saved receipt.

### Not tried

A damaged journal disk (I/O errors or a power cut), `variants` (the last test ran it), proxies, wrong clocks, HSMs, lying validators, and the Go example.

## The operator's tools, at `402024df`

### What held
- **`storm.py`: 36 hand-overs at 4, 7 and 10 validators,** 11 of them upgrades from `a7e4c72`. They were plain, `--give-up`, and repairs of real forks, with up to `f` absent.
  `apply`, `history restore` and `history export` met kills at random system calls, power cuts and really full disks, and were repeated.
  Headers, sampled receipts, and audits of every archive and the export agreed. Its cuts are only partial: UDP still reaches the cut validator for some seconds.
  `stalled-export-loses-receipts.py` has a whole cut. Its load is too light to prune much, so it did not show the archives' loss.
- **A successor chain** pays the rest of a partly paid cycle once, and `withdraw` there ends it. Both say `used_before`.
- **Rival hand-overs:** clients that saw both said `forked`, and the chain was recovered on the first side.

### Seen once, small, no script
- The manual's cure for a rival ("Empty their data folders, and `apply` the first migration's `epochs.json`") fails with `forked` on a validator that was already migrated twice, until its own `epochs.json` is removed.
- Validators of two rival epochs link to each other, neither halts, and `tidewater status` exits with 0.

### Leads, by reading only
- `draft --give-up` with no `--height` does not say that its reports contradict each other.
- With `--give-up`, no signer checks that an honest folder can reach the base. A liar's report of one lone height should strand the new epoch.
- `may_go_back_to` compares only heights, so going back can take the lost side of an earlier fork.
- A validator that halted as forked says that it gives up a certificate even on the winning side (`left_out`), which hides the true warning.
- `export-accounts --validator --to-height` writes its file even when not anchored. The check ignores `is_confirmed`.
- A liar beside one cut-off validator should make `not_current` name an arbitrarily old height.
- A sealed folder that was moved aside after `side_unknown`, and is put back after its key has run, converts as never having signed.
- A folder that was `forgotten` passes for drained from its first new proposal on, before the 32 rounds of S5.
- No command reads `given-up-*` files. "Export any history that will be discarded" seems impossible once validators have halted as forked.
- Not tried: `setup`, `keygen`, `report` and `sign` under kills or a full disk, liars in the running protocol, councillors' keys in a token, exports of accounts under administration, moving a folder, and more than 10 validators.

## The fixes to recovery

### What held
- **62 recoveries** (`storm.py`, `storm2.py`, `load.py`) at 4, 5 and 7 validators, each after all were killed under load, lost none of 8,523 cycles' receipts.
  In 53, `f + 1` disks were lost. In `storm2.py`'s 9, up to `f` of those could be intact but absent instead.
  17 were by `migrate all`, 21 on folders that 402024df had just run, and 39 on chains with a hand-over by 402024df. 56 rebuilt heights.
- Every id was repeated from its old journal and a new one: same height, state root and position, and exact balances. No validator said `forked` or `diverged`.
- They included paused or long-dead survivors, power cuts (8), a million accounts (6), `migrate all` killed at renames, and venues, `index` and `history export` that ran on through the hand-over.
  One further run was discarded: the rig's paying accounts ran dry.
- Two plain hand-overs with no start between. A successor keeps a suspension through its own recovery and its next export.
- `audit --api` works with and without a key, and refuses another validator's TLS address.

### Changed tests, by reading
None is weakened without a documented change of behaviour.
- The deleted `a_paid_id_whose_receipt_cannot_be_anchored_is_used_before` lives on in `following/journals.rs:81`, for a lost journal. With the journal it now expects `anchored: false`.
- Cursors over empty given-up heights now go on (`commands.rs`, `test_upgrade.py`). New tests still demand `given_up` after a lost payment.
- Five of seven now need no `--allow-absent`, with a new test for liars.
- Slightly loose: `the_chain_restarts_whatever_the_disks_have_lost...` no longer pins the base, and its check of a rebuilt height is empty if nobody certified it.
  `enact_discarding` consents to everything, and `old_images.rs` to 64 heights more. `no_quorum_signs_away_a_receipt...` strips the rebuilt heights, so it never tries `redo`'s `is_decided` guard.
- The liars of the new tests only hide things, so they miss `lone-height-strands-a-recovery`.

### Seen once, no script
- `export-accounts --to-height BASE` lacks the `suspend` of the hand-over at that base, with no warning.
- `audit --validator 0 --api` at validator 1's `operator_listen` passes as validator 0.
- The manual's keyless audit said NOT ANCHORED on a healthy chain.
- An emptied archive took 12 s to mend 1,800 heights over 11 epochs.

### By reading only
- `--receipt` silently drops a receipt that fails as `GivenUp`, even one that refutes a plain hand-over.
- A test chain with `extra_acks_percent = 0` may have a parcel on only `f + 1` disks.
- If the given-up heights resumed the only other venue and suspended this one, the automatic `suspend` should refuse the recovery.
- Not tried: liars' forged twins in a report, damaged survivors, private successors, wrong clocks, previews, more than 7 validators.

## The fixes to the protocol and the store

### What held
- `storm.py`, two runs of 110 s: 293 sliced nets beside kills of one, two and all, wipes and pauses, with checkpoints every 7 or 25 heights. About 18,700 reads: none went back, differed between validators or showed part of a net. No divergence, and the balances were exact.
- One of those chains was founded by 402024df, killed, run on by the new program, and handed over.
- `damage.py`: four archives, all killed, a bit flipped in every log, three times over. The chain resumed with right balances, and the audit passed.

### Not followed
- At 0.5 Mbit/s, the documented least, even `--in-parts` and 402024df paid one slice in 200 s. Shaping counts TCP's overhead.
- By reading, an overdue parcel may now have one honest holder, which weakens O11. protocol.md admits it.
- By reading, an abandoned net keeps its places for 512 heights. Many venues' large nets at one cut-off share 96 places.
- A slow net that takes longer than the time between checkpoints (about 205 s here) can never commit.
- Not run: old images and the wait after an outage, repaid draws, a cosigner's rights, slow parcels, far validators, liars, `fresh` reads, undo across opened accounts or decrees, lost segments, protocol 9.

## The fixes to the clients and guards

All runs were on real chains, in network namespaces.

### What held
- **`storm.py`,** one whole run of 5 give-ups at random heights, each after a pause or kill of one validator and a kill of all. Two Python venues of one key sent cycles, sliced nets, withdrawals and mandates.
  45 calls waited through a give-up. The 43 that returned agreed with a new client, and 2 were `superseded`. All 250 repeats agreed, and the payee's balance was exact. Mandates' rooms were not checked.
  A run of 8 rounds met my limit of 200 s (a round takes 30 s), and gave no verdict.
- **Freed ids,** with the old journal and a new one: a cycle of three batches, a net, a co-signed trade, a withdrawal and a whole mandate. One undamaged archive beside pruned validators.
- `paid --cycle` on a net with equal lines, a failed trade and an amount above 2^53.
- Three machines that sign one sliced net at once. A half-paid `--in-parts` net, finished without the flag from a new journal.
- `cosign review` against the ledger: co-signing released no pledge by settle, sweep, net or a funder's draw.
- 20 journals, cut or with a flipped bit: all `damaged_journal`, 18 with a working copy, and nothing paid twice.
- The gateway refuses unknown and repeated parameters, and bad cursors.
- Earlier scripts: hsm-exit-segfaults (60 exits), hsm-fork-hangs (40), and waiting-reads-fill-memory with one hostile venue (208 MB).
- one-stranger-behind-the-proxy, with `api_proxies` and haproxy's PROXY v1 and v2: payments took 0.6 s at most.

### Seen once, no script
- An edited cycle under a freed, paid id, with the journal that paid it, is `id_in_use` ("may yet commit"). The manual's table says `id_reused`.
- `GET /health?x=1` is now 400, which breaks a probe that adds a parameter.

### By reading only
- One liar beside pruned validators can deny a freed id's payment, even while an honest archive is merely down (`earlier.rs`).
- After a give-up, a `withdraw --through` is made again only for ids that the journal had.
- An id that was freed twice: `paid --cycle` with a new journal sees only the latest series, which may be a thief's.
- A salvage keeps only the entries before the flaw, where settling.md says "its whole entries". It also keeps any older `JOURNAL.first-N`, and names it as the new copy.
- 1,024 stalled cycles keep a repeat of a finished id waiting.
- A hung HSM blocks `fork` and `exit` with no time limit.
- A PROXY header that is split over segments, or is over 536 bytes, breaks the connection.

### Not tried
Liars, private chains, wrong clocks, `/events` on a slow link, `--directory` with `paid --cycle`, and reads by many hostile venues.

## The fixes to the books

### What held
- **`migration.py`,** twice from each release, in SQLite and PostgreSQL, through five hand-overs, of which two gave empty heights up. Migrated books equal rebuilt ones (seven tables in the last two runs), and pass `books verify`. An old cursor gave each payment once. Statements by time always joined. A publication, a view and a reader's grants survived. An old indexer locks a new one out.
- **The earlier test's `storm.py`,** 45 s with 37 faults: 9,367 movements, 7,886 events and 1,038 statements agreed with its model.
- **`pg_restore` without each table in turn,** once: `books` and `index` refuse for each of eight tables. Five were empty, and `recent_headers` is not checked.
- **An indexer paused for 48 s,** directly and through pgbouncer: another takes over, the first fails on waking, and the books verify. The lock's transaction holds no `xmin`.
- **A `VACUUM INTO` backup beside an old log** was refused in 4 of 4.
- **`matrix.py`** (`matrix.txt`), 66 cases: 38 agree with psql, 24 are let in by `index` alone, and 4 by psql alone. Revoked or expired servers, expired lists and wrong names are refused.

### Seen, and not written up
- Let in, unlike psql: an intermediate as the only trusted certificate, and a server whose `keyUsage` or `nsCertType` forbids serving.
- Refused, unlike psql: a server with only a common name, under an authority with name constraints.

### By reading only
- The upgrade notes `last_rows` from whatever it finds, so it would bless books of version 2 that lack `accounts` or `brought_forward`.
- A column that a user adds to `trades` makes the books disown that table.
- A hand-over within a leap is judged afresh, and may book the fast time if under a minute of the leap is left.
- `host=localhost` with `sslmode=prefer` never uses TLS, though the manual says that every other mode acts as `verify-full`.

### Not tried
Booking times under wrong clocks, narrow links (`straggler.rs`, `/events`), cursors across a real fork or a successor, private chains, client certificates, `sslcrldir`, and a failover.

## Leads from the fixes themselves

- The wait after an outage fails the simulator's demand for progress in 2 of 3,120 fresh seeds. A third seed missed its bound on waits by 60 ms, and was not traced.
- If a `--give-up` plan is signed by some and the old epoch is then run on, liars can show a certificate that it contradicts.
- A plain hand-over can still use an empty height's number again, if a running validator gives no report or lies.
- Of 66 cases of certificates, the books still take 6 that `psql` refuses, and refuse 4 that it takes.
- A binary read `as=page` is served before a validator has rejoined, so it can be of an older height.
- In an outage, the libraries still need `epochs` for a key that the genesis lacks.
- A whole net has not been shown to pass an uplink of 0.5 Mbit/s.
- `crates/sim` draws no hand-over, and the planted faults were not run.

## The later fixes

The last test of `test_late.py` is not quick: it takes 160 s.

### What held
- **core-fixes/storm.py,** 70 s with a checkpoint every 3 heights: 106 sliced nets and 227 small cycles beside kills of one, two and all, wipes and pauses. 6,383 reads agreed and never went back. Balances were exact.
- **Six hand-overs around nets,** five of them `--give-up` with two disks of four lost, during an upload or just after the receipt. Each net was paid once and whole. `audit` and `index` passed.
- 60,000 trades at 2 Mbit/s, through a kill of all validators and a pause of one: 31 s.
- **A suspended key,** before and after a restart of all: paid ids give their receipts to a new journal, a reused id is refused, and new ones are `suspended` within a second. After `resume` it pays once.
- The gateway's `/health` answers in HTTP/1.0, 1.1 and 2, with its length.
- Old images that were shown a receipt: see `tests-checked.md`.

### Seen, no script
- A large PUT with no token over HTTP/2 gives curl a stream error, where HTTP/1.1 gives 401. That may be curl's doing.
- Behind a relay that buffers, a net took about three times its bare upload, so copies may still crowd a thin link.

### By reading only
- After a `--give-up`, books that dropped nothing refuse every later bare `--from height:H`, for ever (`check_start`).
- One machine that signs a net whole beside one that pays it `--unordered --in-parts` should hang as in `half-paid-net-never-ends`.
- With a small `checkpoint_heights`, an abandoned net of up to 16 MB is logged again at each checkpoint, for up to 512 heights.
- On a successor a thief's freed ids are used again, so the venue's own unpaid cycle under one is `used_before`.

### Not tried
Slowing a flood, coalesced syncs under a slow disk or a power cut, a liar's lone height, the gateway at its limit of connections, the books' restore checks, rival hand-overs and previews.

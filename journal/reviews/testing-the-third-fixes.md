# Testing the third fixes: what held, and leads

These are the records of independent tests of `5d4b23dc` and of the fixes after it, as each ended. Their finds are among [the bugs](../bugs), and some of their leads have been mended since. The scripts that they name are not in the repository.

## The core

### Seen, but not shown to break a promise

- **An archive says `not_held`, without `behind`, of a height that it has just certified.** By reading there are two causes.
  - `/v1/headers/H` looks H up, and only then compares it with the last height. A poller meets this several times a minute, even on an idle chain.
  - `Recent` evicts a height of over 16 MiB before the store has it. That lasted up to 260 ms at one validator, with three honest nets and `checkpoint_heights = 16`. `/v1/log` once gave 404 too.
  - Clients fail only if a quorum say so, which I never achieved. See `leads/honest-nets.py` and `leads/new-height-is-called-pruned.py`, which need `loop.py` and `rig.py`.
- **A checkpoint lists a net of one waiting slice twice.** 17 MiB of first slices made a height of 34.1 MiB. `most_batch_bytes` does not count those marks. Memory and readers at 48 to 80 MiB were not checked.
- **`check run -next-core -private -council -schedule storms` could not read its own chain.** It got `credential_required` 2,670 times, and no receipt. One run, not diagnosed.
- **`outlast` made no deep stall at 7 or 13 validators:** the rounds just stopped. It shuns four leaders, so it needs 16.

### By reading only

- `Unanchored` drops a waiting height of over 32 MiB at once. Three tries to wedge an archive with that all recovered.
- 168a5b69: images from a hand-over do not wait for a validator that did not sign but applied later. It may be the only one that knows better.
- e1de4cde: an own parcel with a far lead may pin its segment against pruning, and keep a folder `not_drained`, for up to 4,096 rounds. After 70 s of links at 200 kbit/s, payments were quick at once.
- 563ab5cf: if every validator's newest checkpoint is damaged, the older ones lead nowhere. Three of four recovered (`leads/prune.py`).
- answer-hides-a-leap may apply to decrees too.

### Not tried

- 0d5deb36 and d686825c were read, with no directed test. So were 7ddf1548's sweep and suspended key.
- 57335a57 was read, and covered only by the Go check's recomputed roots.
- aa6c66f7's own case, six paused of 13. Stalls of 50 rounds, where `outlast` strikes. `cordon` from round 48.

## The clients

Scripts need root (`unshare --net`), `rig.py` beside them, and `$PROGRAMS`.

### The books

No wrong amount, balance, row or reference was found. The only find is the changing camt `MsgId`.

### What held

- The earlier `storm.py`, once, with 70 faults and a hand-over: 14,843 movements, 13,368 events and 1,668 statements, in SQLite and PostgreSQL. Its network cuts were left out, since `iptables` is not installed.
- 2,725 queries beside busy indexers, with SQLite's under kills, `VACUUM`, checkpoints and new tables: no false `books_damaged`.
- Journals, receipts, cursors, exports and books of `a7e4c72` and `402024df`, across the migration.
- Books from before a `--give-up`, an export that holds given-up heights, a reused asset number, and a successor chain.
- 108 half-paid cycles and nets, repeated in other modes: plain, pruned and freed. Twelve kinds of id, with old and new journals, after pruning and hand-overs.
- 277 ids through live gateways across three `--give-up`s: none paid twice, none revived, and every given-up one listed.
- A flipped bit in each of a journal's 23 entries. 56 variants of a directory: none misread.
- 7ac312e9: an uplink that falls from 3 to 0.55 Mbit/s, and a paused validator. Every net was paid.

### Seen, and not written up

- At 0.55 Mbit/s with a queue of 150 kB, 1 MB sent `--unordered` or `--in-parts` took 69 to 114 s, and 5 to 8 times its bytes. A whole net took 30 s. One gateway got no receipt in 60 s. The default timeout of 120 s was never reached, but is close.
- A suspended venue's key cannot `index`, read accounts, or repeat a paid `--directory` cycle that names a later account, even from its journal. Frozen L24 says "its key still reads". The changelog makes that deliberate.
- `verify` refuses the body of `GET /cycles/{id}/receipts`, an array, with a misleading message.
- `submit` of a withdrawn id with a new journal says `run: new`.

### By reading only

- A cycle with one expired batch journals none of its receipts, so the guard for resent failures cannot see them after a `--give-up`.
- `begun_since` now counts ids that were in flight together, so equal lines with no reference can be refused falsely as `given_up`.
- A stray batch can still have a net untied, if an earlier batch of that cycle has opened the id.
- `paid --cycle` lists a paid trade as unpaid, if `[net A [T], T]` was paid and the file has `[net A [T, T]]`.
- A given-up `open` of a given-up asset, when repeated, opens an account in whatever asset now has that number.

### Not tried

HTTPS proxies, PostgreSQL's TLS, failover and `pg_dump`, the manual's SQLite restore, ISO's schema, wrong clocks, liars, and an HSM with 150 validators.

## The operator's tools

The scripts need only `python3` and `rig.py`. `fuzz.py` is the random checker, and not a find.

### What held
- **About 40 random recoveries** under load (`fuzz.py`), at 4 and 7 validators. One run began on a7e4c72, and one on 402024df. They mixed plain, `--give-up` and `--height`,
  kills, up to `f + 1` emptied disks, absentees, nets of 9,000 trades, orders, two hand-overs in a row, `retention_mb` from 1, damaged newest checkpoints, and restored archives.
  Each round checked balances, repeated ids with and without the journal, and ran both audits, both exports and `index`. All but the first two short runs, of which one was that of 402024df, also ran `books verify` and `verify`. No difference.
- **One chain through all three releases,** with a council founded, two freeings, an admission, listings, `open_quota` 0 and 2, and a validator that slept through three hand-overs.
  It then went back to protocol 10's and protocol 9's heights, and founded a successor with retired numbers.

### Seen, and small
- On a successor after a `--give-up`, `genesis confirm --list` for venue 0 has 131,087 lines, though it keeps 5 accounts. That fits its listing every retired number.
- `migrate all --height H`, with H pruned, says "make it again with the same `--height`", which it just did.

### Leads, by reading only
- `check_reports` skips its test of the state if the holder's own graph orders nothing (`orders_to` is `None`), though the union may. A drafter might then hide a net's waiting slices.
- The testimony copies a report's vertices and parcels unverified and unbounded, so one liar can make every copy of the plan as large as it likes.
- An export at the base of a `--give-up` has its suspensions but not its retired numbers, so a successor gives those out again.
- A `--give-up` retires no asset numbers. If listings pass again in another order, a repeated `open` gets another asset.

### Not tried
- Real forks. My files put back in place were noticed as `forgotten`, as they should be.
- Split signers, rival hand-overs, pauses and network cuts, a full disk after 563ab5cf, PostgreSQL books, HSM keys, and over 7 validators.

## Bars and freed ranges

### What held
- `churn.py`, one run: 456 ids (333 paid, 77 ended, 46 barred) and 48 revocations raced suspend and resume, under kills and pauses. Then everyone was killed, there was a hand-over, and one disk was wiped. No wrong answer; the balance and the audit agree.
- Bars on ordered, unordered, netted and timed cycles, mandates, decrees and ranges. Revoking ids at the gateway. Concurrent revocations.
- About 50 plain hand-overs: staggered stops, kills, an absentee, two in a row, very short epochs, and three from 402024df.
- A give-up behind a suspension and a rekey: the new key works, and its accounts stay suspended.
- 64386f47, through two successors. A venue's own freed ranges stay ended, for cycles, drafts and the export.

### Seen once, with no script
- Python's `parse_id` and `nonces_of` now take 2^48 to 2^49, and `nonces_of` gives `range(2**64-1, 2**64)`. `5d4b23dc` raised. Revoking prints "nothing was paid under the id", so a mistyped id of 15 digits would pass for a withdrawal.
- A cycle of one `noop` commits under a barred id, and `withdraw` then exits 1.
- `export-accounts --stolen-after 7:1` takes a venue that does not exist. starting.md still says that only ids withdrawn "one by one" carry over.
- One `submit` without `--stolen-after` ends that id for good.
- A validator that is no archive, and applies a hand-over from `epochs.json` only, may lack a height for `audit`. `5d4b23dc` does the same.

### Not tried
Lying reports and forged next-epoch signatures; the scrubber's sync under a power cut; previews; a7e4c72; a bar on a partly paid cycle; a full list of 4,096 bars; two thefts; `--stolen-after 0` after an earlier routine rekey (by reading, it then does nothing).

## Time

### Held
- leads/upgrade.py, twice: decrees and payments on 402024df, kill -9, `606f5247` on protocol 10, kill -9, `--give-up` to 11, and again. Each payment was paid once. The second run also audited: the old and new programs gave one state root.
- A storm of 2 minutes at five validators (18 faults, wrong clocks among the kinds, 507,547 transactions), by core's judge.
- core's answer-hides-a-leap: 0 of 30 pauses.
- A lapsed decree, with three slow and two down of seven, is `decree_expired`. Decrees pass under `core` and `core,parcels`. `collection_depth = 4` works beside a fast clock and a dead validator.
### Not run
- The doubled wait for a far holder was only read. `lapses` also counts waits that ended early, so a liar may pump it to 26 cheaply.
- Liars, the upgrade from a7e4c72, and a drained hand-over.
- By reading, `parcels` stripes take only `terms().deadline`, so a decree there may lack the new rule.

## The books and the salvage

### The first bugs' scripts
17 of 19 scripts exit 0 as they are (TIDEWATER_RELEASED = a7e4c72).
- `backup-never-ends` exits 1: its default is the old `.backup`. With `BACKUP="VACUUM INTO 'copy.db'"`, the manual's advice, it exits 0.
- `storm` exits 1: the venv lacks `psycopg`. With it, it exits 0: 59 faults, 14,117 movements, 11,735 events, 1,014 statements.

### Held
- The first day of books.md, today's and 402024df's. Eight `VACUUM INTO` and eight `pg_dump` backups beside live indexers, across a hand-over: each restored, caught up, verified and gave the same camt.
- camt ids by time and by `height:H@E`, from 402024df through three hand-overs that dropped heights. `--until` with an ended epoch. Offline `--history` is unanchored.
- The fork note in SQLite and PostgreSQL. After recovery the kept books go on, and the lost ones are `given_up`.
- `/events`: `line` equals the books' for 24,727 movements. A stall gives `current: false`.
- 103 randomly damaged journals and about 20 zeroed or cut ones: no lost receipt, double payment or late payment. A lost cut-off holds after a give-up, in `submit` and the gateway.
- A wrong late file leaves a half-paid cycle alone, pruned or not.

### Seen, and not written up
- Rebuilt books give another MsgId for a time among protocol 10's dropped heights. The bug's page admits it, but the manual does not.
- `index --until height:H@E` exits 0 for a given-up H, and the query is then `given_up`.
- A finished late id whose cut-off was destroyed repeats as `superseded`, not `too_late`.

### Not tried
Replicas, private chains, Python, salvage of earlier releases' journals, `cosign review`, `/events` with a fast clock, and a withdrawal that is killed after it is recorded.

## Repeats after a give-up

### What held
- Striking out: cycles of many batches, sliced nets, mixed files, the gateway, Python, journals of 402024df and a7e4c72, and `core,parcels`. New journals then give the same answers.
- Co-signed trades: a paid one repeats, and one with a failure is `given_up` at either signer.
- Calls in flight across a give-up: settle, net, withdraw and `grant_capped`. Two give-ups after SIGKILL during 100,000-line cycles paid the exact sum.
- New journals after a give-up: submit, withdraw, ranges, revocation. Also decrees, audit, index and export.
- Read keys end after copied folders or deleted logs, even if those ran first. New keys and their certificates work.
### Leads, not shown
- A give-up of 402024df expires nothing, even after the upgrade. The API refused a payee's replay of such a batch (`not_permitted`), so it takes a lying validator.
- A byte-full net with a tenth of its trades failed is refused whole as `given_up`. That is documented, but easy to reach.
- `paid` shows a half-paid id's failures without journalling them, so the known bug needs no second journal (by reading).
- Decrees still name the chain id, so a lost one outlives the give-up.
- In `lead-first-audit-times-out.py` (two give-ups under load), the first `audit --validator 0` failed in 2 of 2 runs with `unanswered: validator 0 gave no height 1`. The validator held it, and the one retry passed. A reduced run with no load in flight never failed, on `0d6ab5c1` or `5d4b23dc`. Later runs showed that it is not `audit`'s own. For about 5 s after the repeat of the second cycle, `epochs` and `account` wait too under that venue's key, while another venue's are served at once. That fits a debt in the API's rate limit, and `audit` asks for a status only once. Which request would run up the debt is unknown.
### No time for
Forks and `disputes_from`, a base in the middle of a cycle (my kills left whole cycles), give-ups made by a7e4c72, private chains, pruned history, liars.

## Signing a hand-over

The scripts need only `python3` and `rig.py`. `fuzz.py` (the operators' checker, moved to the manual's steps) and `honest.py` are not finds.

### What held
All at four validators, each operator in its own folder, with `--reports` and `--absent`.
- 16 random rounds of recoveries under load, half begun on a7e4c72 and half on 402024df. They mixed plain, `--give-up` and `--height`, up to two emptied disks, absentees, nets, orders, and two hand-overs in a row. No refusal, lost receipt or wrong balance.
- Drained folders of both releases beside two lost disks. With `--brief`, `draft` says `no_base`, and its advice works.
- A drafter that strips a suspension is refused. Honest plans that repeat one pass, also with a `rekey`, and back into an earlier epoch.
- The `core` preview, on a short chain: `--give-up`, `--height` and plain.

### Seen, and small
- recovering.md, "After lost disks or a fork", has step 5 (venues repeat their ids) above step 4 (sign and apply). Rendered, they are renumbered in that wrong order.
- `would_give_up` tells an empty folder that it "holds or knows of" the payments, and does not name the report that does.
- The new `draft --give-up` takes 402024df's unsigned reports, which `sign` then refuses.

### Leads, by reading only
- `reports_in` silently skips a file that it cannot open (reports have mode 0600), or that was reformatted. An intact signer then judges by no report, even for suspensions, though it was given `--reports`.
- A liar can show some signers a higher report after others have sealed, which costs more than "one more draft".
- A plan has no state if all reporters reach its base, so a late or emptied validator cannot stand in for a reporter that fails to sign.

### Not tried
Real forks, `--split`, over four validators, large states, and the manual's `sh` block verbatim (the rig types the same commands).

## The first bugs' scripts

At `16558915`, 57 of 58 exit with 0, unchanged. The other follows a recipe that the manual has replaced.

What held is in results.md. Not done:
- standby-recipe-pays-twice with the new recipe (`paid --cycle FILE`).
- epochs-file-skips-allow-absent at a size that still needs `--allow-absent`. As it is, it never reaches `apply`.
- Why many-cycles-jam pays only about 170 cycles a second (`5d4b23dc` too; the machine was overloaded).
- An archive mends 256 heights a second, even empty ones on loopback (as long on `5d4b23dc`). It looks like one request per tick.
- Repeats of the scripts that depend on chance, most controls, books, and the storms.
- one-stranger-behind-the-proxy is unsteady: on `16558915` it passed 3 times, but in a fourth run payments took 13.9 and 10.3 s (it allows 15), and my 30 s limit cut it off. On `5d4b23dc` it passed twice, beside two `16558915` runs with like times. It sets up the old proxy, with no PROXY protocol or api_proxies, which CHANGELOG.md now requires. Probably the flood was stronger on the quieter machine; not confirmed. Run it alone on `16558915` and `5d4b23dc`, and with the new settings.

## The later fixes

- dc85ebdb: on a real fork `verify` refuses the lost receipt and passes the kept one, with the archive down, and through four hand-overs, one going back.
- cd3cd96a: camt ids and contents are the same across a hand-over and in one venue's books (`load.py`).
- ec006b12: beside 100,000 stuck lines or a stuck net, all other payments commit within 3 s, also the same venue's (`clocks.py`).
- ece99a93: six nets of 70,000 trades and cycles with short deadlines, under kills and pauses. Chain and books match the clients' record (`load.py`).
- 1deb33ad: what was told `id_reused` stays refused after a `--give-up`, in five variants, and the true cycle pays once.

# Not tried, or not followed up
- The limiter among liars. A slow net among fast ones; I did not confirm that the 40 MiB room filled. The HSM, salvage, half-paid receipts, PostgreSQL, Python's `epochs=`.
- Books on an unnoticed fork's lost side are closed as `given_up`, where `verify` and `paid` say `forked`.

## Left by the fixes themselves

- A sweep with `--rigour cargo` at 4 to 16 validators, of seeds 7330000 to 7330130, did not end on a busy machine. Whether a seed hangs is not known. 1,156 other fresh seeds passed.
- The planted faults of the mempool and of catching up were not run again.
- Under the preview `parcels`, a decree's deadline may not count.
- The smaller rate limit of a costly venue was not measured on real validators.

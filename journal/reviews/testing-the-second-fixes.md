# Testing the second fixes: what held, and leads

These are the records of independent tests of `1598577d` and of the fixes after it, as each ended. Their finds are among [the bugs](../bugs), and some of their leads have been mended since. The scripts that they name are not in the repository.

## The core

### Held, besides `promises-checked.md`
- Power cuts of all, after which only a quorum returns. Odd genesis parameters: one leader, a depth of 8, a checkpoint every 3 heights.
- Amounts of 2^63 - 1, opened accounts and decrees, read in stalls and through kills: 829 reads agreed, and `books verify` passed.
- A validator that took a checkpoint and then became an archive: every nonce and position was right, also after losing its indexes and checkpoints.
- After 120 s of 150 or 400 kbit/s, or 45% loss, between all validators, no new payment waited over 6 s.

### Seen, no script
- A hung disk passes `/health` ("it proposes") for about 13 s, with `proposed_round` 230 behind.
- Two of four clocks 5 s slow give a setback every few seconds (7 in 20 s). That is outside [C], but time.md knows setbacks only as corrections.
- Ten validators with a twin, three wiped and three lagging: heights stood for 8 s more after the wiped ones were cleared to sign.
- At seven, with one liar up, another down and one honest validator down, heights stood until those two returned. That is beyond `f`.

### By reading only
- One hostile venue can hold up to 64 of the 96 places for nets with one tiny slice.
- An old image that comes up with its old clock skips the wait after an outage.
- The scrubber never reads checkpoints or the open segment.
- Compaction removes a segment with no heights. Beside a gap from a checkpoint, the next start may then falsely log "the log is damaged" (`note_loss_in`).
- The stale time after a stall should also put a payment in the previous day's statement.

### No time for
Over 10 validators, floods and memory, torn writes (never drawn), hand-overs inside a record, a genesis with a file of accounts, SIGUSR1, PostgreSQL, HSMs and the previews.

## The clients

Each find failed at least twice, and passed with `--control`.

### What held (one run each)
- **`storm.py`,** 100 s: sliced nets and cycles from rival machines, with cut-offs, withdrawals, killed clients, `EIO` on the journal, and venues' clocks an hour out. There were 25 kills, pauses and cuts of validators.
  All 828 answers for 207 ids agreed with 2.35 million movements and the books. No net was split.
- **`liar.py`,** 150 s with a give-up: one validator's API told 526 lies under its own key. All 106 cycles, trades and withdrawals were answered rightly, as were balances, events and books. It did not lie in consensus.
- The earlier test's `clients/storm.py`, 120 s, with hand-overs and 4 failovers of PostgreSQL.
- 14 oddly saved cycle files were read rightly or refused.
- After a plain hand-over and pruning, a repeat leaves a saved receipt anchored.

### Seen once
- Python's `conclude` waited over 15 s for a cosigner with `patience_s=3`. That may be meant.

### By reading only
- Another file with a past cut-off withdraws the half-paid cycle that has the id, before it says `id_reused`.
- `index` fails with `forked` and does not close the books, so `books` goes on answering.
- `index --history`, with an `--until` that has passed, says `anchored` with no quorum. `--until height:H@E` ignores the epoch.
- `/events` can say `more: false` from `f + 1` stale reads. The cursor stays exact.
- A liar's leaf from before a `--free-from` may make `cosign settle` withdraw a live trade.
- `--receipts` replaces a freed id's earlier receipt.
- In a directory, a stray quote in an unused column swallows the next rows.
- A pooler that spreads queries over a primary and a replica should give failover-misstates-balances with no fault at all.

### Not tried
Power cuts under the journal or SQLite, forks, successors, private chains, HSMs, proxies, earlier releases, and liars beside pruned history.

## The operator's tools

### What held
- **`storm.py`: 58 recoveries at 4, 13 and 16 validators kept all 8395 cycles' receipts.** All were killed, most often under load, and `f + 1` were wiped, absent, damaged or lied by omission.
  In 22 every folder was damaged or copied instead, and in 5 the disks had filled up. Repeats from old and new journals, balances and audits agreed.
- **`epochs.py`: about 28 random hand-overs** that went back across epochs, with orders, sleepers and a live export. No number was given twice.
- **`retire.py`:** after retiring up to 6 million numbers, from all three releases: books, statements, nets, catch-up, audits and a successor.
- **`misc.py`:** a7e4c72, 402024df and today's in turn, with a validator that slept through all. Then a restart from the export alone.
- **`half-paid.py`:** cycles and nets that either earlier release half paid are finished once, on a successor too.
- **`sweep.py`:** `export-accounts`, `report` and `sign` bear ENOSPC or a kill at each writing call.

### Seen, small, no script of their own
- `setup` that meets a full disk or a kill uses up the ticket. The repeat exits 0, but a chain of that one validator does not commit.
- An interrupted `keygen` cannot be repeated (`file_exists`), and leaves no usable contribution.
- A cursor of 402024df fails as `given_up` after a `--give-up` that lost no payment. The error does say how to go on.
- A false `numbers.given` in one report retires every venue's quota: 6 million numbers and about 70 MB a validator, at 60 venues. The code admits it.

### By reading only
- Asset numbers are not retired. If given-up `list` decrees pass again in another order, a repeated `open` gets another asset.
- A liar's lone height that no graph joins should still strand a `--give-up`, as with folders of the first release.
- A signed copy's `state` and `landmarks` are outside the plan's digest.
- Not tried: extreme `set` parameters, councillors' keys in a token, forged twins in a report, wrong clocks, previews, and upgrades at more than four validators.

## The fixes to time and the store

### What held
- `storm.py` (the earlier test's; `CP=3`, founded by 402024df and handed over): 126 sliced nets and 8,694 reads beside kills, wipes and pauses. No read went back, differed or showed part of a net. Balances were exact.
- `protocol10.py`: one chain run by 402024df, `3841c588`, 402024df and `3841c588`, with stalls and kills. Saved headers were unchanged, and both programs' audits passed each time. The load was light.
- `witness.py`: 19 kills of a bare quorum. The lone starter always held the shown header (11 times from one height behind), and served no lower read.
- `far.py`: a liar of four beside a validator 1.5 s away. Plain and timed payments took 3.5 s.
- The earlier scripts stuck-deadline-throttles-everyone and restart-hides-an-archives-loss pass. stall-revives-a-lapsed-pledge showed nothing in the 170 s that I gave it.

### Looked into
- One run of the fast-clock variant left every cycle unanswered, and `stall-hunt.py` once saw an ordering thread die. Very likely my harness: the second run's log shows a SIGHUP as my shell ended, which resumes stopped processes early, so the shim then moved the monotonic clock backwards. The first also spanned a shell's end, but its logs are gone. With the shell kept alive, 16 of 16 were clean.
- The manual's 6.5 GB is unchanged though two periods of heights now stay. Draws on a funder, scaled by 400, came to 3.6 GB. The worst case was not tried.

### Not run (all by reading)
- `damaged-heights` is never synced, and is written only at the scrubber's next step, so a power cut soon after a find may still hide it. Above 65,536 damaged heights, `/health` may pass once those are mended.
- `at_checkpoint` lists a newcomer's last slice twice, even if it gets no place. So a height can exceed `most_batch_bytes` by up to `height_weight`. Its one user, the client's frame limit, has a fivefold margin.
- The next core still orders a plain parcel at a time from before a stall (tests-checked.md).
- One far validator beside one with a thin downlink may slow everyone's rounds, with no liar.
- A witness two heights ahead of an intact disk; `check/rest.py images`; a hand-over while a net waits; a damaged newest checkpoint as the older is retired; slow-net-never-commits' own script; the previews.

## The fixes to keys, ids and the books

### What held (one run each; `explore-*.py` print, and were judged by eye)
- Chains, journals and SQLite books of a7e4c72 and 402024df (which had freed ids) opened, upgraded and audited from the genesis. After another
  freeing, old and new journals got the old receipts, and withdrawals stood. Empty and all-zero old books raised no false alarm.
- Two renewals of a quota, to 160,400 accounts: a wiped validator, SIGKILL of all, both kinds of audit, and `books verify`.
- A suspended key learnt of its sliced net and co-signed trade with no journal. A lone restarted validator served its log.
- A revocation outlasted SIGKILL of all. A closed range outlasted a give-up, for cycles, drafts and signing.
- clients/storm.py, for only 25 s: 6 faults, 172 answers, all right.
- The earlier scripts for failover, the frozen primary, stale `now`, and both successor finds pass. `booking-time-changes.py` exits 2, since the books now close with `books_ahead`, as meant.

### Seen once
- A `--give-up` revives a revoked read key. The only warning calls its id a "cycle" that "may be partly paid".
- A suspended venue cannot revoke a read key, so a stolen one works again between `resume` and the revocation.
- `genesis assemble` refuses a re-keyed venue's contribution that has `free_from`.

### By reading only
- Version 2's `given_up`, `hand_overs` and `asset_kinds` are unchecked too. Without `given_up`, closed books may answer.
- Ranges that an earlier release ended are not in its journal.
- `withdraw --through` that is killed between its commit and the journal's entry leaves no `closed`.
- `/v1/assets` answers a suspended key, though api.md's list omits it.
- A long-running client's `burnt` cache is not cleared by a hand-over that goes back.

### Not tried
Liars, the TLS matrix, proxy headers, the scrubber, private chains, full leaves and the export's joining of gaps, hand-overs that go back behind a freeing, and the gateway.

## The fixes to recovery

### What held, with an honest drafter
- `storm.py`: 14 recoveries in a row after kills under load, with `f + 1` wiped, damaged, absent or lying. No receipt moved, and balances and audits were exact.
- `closing.py`: 24 give-ups with `f + 1` disks lost. 12 were from the first release at 4 validators, 4 at 7, and 8 beside nets of 30,000 trades.
  Each id was paid once, and saved receipts, `nonce`, `history`, `audit`, books, exports and `status` worked on rebuilt heights.
- `explore-plain.py`: 15 plain hand-overs beside an absent validator, from all three programs. Exports from a stalled chain, and the advised `--trust`.
  The absent one often skips a height by a checkpoint, so an audit of it from the genesis says `not_held`. It is no archive, so that is allowed.
- `explore-back.py`: going back past a suspension, a removal and an admission. `explore-put-back.py`: a folder that is put back is forgotten.

### By reading only
- `lying-drafter-undoes-a-net` should need no quorum to do harm. A decided height is signed as an ordinary header, so the liar and one emptied signer make a false certificate, even if the plan is abandoned.
- A split's rank ignores orders. It can force the plan that lacks a `suspend`, or one that the council will not sign. After a fork it picks the busier side.
- `refuse_renumbered` compares sets. If one id opened 4 and 5 on the lost side, and 5 and 6 on the kept side, a repeat that pays 5 passes.
- Going back repeats every suspension, also of re-keyed venues. If that leaves no carrier, `check_offline` should refuse the recovery.
- A report's heights since a waiting net began have no bound in bytes.
- `apply` writes `forgot-in-N` after it converts, so a kill between leaves none.

### Not tried
Previews, private chains, wrong clocks, more than 7 validators, forged landmarks, and co-signed batches of the first release.

## The fixes to ordering

### What held
- **The lot's safety argument,** read line by line: unseen lower tickets, twins with and without tickets, false tickets, judges, the closing rule, the VRF and the version gate. I found no flaw.
- **`lots.py`** makes real stalls with short timers and a ring of slow links. `BASE=200 SLOW=900` reaches 15 to 17 rounds, where lots decide. Kills and kills of all there: anchors, receipts, balances and audits agreed. Two hand-overs at that depth were refused safely. One at 14 rounds went through, as did wipes at 13 and 14. The load was light.
- **Protocol 10,** swapped three times between `563ab5cf` and 402024df, 15 or 16 rounds into stalls.
- **Seven validators with two liars** (split, spoil, estrange): the earlier storm and judge (140,000 transactions), and `lots.py`. Neither was seen to reach a decision by lot, so **liars inside a lot are checked by reading only**.

### Not run
- e1de4cde, d686825c, 0d5deb36 and 7ddf1548's sweep were read, but had no directed run. A withdrawn parcel may take an enclosed message with it.
- The API's line serves the newest first, so a flood of fresh addresses, though fewer than 50,000, may hold a new venue until each has had a turn.
- A nearly whole abandoned net that once had a gap of 124 heights never counts as stalled before it is let go.
- A liar that passes `/health` and hangs on uploads may cost a thin uplink 9 s a slice.
- `Pacemaker::overtime` still reads `leaders_of`, which ignores lots. Decrees after six paused machines. `--give-up` in a lot.

### Notes
- A `bfifo` under 64 kB on loopback needs `gso_max_segs 1`. Without it I saw a false hang of a thin net.

## The later fixes to the clients

### What held (one run each; `explore-*.py` were judged by eye)
- Journals of 402024df, before and after migration: finished, withdrawn and interrupted cycles, nets in parts, `paid --cycle`. Balances were exact.
- Its SQLite books: a statement of 29,481 lines is byte for byte the old one. They upgrade and verify.
- clients/storm.py for 40 s: 10 faults, 292 answers, all agree with the log. It is an earlier test's checker.
- Python: `withdraw`, `close_ids`, `grant_capped` and a following statement across two hand-overs. `withdraw` with one validator down.
  A net of 80,000 trades on 3.2 Mbit/s, and a draft's wait, both outlast `patience_s`.
- HSM: 300 cycles from 40 callers. A hang fails after 30 s, and signing resumes once the call returns.
- Eight earlier scripts now exit 0: given-up-failure, signed-id-reused, half-paid-net, pending-cycle-called-id-reused, councilless-successor,
  old-books-lose-their-trades, stray-quote-pays-another-account, old-successor-repays.

### Seen once
- A stuck Python call never loses patience while any other call of its client is being paid (20 s, `patience_s=3`). The bug's page says that this is meant.
- A stack overflow on the `pkcs11` thread was my shim's fault: it is gone with `-z nodelete`.

### By reading only
- The Rust and Go ledgers seemed to differ over epochs on a private chain. That was the new test's own fault, and it is back.
- `sent_again` counts a later id whose withdrawal was given up as "may yet pay", though the manual exempts withdrawn ids.
- It does not count equal lines. Two equal fees with no `ref` give `given_up`, whose advice drops one that is owed.
- After `given_up` and the withdrawal, `paid --cycle` would list the resent line as unpaid.
- A salvage after a damaged head writes the caller's chain and venue on what may be another's journal.
- A child forked during an HSM's hang can never sign, even after the token is back.

### Not tried
Liars, private chains, `refuse_uncapped` with a real old journal, PostgreSQL replicas, `--save` through links, pruned history, 1,024 stalled cycles, and the Python programs of 402024df.

## Left by the fixes themselves

- Not followed: a false warning of a given-up certificate on a fork's winning side, the old height that `not_current` can name, assets' numbers after a `--give-up`, and an interrupted `setup` or `keygen`. No command reads `given-up-*` files.
- Not tried: `cosign review --key` with a fast clock.
- Hand-overs are drawn among forging liars in `crates/hand-over`, and not in `crates/sim`.
- `books --to height:H` names a millisecond that a later height may share. `index --history` calls its end anchored without asking a quorum.

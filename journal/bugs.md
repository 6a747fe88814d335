# Bugs

Every bug that has been found since `34ef07c`, with its state and what its fix cost. `scripts/check_bugs.py --write` makes this page from theirs.

The numbers come from a review of that commit. **A** is a wrong answer or lost data, **B** a halt or a crash, **C** a long wait, **D** one party exhausting a validator,
and **E** the rest. Other letters, and no number at all, mark what was found elsewhere.

| | What happened | State | What the fix cost |
| --- | --- | --- | --- |
| A1 | [An id was paid twice after a rollback, with a standby, with a slow clock and on a new chain](bug-A1-paid-twice.md) | mended | formats and protocol: an id is a number and no longer text; batches, results, a venue's leaf, the journal and drafts have changed; nonces in JSON are strings |
| A2 | [One wiped disk beside f liars forked the chain](bug-A2-lost-disk-forks.md) | mended | availability: when `n = 3f + 1`, a wiped validator waits for as long as `f` peers neither answer it nor sign vertices |
| A3 | [Two restored backups of four undid a receipt](bug-A3-old-backup-forks.md) | **partly mended** | availability: a folder that is moved to another file system counts as a lost disk, as does one with a damaged watermark, and a start takes 2 s more while any peer is silent |
| A4 | [Proof that a disk was old was ignored if it came after a quorum of answers](bug-A4-late-proof-ignored.md) | mended | availability: a start takes 2 s more while any peer is down or silent |
| A5 | [A venue's program deleted the real journal, if that was put in place after it started](bug-A5-late-journal-deleted.md) | mended | none beyond those of A1 |
| A6 | [A recovery found a second payment, hid it, and advised a third](bug-A6-hidden-conflict.md) | mended | none beyond those of A1 |
| A7 | [A clock that was fast for a second left the chain's time a year ahead](bug-A7-clock-jump.md) | **partly mended** | protocol and links change; availability: the chain waits up to 30 s after a quorum's clocks leap, and beside `f` dead for as long as the others' clocks differ at a start; a signer whose clock is over 2 s slow must reach a quorum of a moving chain to sign a draft; no draft commits while the time stands still, nor afterwards if it is from before; the ordering state grows by up to 22 bytes; a draft of over a minute must have a date |
| A8 | [Damage to restored history was never reported or mended](bug-A8-restored-heights-rot.md) | mended | none |
| A9 | [One bad bit in an index made a sound segment `not_held` for ever](bug-A9-damaged-index.md) | mended | rebuilding reads the segment once, up to 64 MiB, on the thread that serves history to peers |
| A10 | [The books showed an asset named `USD ` as `USD`](bug-A10-books-asset-name.md) | mended | a name that is not one plain word is now in quotes in CSV and in camt.053 too |
| B1 | [Whoever answered at one validator's address halted the chain](bug-B1-relayed-dial.md) | mended | none |
| B2 | [One request of 900 kB killed a validator](bug-B2-receipt-copies.md) | mended | a batch whose answer would pass its caller's share of memory is answered `pending`, and must be sent again |
| B3 | [Liars that led every third round halted the chain](bug-B3-liars-lead-every-third-round.md) | **partly mended** | protocol: the ordering state holds a drawn seed. The graph may hold 294 rounds at 150 validators, and not 192. In a stall every vertex is echoed. |
| B4 | [After one honest validator had been away for two minutes, liars kept the chain halted](bug-B4-halt-after-an-absence.md) | mended | availability: after a stall in which rounds went on, each round takes up to 2.9 s until a height is certified. In a stall every vertex is echoed. |
| B5 | [With `min_round_ms = 0`, a stall of 30 s ended the chain for ever](bug-B5-a-timer-ends-the-chain.md) | mended | none |
| B6 | [One liar and one failed disk stopped the heights for ever](bug-B6-lost-parcel-halts.md) | **partly mended** | protocol change; speed: a parcel waits for one more acknowledgement below ten validators, and at `n = 3f + 1` while `f` are absent |
| B7 | [With more than `f` convicts and lost disks, a stall lasted until operators stepped in](bug-B7-stall-outlasts-its-cause.md) | mended | in a stall of over 10 s, liars can have their hidden first vertices made public, and 184 kB of twins for each second of it |
| B8 | [A validator that came back could chase the chain for ever](bug-B8-catching-up.md) | mended | a validator that is catching up also checks and parks the broadcasts of up to 96 rounds, and signs nothing while it is 16 rounds behind; no format changes |
| B9 | [An archive that fell behind the others' retention never caught up](bug-B9-archive-never-catches-up.md) | mended | none; other validators fetch as before |
| B10 | [One validator's malformed API host made every client refuse the chain](bug-B10-bad-api-host.md) | mended | none |
| B11 | [A stranger took every file descriptor](bug-B11-descriptors.md) | mended | under a limit of 1,024 descriptors the API keeps about 110 connections of each kind, where it kept 256; at the unit file's 8,192, about 1,850 silent ones for 2,048 |
| B12 | [One liar made Python's calls fail with a raw TLS error](bug-B12-python-raw-tls-error.md) | mended | none |
| B13 | [A validator that started with a fast clock refused every credential](bug-B13-clock-at-start.md) | mended | a credential that was taken while the clock was fast can be taken once more, when its time comes, by a later run of that validator that has lost or dropped [its record of them](bug-S4-credential-from-the-future.md) |
| B14 | [A `chmod` of its journal stopped a venue for as long as its longest draft lived](bug-B14-chmod-stops-venue.md) | mended | none beyond those of A1 |
| C1 | [Silent leaders that were first in line made cycles wait 14.5 s, over and over](bug-C1-silent-leaders.md) | mended | protocol: more leaders get strikes, and the line for vacancies is drawn |
| C2 | [Lying primaries let a few honest validators order in private, and the heights stopped for 13 s](bug-C2-private-heights.md) | mended | none beyond that of lockstep |
| C3 | [A restarted validator fetched rounds from each near liar in turn](bug-C3-slow-sources.md) | mended | every other request for whole rounds goes to a peer that may be far away |
| C4 | [Three seeds of the simulator waited for longer than their bound](bug-C4-slow-seeds.md) | mended | none |
| C5 | [Liars can make a cycle wait for longer than 6 s](bug-C5-waits-over-six-seconds.md) | **partly mended** | none beyond that of lockstep |
| D1 | [One venue with no money made the executor keep 2.5 GB](bug-D1-executor-memory.md) | mended | after a stretch of over 65,536 versions in one buffer, the next allocates it again |
| D2 | [One or two venues made everyone wait for seconds, by amendments that changed nothing](bug-D2-amendment-flood.md) | mended | protocol: amendments in random order weigh 1,046 and not 22, so 1,024 of them fill a parcel; sorted by account they weigh as before |
| D3 | [Venues could take every validator past its memory, by meters or by profiles](bug-D3-quota-memory.md) | mended | protocol: a genesis that names no `open_quota` gives each venue 100,000 numbers, and not 1,000,000; a checkpoint's profiles are decoded twice, and those of single accounts are encoded again for each hash of their page |
| D4 | [Liars could take a validator past 800 MB through its links](bug-D4-link-memory.md) | **partly mended** | version 5 of the links; a message of over 218 KiB may wait for another lane's; an answer may be dropped when peers leave 32 MiB unread; the advice is 8 GiB for everything, and no longer 2 GB |
| D5 | [Liars and a hostile venue filled memory with parcels that were already ordered](bug-D5-flooded-parcels.md) | mended | ordering waits while 64 MiB of parcels await certificates; above 32 MiB, a peer that asks for a certified parcel must take its height instead |
| D6 | [Overload alone took validators past their bound on memory](bug-D6-overload-memory.md) | **partly mended** | the heap grows by small pages after the start, which an earlier trial put at 3% of the processor time, and 14% under `pests`; beyond 8 MiB, batches that wait are decoded again, which by an earlier measure is about 20 ns a transaction |
| D7 | [One venue denied all the others large receipts and the log](bug-D7-full-pool.md) | mended | a pool can be exceeded by 1/128 of it, and one more answer or height, for each venue and for its readers; that for bodies by 4 MiB for each, or 250 MB for sixty |
| D8 | [A venue could have honest carriers treated as liars](bug-D8-expiring-batches.md) | mended | a batch that expired under 2 s ago is charged to its venue's rate limit, and no longer to its carrier's budget for waste |
| D9 | [A stranger locked out a venue or took the API's thread, and three venues took its workers](bug-D9-api-thread-and-workers.md) | mended | a stranger that owes over 5 s of work has each connection closed after eight requests, and a stranger's first 16 KiB take 16 ms or so; a venue pays for each index that its old nonces search, and for its connections' time, so one reader of the log got 30 to 40 MB/s where it got 52 |
| D10 | [A venue could stop another's camt.053 statement for good](bug-D10-camt-spoiled.md) | mended | a movement of 19 digits is several entries; an asset with over 5 decimals needs `--smallest-unit` |
| D11 | [An archive kept liars' junk for ever](bug-D11-archive-keeps-junk.md) | mended | an archive writes the heights of a segment a second time if they are under half of it, which at 150 validators is usual |
| E1 | [`genesis.toml` was never synced](bug-E1-genesis-not-synced.md) | mended | two syncs for each file that is saved |
| E2 | [The operator's port answered any `Host`](bug-E2-operator-host.md) | mended | `operator_listen` can no longer be called by a public DNS name |
| E3 | [The independent check passed runs that broke promises](bug-E3-the-check-could-not-fail.md) | mended | none |
| E4 | [Two fault tests reached their case only by luck](bug-E4-checkpoint-crash-by-luck.md) | mended | none |
| E5 | [Two checks could fail by chance](bug-E5-tests-that-fail-by-chance.md) | mended | none |
| H13 | [Beyond its capacity, a chain that is short of CPU commits less](bug-H13-overload-collapses.md) | **partly mended** | while 4 MiB are under way, liars can add 16 rounds to the wait of a batch that they sit on, or 32 with a hostile venue; at 200,000 tx/s among 13, `smother` took p99 from 2.1 to 3.2 s, and at 40,000 nothing changed |
| H17 | [Liars could stretch the fetching of a checkpoint, and of long heights](bug-H17-stretched-catching-up.md) | **partly mended** | with no liars, heights of 40 MiB took 440 s to fetch and not 244 (at the default limit of 16 MiB, no longer than before); one more long answer may be in memory; with no liars, a checkpoint that few peers hold took 160 s and not 132 beside other offers |
| H18 | [Liars' junk pushed committed history off the disk](bug-H18-junk-shortens-history.md) | mended | a full folder rewrites the segments that are mostly not heights, as an archive does, and so keeps more files |
| H21 | [One liar keeps a reader of the log as far behind as its clock is slow](bug-H21-reader-with-a-slow-clock.md) | no bug | none |
| P12 | [Damage to the last write, with a loss of power, passed for an old disk](bug-P12-damaged-last-write.md) | mended | speed: each proposal waits for a second `fdatasync`, which took 0.9 ms beside the log's 1.7 on a busy virtual disk |
| P13 | [More than f lost disks stop the chain, and the override could contradict receipts](bug-P13-more-than-f-lost-disks.md) | **partly mended** | none beyond that of A4 |
| R9 | [A validator that an old disk image led to sign twins served no reads for minutes](bug-R9-convicted-serves-no-reads.md) | mended | none |
| R12 | [After a restart, a validator carried batches that had committed long ago](bug-R12-old-batches-after-a-restart.md) | mended | a start copies the used nonces once; a batch whose nonces the genesis has used is told `not_held` after 2 s, as one at a pruned height is |
| S2 | [Anyone can hand out the addresses that a validator has left](bug-S2-old-addresses.md) | **partly mended** | format: a move has a `serial`, and a genesis with one has `signatures.serials` |
| S4 | [A copy of a credential from the future works after a restart](bug-S4-credential-from-the-future.md) | **partly mended** | a file in the data folder, of up to about 220 kB for each venue, and an unsynced write for each signed credential |
| S5 | [A flood from many addresses can keep a venue's new connections out](bug-S5-floods-from-many-addresses.md) | **partly mended** | while over 256 addresses hold strangers' connections, one from a new address waits in line, about 2 ms for each address ahead of it |
|  | [A boot made the only witness forget a loss that it had already seen](bug-a-boot-forgets-a-known-loss.md) | mended | 32 more bytes in the note; a boot no longer ends the reports of a validator whose loss was never recorded; speed: two more syncs whenever the running time is over 3 s ahead of the stamps and has gained a second on them, as after any such stall, and once a second while the time stands still; the file then takes a second page |
|  | [Beside f liars, a draft can expire while a booted validator holds it back](bug-a-boot-holds-drafts-back.md) | **open** | none |
|  | [A Rust reader that dropped its wait within each round trip never got the log](bug-a-busy-reader-never-gets-the-log.md) | mended | one task for each request of the log, which outlives a dropped reader by 7 s at most |
|  | [A busy validator fetched parcels that it already had](bug-a-busy-validator-fetches-what-it-has.md) | mended | none seen; the simulator's check for spinning now ends a deep overload sooner |
|  | [A link that went for a moment let old images fork beside the only peer with the heights](bug-a-certificate-is-asked-for-once.md) | mended | availability: a start waits its 2 s for a peer that claimed more heights and then lost its link |
|  | [A validator that had executed a checkpoint's height could never get past it, which halted the heights](bug-a-certificate-that-cannot-be-used.md) | mended | in that case it downloads a checkpoint whose state it has, and its log lacks the heights before it, as after any checkpoint |
|  | [A stopped chain waits 30 s more after the slow clock that held it up is put right](bug-a-clock-put-right-is-on-trial.md) | **open** | none |
|  | [A peer on an old image, beside f liars, made a convict serve old reads](bug-a-convict-believes-an-old-peer.md) | mended | none |
|  | [An honest validator's log could end inside a height, which looked like a lie](bug-a-cut-height-looks-like-a-lie.md) | mended | none |
|  | [While its proof was delayed, a liar could fill an honest peer's stock, and stop the rounds for good](bug-a-delayed-proof-fills-an-honest-stock.md) | mended | none |
|  | [A good draft that was given again was refused as postdated](bug-a-draft-given-again-is-postdated.md) | mended | none |
|  | [One dropped challenge kept a validator that is never cited from serving reads](bug-a-dropped-challenge-keeps-reads-shut.md) | mended | a challenge of a few bytes each second to a linked peer that has not answered, or has forgotten |
|  | [A start took a failed call to the disk for an answer](bug-a-failed-call-passes-for-an-answer.md) | mended | availability: a validator whose `watermark` has a bad sector does not start until that file is removed, and any start ends with `disk_failed` if a read of the last segment fails and then works |
|  | [At a first start, validators warned that right clocks were 57 years off](bug-a-false-warning-of-the-clock.md) | mended | none |
|  | [A liar and a clock that was 1.6 s fast could end every draft](bug-a-fast-clock-ends-drafts.md) | mended | a loss of up to about 2 s is not recorded, where it was 1 s, so validators that start forget that much |
|  | [After a fast clock, a venue's credentials stayed stale even after a restart](bug-a-fast-clocks-floor-outlasts-a-restart.md) | mended | a start forgets all but each venue's last 512 credentials from over a minute ahead, so [the rest can be taken once more](bug-S4-credential-from-the-future.md#what-is-left) when their time comes |
|  | [A height that took over 7 s to arrive was never read](bug-a-height-had-seven-seconds.md) | mended | a liar that begins a height and stalls can hold a reader for up to 28 s and not 7 s, and can put off `used_before` by 24 s |
|  | [One near liar had the command's withdrawal of a large cycle time out at every try](bug-a-large-id-meets-the-timeout.md) | mended | `--timeout` no longer bounds a whole run, but the wait for each receipt, height or account that it fetches. The liar can still make the run slow |
|  | [One liar's false offer could throw away a checkpoint that was nearly fetched, again and again](bug-a-late-offer-throws-away-a-download.md) | mended | a turn can now be longer, for liars too: twice the time that a download ran with no rival or no doubt, and it stays long until a checkpoint is complete |
|  | [A fetched parcel that took over 4 s could be dropped](bug-a-late-parcel-is-dropped.md) | mended | none |
|  | [One near liar had every draft of a net expire before it was handed over](bug-a-net-expires-as-it-is-drafted.md) | mended | `draft` takes one more round trip to `f + 1` validators, and says that an id is in use only after it has read the accounts |
|  | [A genesis could name an asset so that its books could not start in PostgreSQL](bug-a-nul-in-an-assets-name.md) | mended | a genesis with a NUL in an asset's name no longer loads |
|  | [A slow reader of the log never learnt why a validator had panicked](bug-a-panic-is-pushed-out-of-the-log.md) | mended | after a panic, other threads that log wait with it, for up to 4 s |
|  | [Liars kept a returning validator from asking honest peers for a height, and so halted the heights](bug-a-peer-that-once-lacked-a-height.md) | mended | while the next height does not come, a peer that has pruned it is asked again every 10 s |
|  | [A test of the lab failed when its kill came half a second late](bug-a-pest-outruns-the-kill.md) | no bug | none |
|  | [A start that was refused for want of times of birth made the validator forget](bug-a-refused-start-forgets.md) | mended | none |
|  | [A restart ended the override's wait for a certified height](bug-a-restart-ends-the-wait-for-the-only-disk.md) | mended | format: one more small file in the data folder, written only under the override |
|  | [A validator that had lost its log did not report it, and a liar settled an old draft](bug-a-restored-witness-reports-nothing.md) | mended | a validator that has forgotten what it signed acknowledges no draft and reports lost time for 16 heights, as after a boot, so beside `f` liars it ends the open drafts; so does one that first starts after the chain has, or whose process starts again within those heights; a failed write of the note stops the validator |
|  | [A validator with a right clock stamped a leap that was on trial](bug-a-right-clock-stamps-a-leap-on-trial.md) | mended | none |
|  | [A checkpoint that only the log needed was put together beside the state](bug-a-second-state-for-the-log.md) | mended | none |
|  | [SIGTERM during a start did not end a validator with 0](bug-a-signal-during-the-start.md) | mended | none |
|  | [A liar and one slow clock stopped a running chain](bug-a-slow-clock-stops-a-running-chain.md) | mended | protocol change; when fast clocks are put right, the chain's time runs on ahead until at most `f` are left, liars included, where it used to stop at about half |
|  | [The override gave up an honest holder whose rounds were still coming, and contradicted receipts](bug-a-slow-holder-is-contradicted.md) | mended | [a liar can again delay the override](bug-dripped-rounds.md) by five minutes for each lost round that it holds |
|  | [A liar or a hostile venue could renew a standby's wait for ever](bug-a-standbys-wait-never-ends.md) | mended | a standby may copy one batch of each venue in 64 rounds, even on an overloaded chain |
|  | [A start on a full disk could cut off the last vertex that it had signed](bug-a-start-cuts-a-large-last-vertex.md) | mended | none |
|  | [A start forgot time that was lost in a stall, so an old draft committed late](bug-a-start-forgets-lost-time.md) | mended | protocol change; availability: every open draft ends if more than `f` validators' machines start together, or one does beside `f` liars, and so does one that is made in about the next second; after such a start a validator acknowledges no parcel with a draft for up to 16 heights |
|  | [A peer that was about to learn that its image was old led a wiped validator into a fork](bug-a-starting-peer-vouches-for-its-image.md) | mended | availability: a wiped validator waits until the peers that it needs are cleared to sign; each start answers every peer twice |
|  | [SIGTERM was ignored while a SIGHUP waited for the genesis](bug-a-stuck-sighup-blocks-sigterm.md) | mended | none |
|  | [With 150 validators on one disk, a cycle is no longer always final in under a second](bug-a-third-sync-slows-a-shared-disk.md) | **open** | none yet |
|  | [A long wait for the other API thread could make a spent credential good again](bug-a-wait-for-a-lock-revives-a-credential.md) | mended | none |
|  | [A start at a chain's first heights was not reported, and an old draft settled](bug-a-young-chain-reports-no-start.md) | mended | what [a start costs](bug-a-start-forgets-lost-time.md) it now costs at heights 0 and 1 too, for a validator that has signed before or may have |
|  | [After a bad spell of the network, liars could have honest validators suspected for 10 s](bug-accusations-outlast-a-storm.md) | mended | on a bad network, or beside a few slow validators, a liar that withholds is trusted again after 2 s, and not 10 |
|  | [Once a quorum's clocks had been fast, one clock could always take the time there again](bug-agreed-time-stays-ahead.md) | mended | availability: if most clocks are slow for so long that the chain's time moves with them, then putting them right is a leap, and the chain waits up to 30 s |
|  | [An id that had ended seemed open, in other ways in each language](bug-an-ended-id-seems-open.md) | mended | none |
|  | [`tidewater nonce` seemed to say that a paid id was unused](bug-an-id-taken-for-a-nonce.md) | mended | none |
|  | [A machine whose uptime stood still hides lost time, and an old draft settles](bug-an-image-hides-lost-time.md) | **partly mended** | availability: a pause of over 4 s counts as a start of that machine, and so does a leap of its clock that a quorum bears out, so every open draft ends if a quorum's clocks leap |
|  | [A peer on an old image, beside f liars, made a returning validator serve old reads](bug-an-old-peer-opens-reads.md) | mended | none |
|  | [Liars kept a validator on their own checkpoint, though all the honest offered the one that it needed](bug-an-ordered-checkpoint-is-no-rival.md) | mended | none |
|  | [A validator hung when nobody read its log](bug-an-unread-log-hangs-a-validator.md) | mended | a reader that is 1 MiB behind loses lines, a kill loses those still queued, and an exit or a panic waits up to 4 s for a stuck reader |
|  | [Python called a trade `id_reused`, and then gave another trade's receipt for it](bug-another-trade-passes-for-ours.md) | mended | none |
|  | [`used_before` was said while an archive's receipt was on its way](bug-archive-answers-too-late.md) | mended | `used_before` takes up to 5 s longer in Rust if some validator is silent |
|  | [A file's name made `audit` panic](bug-audit-panics-at-a-name.md) | mended | none |
|  | [Validators that had yet to reach a height were taken to have pruned it](bug-behind-is-taken-for-pruned.md) | mended | the refusal of a lookup has a new field |
|  | [Liars that claimed every height stopped the heights for ever](bug-boasts-stop-the-parcels.md) | mended | none |
|  | [The books said that a venue which does not exist held nothing](bug-books-of-an-unknown-venue.md) | mended | one more column in the table `books`. In books that were started without it, a real venue gets the error too if neither it nor a later one has had an account |
|  | [A clock that was put right kept its validator silent for 30 s](bug-clock-put-right.md) | mended | none |
|  | [A journal that had been closed stayed `journal_busy` while another thread started a child process](bug-closed-journal-stays-busy.md) | mended | none |
|  | [One lost disk beside `f` convicted liars stopped the chain, though they went on signing](bug-convicts-beside-a-lost-disk.md) | **partly mended** | none within `f` faults. Beyond them, liars can have up to a third of a stock cited by each honest validator, and by arithmetic prolong that stall by up to 14 minutes |
|  | [Convicts' vertices that the asker held filled every answer, and so halted the heights](bug-convicts-fill-every-answer.md) | mended | speed: an answer that takes several parts because of convicts is up to 448 KiB longer, and may repeat some of itself |
|  | [Convicts cut what a returning validator gained from each round trip to a third](bug-convicts-slow-a-return.md) | mended | speed: such an answer is searched for once more, and twins that are only guessed at go in smaller parts |
|  | [Over a narrow link, copies of a large height kept each other from arriving](bug-copies-of-a-height-crowd-each-other.md) | mended | none; in Rust, a call that needs another signing's batch now waits for it as it does for a receipt, and no longer ends after `read_timeout` |
|  | [Three kinds of copied folder passed for the validator's own](bug-copies-pass-for-images.md) | mended | speed: each sync also makes a file and syncs the folder, which added 1.4 to 10 ms in a script of those calls, on a busy virtual disk, and [24 to 44 ms to a cycle's p99](attacking-the-watermark.md#what-the-third-sync-costs) at 31 validators, and [about 240 ms at 150 on one disk](what-the-fixes-cost.md#a-third-sync-in-each-round), which takes it past a second; availability: a real chain's validator refuses a file system with no times of birth, and a folder that is moved to another file system before its first start counts as a lost disk |
|  | [Three more kinds of copied folder passed for the validator's own](bug-copies-without-a-birth-pass.md) | mended | availability: on a real chain, a watermark that is missing, or whose note of its birth is damaged, counts as a lost disk, and so does a crash in the first sync after hard links were made |
|  | [Validators that had been cut off helped liars to settle an old draft](bug-cut-off-validators-take-an-old-draft.md) | mended | protocol and format change: up to three more bytes in the acknowledgement of a draft; availability: a draft needs `n − f` validators that acknowledge it, where `f + 2` could be enough, so liars and one far validator keep it out; speed: a draft waits for those, drafts and plain batches take turns at a carrier, and liars that carry a draft can have suspects cited and echoed at any size of committee (up to 52 ms more at the median, at 7 and 13 validators; larger ones were not measured) |
|  | [A draft with a damaged account number passed `cosign review`, and said less than it had](bug-damaged-draft-passes-review.md) | mended | none |
|  | [Damage to both the end of the log and the watermark passed for a torn tail](bug-damaged-tail-and-watermark.md) | mended | availability: a validator whose watermark is damaged or removed just after a loss of power may count as a damaged disk |
|  | [Leaders that went dark just before their turns stalled the chain for a round each](bug-dark-leaders-cost-a-round-each.md) | mended | protocol: a round of the rotation has `f + 1` slots, and not one |
|  | [A liar that drips pruned heights puts off the checkpoint that all the honest offer](bug-dripped-heights-put-off-a-checkpoint.md) | **open** | none yet |
|  | [A liar that alone holds certified heights can stretch a start by 30 s for each](bug-dripped-heights.md) | **open** | none |
|  | [A liar that shows lost rounds one by one delays the override by five minutes for each](bug-dripped-rounds.md) | **open** | none |
|  | [An honest validator took batches, and answered with an empty body](bug-empty-response-to-a-submission.md) | mended | a party can pass its share of open requests by one piece of each response to a submission |
|  | [The example venues once withdrew from a deal in a test](bug-example-deals-on-a-starved-machine.md) | no bug | none |
|  | [The example seller said that a deal had not settled, after it was paid](bug-example-seller-denies-a-payment.md) | mended | none |
|  | [The example seller said that a deal had settled, when another trade had its id](bug-example-seller-takes-another-trade.md) | mended | the example seller needs the chain to repeat a deal that its journal has, as the buyer always did |
|  | [The lab's `exec` gave no report for a trace that `run` passed](bug-exec-stops-at-a-refused-line.md) | mended | none |
|  | [An export that wrote nothing said that history was exported](bug-export-claims-what-it-lacks.md) | mended | none |
|  | [Liars' false draws kept Python from a receipt, at every new start](bug-false-draws-hold-up-python.md) | mended | Python reads each true result twice, first without its draws |
|  | [Liars' false meters used up the patience of Python's reads, and false draws still cost seconds](bug-false-meters-hold-up-python.md) | mended | Python reads each true page of profiles twice, first without its meters |
|  | [Liars and one far validator keep every draft out](bug-far-validator-keeps-drafts-out.md) | **open** | none yet |
|  | [The Python package could not draft a trade on a machine whose clock was fast](bug-fast-clock-cannot-draft.md) | mended | none; `draft` no longer waits for a commit |
|  | [Liars that filled every step kept an honest debtor's parcel unread](bug-full-steps-leave-debtors-unread.md) | mended | speed: a step that has checked its 512 KiB of parcels now reads debtors' too, and up to as much again of their old ones |
|  | [Liars that hide large vertices could keep a busy validator from coming back](bug-hidden-vertices-outrun-a-return.md) | mended | a new message between validators and one byte in a fetch; a victim of hiding may fetch for longer before a peer relays to it |
|  | [Liars had honest validators spread their twins, and so stopped the rounds for good](bug-honest-validators-spread-liars-twins.md) | mended | none |
|  | [Old images forked beside a peer that held later heights, and none of their vertices](bug-images-contradict-a-peer-without-vertices.md) | mended | availability: a start waits up to 2 s for heights that any peer claims; a true certificate whose heights are held back delays it by 30 s, if it is over 16 heights above its own; one that far behind catches up before it is cleared to sign |
|  | [The lab reported a duplicate share of `NaN` as a missed target](bug-lab-misses-a-share-of-nothing.md) | mended | none |
|  | [On a busy machine, a run of the lab took more disk than `--disk-mb`](bug-lab-outgrows-its-disk.md) | mended | a run whose history does not fit its disk makes more checkpoints |
|  | [Python never finished reading a large height on a busy machine](bug-large-height-is-never-read.md) | mended | a Python client verifies one height at a time, and a validator that is silent holds up a search of history for 5 s and not 2 s; a reader of `log` now parses a batch's transactions itself, when it first looks at them |
|  | [Python drafted a trade that Rust refused as too large](bug-largest-trade-differs.md) | mended | a trade in Python may have 69 bytes less for each cosigner |
|  | [A short leap of the clocks could escape its trial](bug-leap-without-trial.md) | mended | availability: after a quorum's clocks leap by less than 34 s, the chain waits up to 4 s longer |
|  | [Liars could make the Rust client hold gigabytes](bug-liar-bloats-the-client.md) | mended | none |
|  | [A validator that lied in HTTP itself could take a client's thread, sockets and memory](bug-liar-in-http2.md) | mended | the Rust client reads 16 kB a second of what answers nothing, and shows 500 plain characters of a refusal; the Python package takes 4 KiB of a response's headers |
|  | [After a bad network a returning validator asked only the liars, who kept it behind](bug-liars-are-asked-alone.md) | mended | while at most `f` of the peers that have the next height owe nothing, peers are simply asked in turn, as they were before |
|  | [Liars that echoed a lone peer's height cut the wait for it to 2 s](bug-liars-echo-a-lone-peer.md) | mended | availability: any validator that starts over 16 heights behind is cleared to sign only once it has the heights that it was shown, or none has come for 30 s |
|  | [Liars could end every draft by making one validator skip rounds](bug-liars-end-drafts-by-skipped-rounds.md) | mended | none |
|  | [Liars could fill the queue of the thread that serves history](bug-liars-fill-the-history-queue.md) | mended | a request that still waits when its peer sends the next is not answered |
|  | [Liars that knew a validator's clock won every lot for its fetches, and so halted the heights](bug-liars-foresee-the-lot.md) | mended | none seen |
|  | [Liars that answered first kept a long height from a returning validator for half an hour](bug-liars-get-the-room-back.md) | mended | none was seen |
|  | [Liars could grow their stocks of twins by having one honest peer charged](bug-liars-grow-the-stocks.md) | mended | two more kinds of message. While a stock is full, up to 22 kB a second goes to each peer. Twins that outweigh the stocks come more slowly: in 20 scripts the longest wait was 34 s, where that script had taken 10 |
|  | [Liars handed a range of heights to each other, and served one a second](bug-liars-hand-on-a-range.md) | mended | a peer that once failed to give old heights is asked last until it next gives some, the validator is within 64 heights, or [too many owe](bug-liars-are-asked-alone.md) |
|  | [Liars and a hostile venue kept an honest carrier in debt, so that a batch there was never ordered](bug-liars-indebt-a-carrier.md) | mended | speed: a liar in debt can have 64 KiB of waste read in a round, where its budget is 6 kB, if a batch in that parcel stays unordered for 12 rounds. A hostile venue could always give it more. |
|  | [Liars that served one height at a time kept an archive behind for ever](bug-liars-keep-an-archive-behind.md) | mended | none |
|  | [Liars keep the request for the next height from the honest, which halts a chain that needs the asker](bug-liars-keep-the-next-height.md) | mended | speed: in scripts of its earlier forms, an archive on a thin link in a stalled chain took 23 s and not 12, and catching up from a lone holder up to 47% longer |
|  | [A liar that served all but the last heights cut the wait for a lone peer to 2 s](bug-liars-serve-all-but-the-last-heights.md) | mended | availability: a validator that starts over 16 heights behind waits for one certificate from each peer, however near it has come. Liars can show theirs one after another |
|  | [Liars could take a validator from an honest peer's checkpoint to their own](bug-liars-stand-in-for-sponsors.md) | mended | none |
|  | [Liars that hold many of a venue's batches can use up its rate limit](bug-liars-use-up-a-venues-limit.md) | **partly mended** | all carriers together may send one `venue_window_mb` of a venue's in 64 rounds although it is over its limit; for 1,024 rounds after a lapse a flood gets up to about 20% more in a model, and on a full chain it can have twice as much under way |
|  | [Liars used up a returning validator's requests, and so halted the heights](bug-liars-use-up-the-requests.md) | mended | 32 requests for history can be under way, and not 16, so up to 32 MiB more may be on its way to a validator that fetches both heights and a checkpoint |
|  | [Liars could still use up the override's wait for the only disk](bug-liars-use-up-the-wait-for-the-only-disk.md) | mended | none, since a later fix has replaced this one |
|  | [A power cut on Btrfs could pass for a restored backup](bug-lost-time-of-birth.md) | mended | a copy whose time of birth is over ten years from the original's passes for an image |
|  | [A test of memory counted another test's backtrace](bug-memory-test-counts-a-backtrace.md) | mended | none |
|  | [Near liars that stalled kept Python from reading or drafting, at every try](bug-near-liars-stall-every-read.md) | mended | after one validator has failed a read, the next may be a far one |
|  | [In a stalled chain of many, the only disk was never asked for its checkpoint](bug-never-asked-for-its-checkpoint.md) | mended | in a stall, a peer that has lacked a height is asked for one part of a checkpoint, if one is being fetched, before it is asked for heights again |
|  | [A liar could keep a start from ending, by showing each new certificate](bug-new-certificates-stretch-a-start.md) | mended | none |
|  | [Over a narrow link, one liar or a second archive kept a height from a venue at every try](bug-no-honest-validator-has-the-link.md) | mended | `used_before` takes up to 6 s longer (now 24 s) if one validator gives the receipt and others stall over its height |
|  | [Liars and a bad network can leave a height in no honest log, and an archive then never catches up](bug-no-honest-validator-logs-a-height.md) | **open** | none yet |
|  | [An answer that was out of date got convicts cited, with only `f` faulty](bug-old-answers-get-convicts-cited.md) | mended | none |
|  | [One near liar kept a venue from hearing `too_many_runs`](bug-old-leaf-hides-a-full-one.md) | mended | `f + 1` reads every 8 s while a cycle is being dropped |
|  | [One liar could keep a venue with a slow clock from settling](bug-old-proof-of-expiry.md) | mended | one read of `f + 1` validators before a batch is signed again |
|  | [A venue can put honest carriers in debt by handing the same batch to all of them](bug-one-batch-indebts-every-carrier.md) | **open** | none yet |
|  | [One hostile counterparty could stop the example venue's whole day](bug-one-deal-stops-the-example.md) | mended | none |
|  | [One dropped connection to the only archive ended Python's log at once](bug-one-dropped-connection-ends-the-log.md) | mended | a page that nobody holds again takes the whole patience to fail, and each validator is asked for it up to once a second meanwhile |
|  | [One dropped connection to the only archive had Python say `used_before`](bug-one-dropped-connection-hides-a-receipt.md) | mended | a read of a pruned height takes up to 5 s longer if some validator refuses connections, as it already did in Rust |
|  | [One liar could keep a reader of the log waiting for ever](bug-one-liar-holds-a-reader-for-ever.md) | mended | none |
|  | [One liar that held all the history kept an archive behind for ever](bug-one-liar-keeps-an-archive-behind.md) | mended | an archive that is behind may fetch a slice twice |
|  | [A mistyped `--out` replaced the venue's key or journal](bug-output-replaces-a-key.md) | mended | a file of another kind at `--out` or `--save` must now be removed first |
|  | [A caller that asked for more than its share of the API got nothing at all](bug-overasking-starves-the-asker.md) | mended | for as long as a caller asks for too much, its submissions and reads may take their whole rate on top of what it costs to hear it, and the connections that have waited longest are read last |
|  | [In a large committee, a pruned id had no answer in time](bug-pruned-id-in-a-large-committee.md) | mended | each `not_held` has a part sent to two more validators and not one, but to no more than `n` in all |
|  | [A repeated id whose height was pruned had no answer until its batch expired](bug-pruned-id-waits-for-expiry.md) | mended | one read of a venue's leaf for each request that has waited 2 s |
|  | [Twins that liars had made public could outweigh every stock, and stop the rounds for good](bug-public-twins-outweigh-the-stocks.md) | mended | two more kinds of message, and time: what outweighs the stocks comes a stock at a time |
|  | [Beside liars that stalled, Python's log did not find the only archive](bug-python-misses-the-only-archive.md) | mended | each page that a validator calls pruned may be asked of all the others |
|  | [Hostile venues make an honest venue's reads take many times as long](bug-reads-wait-beside-hostile-venues.md) | **partly mended** | one more thread, which took 2 to 7 MB; the API can now take about 1.4 cores and not one, beside its workers; speed: forty venues that read as fast as they could got a third fewer answers on an overloaded machine |
|  | [After minutes of lockstep, the words that a round needed waited behind all the older ones](bug-recent-words-wait-their-turn.md) | mended | in a stall the older words are repeated half as fast |
|  | [Eight venues could keep every new address out, with connections that did nothing](bug-remembered-addresses-fill-every-place.md) | mended | once remembered addresses hold over half of the strangers' places, they lose connections among themselves |
|  | [A restart in a stall gave the liars new stocks of twins](bug-restarts-forget-the-stocks.md) | mended | the log has a new kind of entry, of about 60 bytes, for each twin and each refund; a restart no longer empties a stock |
|  | [`history restore` takes another history if it has nothing to hold it against](bug-restore-across-a-gap.md) | **partly mended** | files that do not join an archive's heights need `--across-gap`, so after a checkpoint a restore must wait until the export has reached it. A validator stops if a height that it logs does not join its neighbours, and may read two heights to see that |
|  | [`history restore` took the files of another history for the archive's own](bug-restore-takes-another-history.md) | mended | a restore reads and verifies its files twice |
|  | [One venue could keep standbys from ever carrying another's batch](bug-rests-keep-a-batch-out.md) | mended | on a crowded chain a standby may copy a batch that it has held for 32 rounds, even while it rests |
|  | [Keys, receipts and cursors could be lost with the power, and a file that could not be looked at was replaced](bug-saved-files-not-synced.md) | mended | two syncs for each receipt that is saved, and up to three for each cursor |
|  | [Each start scrubbed from the oldest segment, so most of a large archive was never read](bug-scrubbing-starts-again.md) | mended | one more file in the data folder, of 8 bytes, which may be lost |
|  | [`keygen` and `setup` succeeded where the validator could never start](bug-set-up-where-no-start-can-be.md) | mended | a real validator's key cannot be made on a file system with no times of birth, even to be moved later |
|  | [`setup --archive` succeeded, and left a validator that prunes](bug-setup-ignores-archive.md) | mended | none |
|  | [Running `setup` again put back the addresses that a validator had left](bug-setup-undoes-a-move.md) | mended | none |
|  | [Liars kept a validator that had come back from ever serving reads](bug-shunned-serves-no-reads.md) | mended | none |
|  | [Liars kept a batch from ever being ordered, by keeping f honest validators from being cited](bug-shunning-keeps-a-batch-out.md) | mended | speed: at `n = 3f + 1` with `f` absent, echoes while a parcel has waited six rounds for one of them. Liars can bring that about. |
|  | [A flood of dials that said nothing made a venue's open connection wait for seconds](bug-silent-dials-stall-open-connections.md) | mended | the API accepts 16 connections between two turns of its other work, and not 128, so in a flood of 30,000 dials a second a new connection more often waits a second or two |
|  | [A liar and a fast clock end every draft, if the other clocks differ a little](bug-skewed-clocks-end-drafts.md) | **partly mended** | a clock that is 1 to 2 s ahead of the agreed time is stamped up to 1 s low, if `f + 1` peers say that it is no later; a loss of up to 3 s is not recorded, so validators whose machines start again forget that much |
|  | [`used_before` was said though an archive had the receipt, if it was slow or busy](bug-slow-archive-is-passed-over.md) | mended | a read of a pruned height takes up to 5 s longer if some validator is down, busy or silent |
|  | [An honest holder of parcels that had once been down was never asked again](bug-slow-holders-in-one-order.md) | mended | none |
|  | [Slow validators made the waits grow to 11 s, and a lying leader then used them up](bug-slow-leaders-earn-a-liar-long-waits.md) | mended | on a network that needs waits of over 1.4 s, 1.2 to 2.3 times as many anchors are skipped, while batches wait about as long |
|  | [No batch is ordered if every parcel takes seconds longer than a vertex](bug-slow-parcels-lapse.md) | **open** | none yet |
|  | [A venue that had lately used the API's workers much got none while others kept them busy](bug-small-users-starve-a-large-venue.md) | mended | while the API's workers are all busy, one job in four goes by arrival, so a light user may wait for one more job |
|  | [Python said that its key was refused, when the validators' clocks had only been set back](bug-stale-credential-taken-for-a-bad-key.md) | mended | none |
|  | [A stall of weeks in which rounds go on ended the chain](bug-stall-uses-up-the-graph.md) | **partly mended** | memory: a stall of a year adds about 115 rounds to the graph, and none adds more than 352 |
|  | [Validators that start together end good drafts](bug-starts-end-good-drafts.md) | **partly mended** | one more file in the data folder, written with each write to the log and synced only [when time is lost](bug-a-boot-forgets-a-known-loss.md); a process that starts again with an old note reports lost time until a standstill is recorded, and holds back drafts from before |
|  | [While an honest validator was a suspect, a liar could keep parcels from being ordered](bug-suspects-leave-a-parcel-short.md) | mended | speed: at `n = 3f + 1`, `f` liars that are suspects can have themselves cited, by showing a parcel to just `f + 1` honest validators. That was not measured. At 150 that takes a parcel with a draft. |
|  | [Hostile callers took a validator past its bound on memory, with under half of it in use](bug-the-heap-keeps-every-peak.md) | mended | speed: a heap of over 48 MiB, and 2 more for each validator, gives back what is freed and must touch it again; under `pests` and `standard` at 4 that took no more processor time than runs differ by, and at 150 it had under 0.01% of a profile |
|  | [The override took three heights a second from the only disk](bug-the-only-disk-is-read-slowly.md) | mended | none |
|  | [The override could contradict the only disk that was left, if that had pruned](bug-the-override-contradicts-a-pruned-disk.md) | mended | availability: an archive under the override may skip heights, and fetch them later |
|  | [The override for lost disks often did not restart the chain](bug-the-override-stalls.md) | mended | availability: a peer that falsely claims to be further on delays the override, by five minutes at each step that waits for it |
|  | [Time alone ended the override's wait for the only disk](bug-time-ends-the-wait-for-the-only-disk.md) | mended | availability: a liar that shows a true certificate and holds its height back stops the override until the operators set `wait_for_height`; two new messages; a validator whose override was left on signs nothing until it has each height that it is shown |
|  | [The command ignored `--timeout` for an id of which its journal had only one receipt](bug-timeout-ignored-after-id-reused.md) | mended | none |
|  | [One vertex can cite more twins than an answer's sure part holds](bug-twins-outgrow-the-sure-part.md) | **partly mended** | none was seen |
|  | [Two liars could keep a returning validator on their checkpoint for ever](bug-two-liars-keep-their-turn.md) | mended | a peer whose link goes during two requests, with no good piece between, has failed that download; if all have, it begins again |
|  | [Two machines that saved one receipt in one folder could spoil it](bug-two-machines-tear-a-receipt.md) | mended | a command that is killed while it writes can leave a small hidden file, which no later run replaces |
|  | [After a restart, co-signed batches that were signed later expired over and over](bug-undated-batches-seem-old.md) | **partly mended** | a `Sender`'s co-signed batch that is signed again lives for a minute, so if that one is ended too, it waits that long |
|  | [A start or a compaction threw away sound heights that it could not read just then](bug-unread-heights-are-thrown-away.md) | mended | availability: a validator does not start while its disk refuses over 16 blocks of a file that the start needs |
|  | [Sixty venues took 2.5 GB by leaving large heights unread](bug-unread-heights-outweigh-the-pool.md) | mended | speed: while the memory for unread responses is short, a height of over 2 MiB is read again for each piece, so 10.6 MB of JSON took 0.8 s for 0.2; the sum of memory counts 800 MB more |
|  | [HTTP/2 streams that nobody read took a gigabyte, which no limit counted](bug-unread-refusals-fill-memory.md) | mended | a party with about 3,000 HTTP/2 streams open, or 256 once others have filled the pool, has further ones reset where it got 429; a stranger is assured only one for each connection |
|  | [Liars kept a returning validator from asking for vertices, and so halted the heights](bug-unread-relays-stop-the-asking.md) | mended | an answer holds back further requests for 64 steps at most, so a validator that reads one for longer may fetch some vertices twice |
|  | [A start that could read neither the watermark nor the end of its log cut off synced blocks](bug-unread-tail-is-cut-off.md) | mended | availability: such a start ends with `disk_failed`, or, if only a few sectors are bad, counts as a damaged disk |
|  | [`used_before` ended an ordered cycle whose last batch was still unpaid](bug-used-before-leaves-a-batch-unpaid.md) | mended | none |
|  | [Twelve venues that asked for large heights made another's cycles wait over four times as long](bug-venues-crowd-the-workers.md) | mended | while the API's workers are all busy, a party that has lately used them much, such as a reader of old heights, goes last, three times in four |
|  | [Three venues together could fill the thread that serves a validator's API](bug-venues-fill-the-api-thread.md) | mended | speed: all venues and readers together get 40% of that thread, where one could have half and several all of it, so one validator answers about 8,000 small requests a second and not 20,000; a thousand new connections a second, where many addresses could have 4,000; each task of a member reads the thread's clock twice when it runs |
|  | [An empty cycle under a withdrawn id was called committed](bug-withdrawal-pays-an-empty-cycle.md) | mended | none |

# The independent check at 97e22ac3

Someone who wrote none of Tidewater's code ran real processes, mostly 4 or 7 validators, recorded what clients sent and got back while validators failed under load, and held the record against
[the 62 promises](the-promises-at-34ef07c.md) and those made since [the check at `3f1f50e0`](the-check-at-3f1f50e0.md). It is not a third party's audit.

**Of the 62, 48 were kept, 5 were broken and 9 were not tried.** P7, P9 and P10 are still broken by [a stated limit](../../docs/known-issues.md). P36 was newly broken, and so was P33, with the preview `core`.
Four newer promises broke too. [The findings](#the-findings) are below. With at most `f` faults, no run undid a receipt or paid twice.
"Kept" means only that these runs did not break it. [Known issues](../../docs/known-issues.md) break some of those in other tests.

It had about 25 minutes. Most runs were at `97e22ac3`, and some at `db22dd38`. No later change was in any run, and nothing ran at 150 validators. The Python package was from shortly before `97e22ac3`.
The programs were optimised, with assertions on. The machine's 32 cores had a load of 85 to 210, so **no time here is a benchmark.**

## The promises

Rows are of the default chain, unless they say `core`.

| | Promise | Result | What was seen |
| --- | --- | --- | --- |
| P1 to P3, P5 | 40,000 tx/s at 150, final in under a second, waits that do not spiral, and back after ten minutes | not tried | |
| P4, P6 | Retries and memory stay in their bounds | kept | `exec`, and every judged run. Not the disk, and no overload. |
| P7, P9, P10 | One log, final receipts, and each nonce at most once | **broken** | [Old images of two disks of four](../bugs/disks/A3-old-backup-forks.md#what-is-left) gave one id two receipts. Kept in every run with at most `f` such faults. |
| P8, P11 to P22 | Serial results, no commit without a quorum, true reads that never go back, proofs, whole batches, final answers, supplies, right timestamps, and no honest twins | kept | Every judged run, `clocks` and the recorder |
| P23 to P26, P38, P54 | Caps hold, a cycle or a trade is paid once, also with a lost or old journal, and the books lose and double no row | kept | `trade`, `standbys`, and two instances that raced for each id. Rebuilding was not timed. |
| P27 | No draft outlives its review | kept | None of 16 that were kept back for over 2 s committed, through steps of clocks, pauses and reboots. [The limit in a stall](../../docs/design/time.md), which broke it in the last check, still stands. |
| P28, P29 | The libraries' reads do not go back, and find the present | kept | `surface` and the judged runs. The libraries' own reads were barely tried. |
| P30 to P32, P34 | The chain commits and resumes, and validators catch up | kept | Not with `f + 1` faults: see `lost-disks-4` below. |
| P33 | A venue that keeps trying gets a final answer | **broken** on `core` | Finding 2. Kept on the default chain. |
| P35, P37 | Damage is mended, and a full disk stops a validator cleanly | kept | `surface` and `full-disk` |
| P36 | A validator stays up, and stops cleanly | **broken** | Finding 6 |
| P39, P40, P43 | Bad input gets its code, other replies are true, and a flood is held to its rate | kept | Every judged run, and `flood` |
| P41, P42 | A full queue refuses at once, and callers keep their shares | not tried | |
| P44 to P49 | Strangers, credentials, read keys, private traffic and `/health` | kept | `surface`, `credentials`, and `traffic` on the packets that AES-GCM now seals |
| P50 to P52, P55 to P60 | `verify`, journals, the ceremony, statements, exports, audits, locks, leaders, and more than `f` lost disks | kept | The parts of `rest.py`. P52 holds again. Not ISO's schema. |
| P53, P61, P62 | The languages agree, the documents' commands work, and this check fits at full size | not tried | CI runs the first two. |
| [Fuses](../../docs/design/storage-and-links.md) | A restored copy of a data folder is noticed | kept | All of 30 on each core, with the peers paused: ten ways to restore, of a paused, killed or stopped validator. No folder that was left alone was taken for one. |
| Fuses | Killing every validator, or cutting their power, loses no receipt | kept | `power`, `power-among-liars`, and over 20 kills of all under load |
| Checkpoints | One that is written while its accounts change is true | kept | 1,000,000 accounts, a checkpoint every 32 heights, and 12 returns. An export from a checkpoint equalled a replay, and the client's own sums. |
| A lost disk | It needs no file of opening accounts, if a peer has a checkpoint | **broken** | Finding 5 |
| [Following](../../docs/venues/settling.md) | A receipt that no quorum has confirmed says so, cursors say `given_up`, and a given-up id is paid once | kept | In commands, the gateway and Python. An absent validator's given-up receipt had `anchored: false`, with an old journal and with none. |
| [Hand-overs](../../docs/operators/recovering.md) | Absent and forked folders join, and a chain of `a7e4c72` is migrated whole | kept | A forked folder was refused as `side_unknown` until its peers ran. |
| [The ledger](../../docs/reference/ledger.md) | Issue, redeem, pledges, administrators and joined nets do what the page says | kept | A model that was written from that page alone agreed on all of about 209,000 transactions, on both cores. It has no cosigners. With two rules altered it differed 722 times. |
| [`--not-after`](../../docs/venues/netting.md) | Nothing commits later, and `paid` shows what did | kept | Over 500 cycles, of which about 200 were too late. None was paid in part. |
| [Books](../../docs/venues/books.md) | PostgreSQL loses and doubles no row | kept | Over 500 kills of the indexer, and 90 crashes of the database. Its rows equalled a statement by cursor. No pooler. |
| [Gateway](../../docs/venues/gateway.md) | Repeats are safe, and each event comes once | kept | 366 ids and 194,761 events, through 110 kills |
| [Epochs](../../docs/design/epochs.md), on `core` | Seating, unseating and re-keying lose no receipt, and the chain goes on | kept | 57 changes, each beside a kill, a pause or a lost disk, often of all. Six were with `parcels`. |
| Epochs, on `core` | A client follows if it knows one validator that still runs | **broken** | Finding 3 |
| [Privacy](../../docs/design/privacy.md), on `core` | A venue learns nothing beyond the page's list | **broken** | Finding 4. No answer to 37 requests held another's reference, amount or balance, for a venue, a read key, a suspended or replaced key, or a former administrator. |
| Auditors, on `core` | A revoked auditor reads nothing further | **broken** | Finding 1 |
| | HSMs, proxies, over 256 validators or 1,024 venues, and the preview `pipeline` | not tried | |

## The findings

These are as they stood at `db22dd38` or before, worst first. **The first three are mended:** their reproductions were run again at `ccf9e8b1`, and passed. The fourth is now on the page's list.
[The fifth](../bugs/disks/height-1-overtook-a-checkpoint.md), [two possible causes of the sixth](../bugs/disks/abort-after-a-failed-disk.md) and the eighth have been mended since, which this check did not see: `books verify` now reads on from a cursor.
The third now has a test. Of the ninth, a `submit` with a replaced key [still waits out its timeout](../bugs/clients/a-replaced-key-waits.md).

1. **A revoked auditor read on, over a connection that it had kept open.** On a chain that was closed to strangers but not private, it got the whole log, with trades that were made 30 s later. On a private chain it got headers, supplies and the council's state. A new connection was refused.
2. **An id that was unfinished at a `rekey` never finished.** Suspend a venue, submit a cycle, re-key the venue and resume it. The same command, with the new key and the same journal, is then `unanswered` every time, even once another journal has paid that id. `withdraw` and a new journal work. Three runs under load met it.
3. **Reads hung once three of the genesis's four validators had been replaced.** That was so of `account`, `accounts`, `council show`, `council draft` and `cosign draft`, with no fault. `--epochs` helped. `submit`, `statement` and `index` followed by themselves.
4. **A mandate shows the balance of the account's funder,** though a third venue keeps that. A `settle` with a second short account always fails, and lists the first only if its funder cannot cover it. Three batches gave the exact balance, and moved nothing. Also, a failing `room` tells which numbers are meters.
5. **One wiped validator of six read its file of accounts,** while it was fetching a checkpoint. The file had been removed, so it stopped with `bad_accounts_file`. Its next start worked.
6. **One stop of 272 on a failing disk ended by SIGABRT,** after it had printed `disk_failed`, and with no panic in its log. Nothing was lost. Six more runs, on other seeds and meant to get a core dump, did not show it, so the cause is not known.
7. **On `core`, a dropped batch keeps a folder from being drained for longer than the ten seconds that the steps allow.** After one batch of a suspended venue, an idle chain was refused three times as `not_drained`, and migrated after about 50 s. The default chain migrated at once. It is [mended](../bugs/ordering/a-resting-chain-drains-slowly.md). This and the next two were found after the table was made.
8. **Just after a migration, `books verify` fails with `bad_cursor`,** on the default chain, although `index --until now` has just succeeded. It reads on from a bare height. It failed 78 heights above the base, while a venue paid, and passed 618 above it.
9. **On `core`, a re-keyed venue gets misleading errors.** In an outage of 3 s its new key was called `unknown_venue` at once, while a venue with its first key waited and was paid. And a `submit` that ran across the `rekey` with the old key seems to wait out its timeout, and end as `unanswered`.

## Every run

Names in code are those of [`all.sh`](../../check/all.sh), or parts of [`rest.py`](../../check/rest.py).

| Run | Validators | Seed | Result |
| --- | ---: | ---: | --- |
| `power`, `power-among-liars`, and `every-fault` with `-council` | 7 | 510012, 510032, 510051 | passed |
| `storms-4`, `surface`, `exec`, and `hand-overs` with `-released` | 4 | 510015 to 510052 | passed |
| `failing` | 4 | 511031 | **failed:** finding 6 |
| `backups` | 4 | 511036 | **broke P7, P9 and P10,** as was expected |
| Every other part of `rest.py`, but for `reads` and `drafts` | 4, 10 | 511030 to 511050 | passed |
| `trade`, `full-disk` | 10, 4 | 519002, 519013 | passed |
| `lost-disks-4` | 4 | 519005 | **failed.** The liar and one more had forgotten what they signed, and the chain stalled. That is [`f + 1` faults](../bugs/disks/B6-lost-parcel-halts.md#what-is-left), as in the last check. No answer was wrong. |
| The recorder: kills, reboots and pauses of all, clocks, hand-overs, and lost, copied, damaged and slow disks | 4, 7 | 512001, 512002 | passed |
| A day | 4, 7 | 513001, 513002 | passed |
| A day with changes of epoch, open and private | 4 | 514001, 515001 | The script asked for a bad order, and stopped changing epochs. The records passed. |
| The same, with the script mended | 7, 4, 4 | 514002, 514004, 515002 | **Finding 2.** The journals were then removed, and the records passed. |
| The same, with `parcels` | 4 | 514003 | **Finding 3.** The record passed. |
| Checkpoints and lost disks | 4 | 517001 | **Finding 5.** The script's last comparison, of headers, got no answer from one validator. |
| Giving up after lost disks and after a fork, with and without an absent validator | 4 | 516001, 518002 | passed |
| **After the table was made** | | | |
| `drafts` | 7 | 519029 | passed |
| `power` with `-next-core -council` | 4 | 520053 | No verdict. The check signed deadlines with too many setbacks, and waited for them to expire. It has been mended since. |
| A day with wrong clocks, old copies, migrations, and batches that are sent 3 s after their deadlines | 4 | 521001, 521002, 521005 | The records passed, and none of 1,621 late batches committed. In the first two, `migrate` always said `not_drained`, probably for finding 7. In the third, a spare that was set up before the migration asked for `migrate apply`, which the script did not run. |
| The same on the default chain | 4 | 521003 | A validator that had lost `epochs.json` too stopped with `epoch_ended`, as documented, and the script ended early. |
| `every-fault` with `-next-core -private -nets` | 4 | 520054 | No promise broke, but it **failed** for never meeting `quota_exceeded`. |
| **At `ccf9e8b1`** | | | |
| `power` with `-next-core -council`, and the mended check | 4 | 520053 | passed |
| A day of 21 epochs, in which one validator went back to an image of an earlier epoch ten times | 4 | 522001 | passed, with no twins |
| A day of epochs, and one with `parcels` and wrong clocks | 4, 7 | 514005, 522004 | The records passed. The script missed a decree's `wrong_epoch`, and then asked for bad orders. |
| A day with four migrations, on the default chain | 4 | 521006 | **Finding 8.** The record passed. |
| 600 SIGTERMs while clients connect, in search of finding 6 | 1 | | All ended with 0. |

In a *day*, four venues send random transactions of every kind but `open`, a council passes decrees, books follow in PostgreSQL, and validators are killed, paused and wiped. Those scripts are a review's, and are not in the repository.

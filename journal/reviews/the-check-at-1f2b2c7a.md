# The independent check at 1f2b2c7a

Someone who wrote none of Tidewater's code ran 4 to 13 validators as real processes, recorded what clients sent and got back while validators failed under load, and held the record against
[the 62 promises](the-promises-at-34ef07c.md) and those that have been made since [the check at `a7e4c72`](the-check-at-a7e4c72.md). All runs were on the default protocol, with no preview. It is not a third party's audit.

**Of the 62, 48 were kept, 6 were broken and 8 were not tried.** The broken ones are P7, P9, P10, P21, P27 and P32, each in a way that [the README](../../docs/known-issues.md) already admits.
"Kept" means only that these runs did not break it. Known issues and limits break 9 of those in other tests: P3, P6, P30, P31, P34, P43, P45, P56 and P60.

**It found one new bug, [a halt at the upgrade](../bugs/catching-up/upgrade-beside-an-unripe-checkpoint.md).** That was mended, and some runs were repeated at `eb159448`, which has the fix. No later change was in any run.

The programs were optimised, with assertions on. They had a low priority, most of them on 12 to 14 of 32 cores beside compilers, so **no time here is a benchmark.** Nothing ran at 150 validators.
The Python package was that of `1f2b2c7a` throughout.

## The promises

| | Promise | Result | What was seen |
| --- | --- | --- | --- |
| P1, P2 | 40,000 tx/s at 150 validators, and final in under a second | not tried | P2 was broken at `a7e4c72`. |
| P3 | Waits do not spiral | kept | `every-fault`, `wipes` and `silent-anchor` allow 6.5 s. Only up to 13 validators. |
| P4 | Retries on a hot account are bounded | kept | At most 2 executions, in 414,138 transactions |
| P5 | Back after ten minutes away | not tried | |
| P6 | Memory and disk stay in their bounds | kept | Memory, in every judged run. The disk was not judged, and the overload that broke this at `a7e4c72` was not repeated. |
| P7, P9, P10 | One log, final receipts, and each nonce at most once | **broken** | Old images of two disks of four, which [nobody showed a later header](../bugs/disks/A3-old-backup-forks.md#what-is-left), gave one id two receipts. Kept in every run with at most `f` such faults, through cuts of power too. |
| P8, P11 to P20, P22 | Serial results, no commit without a quorum, true reads that never go back, proofs, whole batches, final answers, supplies, and no honest twins | kept | Every judged run, and the recorder's |
| P21 | Timestamps are right | **broken** | Three clocks of four that were fast at a start left the time [an hour ahead](../bugs/time/A7-clock-jump.md). Kept in the judged runs. |
| P23, P26, P54 | Caps hold, a trade is paid once, and the books lose and double no row | kept | `trade.py`, also in the runs that failed for P32 |
| P24, P25, P38 | A cycle is paid once, also with a lost or old journal | kept | 220 cycles through 2,878 kills, and 643 through 84 lost or old journals. The rebuilding was not timed. |
| P27 | No draft outlives its review | **broken** | When all 7 machines paused for 6 s, one trade was first seen 5.8 s after its deadline. That is [the known issue after a stall](../bugs/time/A7-clock-jump.md#what-is-left). |
| P28, P29 | The libraries' reads do not go back, and find the present | kept | 2,268 reads in Python, which is now the Rust client, and `surface.sh` |
| P30, P31, P33, P34 | The chain commits, resumes and answers, and validators catch up | kept at `eb159448` | **P31 and P34 were broken at `1f2b2c7a`,** by the halt at the upgrade. Not kept with `f + 1` faults: note 1. |
| P32 | A batch that is taken is ordered | **broken** | Kept for plain batches, except in the stall of note 1. On the starved machine, some trades with drafts of 4 s did not settle in 180 s: note 2. |
| P35 to P37 | Damage is mended, validators stay up, and a full disk stops one cleanly | kept | `surface.sh`, `full-disk`, and every judged run |
| P39, P40 | Bad input gets its code, and other replies are true | kept | Every judged run |
| P41, P42 | A full queue refuses at once, and callers keep their shares | not tried | |
| P43 | A flooding venue is held to its rate | kept | A flood took 344 heights, and a small venue waited 9 at most. |
| P44 to P49 | Strangers, credentials, read keys, private traffic and `/health` | kept | `surface.sh`, `trade.py` and `rest.py` |
| P50 to P52 | `verify`, bad journals and `confirm` | kept | 285 changed receipts, 50 bad journals and 105 changed genesis files |
| P53, P61, P62 | The languages agree, the documents' commands work, and this check fits at full size | not tried | CI runs the first two. |
| P55 to P58 | Statements, exports, audits, locks and logs | kept | `rest.py`, `trade.py` and `surface.sh`. Not PostgreSQL, nor ISO's schema. |
| P59, P60 | Leaders are replaced, and more than `f` lost disks wait | kept | `rest.py`. Timers were not varied. |
| New | A chain of `a7e4c72` opens whole and goes on | kept at `eb159448` | **Broken at `1f2b2c7a`.** Each chain was killed under load after it had pruned, and one validator was wiped just after the upgrade. In three runs that passed, ids were half paid and the checkpoint was 1 to 23 heights old. |
| New | Its ids give their old receipts, and its receipts, books and exported history go on | kept | With the old journal, and where there was an archive, with none. The books' balances equalled those of books that the release made afresh. |
| New | No honest chain halts as `forked` | kept | No judged run did, through power cuts, restarts of all, lost disks and pruning. |
| New | Only a true fork halts a validator | kept | In each of two runs, 164 true headers and 224 altered ones halted nobody. They were posted at the operator's port. |
| New | Old images contradict no receipt that they were shown in time | kept | They paid no rival, also after a restart. They certified nothing, computed another header and halted, so the chain then needs its operators. |
| New | A receipt that is shown later halts the fork | kept | A venue's journal halted all three, the venue paid nothing there, and a restart changed nothing. |
| New | A cycle runs in its order by default, and is paid once | kept | 860 answers were in order, while two instances raced for each id and they and validators were killed. Beside an instance of `a7e4c72` each id was paid once, and order was not judged. |
| New | A thin uplink slows a cycle, and never stops it | kept | 25,000 payments took 10 s at 2 Mbit/s. |
| New | Links find the size of packet that their path carries | kept | Paths of 1,280, 1,100, 760 and 420 bytes each carried a cycle within 2 s. The links then went back to 1,350. |
| New | `/health` fails while accepted batches are not ordered | kept | On a path of 405 bytes the carrier's failed, and its metric showed 17 s. The alert's rule was not run. |
| New | In TLS, clients accept only the validator's own key | kept | An impostor with a trusted authority's certificate heard nothing in 86 dials. From `a7e4c72` it heard 1,560 bytes. |
| New | A pruned chain is exported and audited from a checkpoint | kept | The export equalled the one that `a7e4c72` made from the genesis. |
| New | The changelog's other lines: `given_up_before_ms`, files' modes, encodings, zones, currencies and archives by default | not tried | |

1. **`lost-disks-10` failed.** Its three liars and one more validator had forgotten what they signed, and the chain stalled. That is [`f + 1` faults](../bugs/disks/B6-lost-parcel-halts.md), as in three runs of the check at `a7e4c72`. No answer was wrong, and `a7e4c72` stalled in the same way with the same seed.
2. **`trade.py` failed twice, at loads of 172 and 143.** Signing and settling often took longer than a draft's 4 s. `a7e4c72`, run beside the second with the same seed, failed in the same way. At a load of 32, `eb159448` passed. The failures still count.

## Every run

The load is the machine's average over the run's last minute. Names in code are those of [`all.sh`](../../check/all.sh), or parts of [`rest.py`](../../check/rest.py).

| Run | Validators | Seed | Load | Result |
| --- | ---: | ---: | ---: | --- |
| **At `1f2b2c7a`** | | | | |
| `recover` | 10 | 482001 | 168 | passed |
| `trade`, twice | 10 | 482002, 481010 | 172, 143 | **failed:** note 2 |
| `once` | 10 | 482003 | 184 | passed |
| `every-fault` | 10 | 482004 | 102 | passed |
| `wipes` | 10 | 482011 | 106 | passed |
| `power`, `power-among-liars` | 7 | 482012, 482032 | 93, 64 | passed |
| `full-disk` | 4 | 482013 | 90 | passed |
| `clocks` | 7 | 482014 | 71 | passed |
| `storms-4`, `storms-7` | 4, 7 | 482015, 482016 | 65, 78 | passed |
| `lost-disks-10` | 10 | 483009 | 21 | **failed:** note 1 |
| `silent-anchor` | 13 | 483019 | 62 | passed |
| `surface`, `exec` | 4, none | 483022, 483027 | 67, 65 | passed |
| `witnesses`, `images` | 4 | 481003, 481004 | 167 | passed |
| `traffic`, `credentials`, `receipts`, `journals`, `standbys`, `ceremony`, `books`, `history` | 4 | 481012 | 93 | passed |
| `backups`, `clocks`, `leaders`, `flood` | 4 to 10 | 481013 | 50 | **broke P7, P9, P10 and P21,** as was expected |
| `upgrade.py`, twice | 4 | 481001, 481002 | 168 | no verdict: the script wrote a bad config |
| `upgrade.py`, with an archive | 4 | 481005 | 180 | passed up to its last comparison, where the script had a wrong field's name |
| `upgrade.py`, with an archive | 7 | 481011 | 103 | passed |
| `upgrade.py`, with no archive, and `needed` | 4 | 481006 | 180 | **halted,** for the 90 s that it waits |
| The recorder: clocks that step, paused machines, slow disks, reboots, lost and copied disks, and links of 2 Mbit/s | 7 | 481007 | 161 | **broke P27.** 709 receipts and 5,341 reads agreed with the log. |
| Narrow paths, twice, and an impostor | 4 | | 165, 148 | passed |
| A venue's uplink of 2 Mbit/s | 7 | | 174 | passed |
| **At `eb159448`** | | | | |
| `upgrade.py`, with no archive, and `needed` | 4, 7 | 481006, 484002 | 50, 57 | passed, and was healthy after 2.5 and 2.6 s |
| `witnesses`, `images` | 4 | 484003 | 57 | passed |
| `trade` | 10 | 484004 | 32 | passed |
| `power`, `storms-4` | 7, 4 | 485012, 485015 | 34 | passed |
| The recorder, with the world's delays: clocks that step, pauses, slow disks, a lossy link, a kill of all, and lost disks | 13 | 484005 | 34 | passed. The longest cycle took 2.3 s. |
| The recorder: all machines paused for 6 s, twice | 4 | 484006 | 57 | passed. The longest cycle took 12.2 s, and 2 of 27 trades were paid. |
| **`a7e4c72`, for comparison** | | | | |
| `upgrade.py`, from that release to itself, with `needed` | 4 | 481006 | 177 | healthy after 4.5 s. It then failed the checks of order and of old ids, which are new promises. |
| `trade` | 10 | 481010 | 134 | failed: note 2. Some of its load was also refused, since it has no `--unordered`. |
| The recorder: all machines paused for 6 s, twice | 4 | 484006 | 57 | passed. The longest cycle took 12.3 s, and 2 of 27 trades were paid. |
| `lost-disks-10` | 10 | 483009 | 12 | stalled as in note 1, and was then stopped unjudged |

The recorder, and the scripts for paths, uplinks and the impostor, are a review's and are not in the repository. The recorder has four venues pay cycles and trades while every validator is read, and holds all answers against an archive's log.
`all.sh` could not link `reads.rs`, since this build's libraries were in a folder that other builds shared, so the part `reads` was not run.

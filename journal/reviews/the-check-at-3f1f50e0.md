# The independent check at 3f1f50e0

Someone who wrote none of Tidewater's code ran 4 to 10 validators of protocol 10 as real processes, recorded what clients sent and got back while validators failed under load, and held the record against
[the 62 promises](the-promises-at-34ef07c.md) and those made since [the check at `1f2b2c7a`](the-check-at-1f2b2c7a.md). No run had a preview. It is not a third party's audit.

**Of the 62, 49 were kept, 5 were broken and 8 were not tried.** P7, P9, P10 and P27 are still broken, each by [a stated limit](../../docs/known-issues.md). P21 and P32 now hold. P52 was newly broken.
"Kept" means only that these runs did not break it. [Known issues](../../docs/known-issues.md) break some of those in other tests, among them P3, P6, P30 to P32, P34 and P43.

**It found two bugs:** [a quick hand-over went unseen](../bugs/clients/a-quick-hand-over-went-unseen.md), and [`confirm` did not show the protocol](../bugs/operations/confirm-hides-the-protocol.md).

It had about 35 minutes, with two networks at a time. Most runs were at `cb689f8e`, and a few were repeated at `3f1f50e0`. No later change was in any run, and nothing ran at 150 validators.
The programs were optimised, with assertions on, and shared 32 cores with compilers, so **no time here is a benchmark.** At `cb689f8e` the Python package's binary was from shortly before that commit.

## The promises

| | Promise | Result | What was seen |
| --- | --- | --- | --- |
| P1, P2, P5 | 40,000 tx/s at 150, final in under a second, and back after ten minutes | not tried | |
| P3 | Waits do not spiral | kept | `every-fault` and `wipes` allow 6.5 s. Only up to 10 validators. |
| P4 | Retries on a hot account are bounded | kept | At most 2 executions, in 384,391 transactions |
| P6 | Memory and disk stay in their bounds | kept | Memory, in every judged run. Not the disk, and no overload. |
| P7, P9, P10 | One log, final receipts, and each nonce at most once | **broken** | At both commits, [old images of two disks of four](../bugs/disks/A3-old-backup-forks.md#what-is-left) gave one id two receipts. Kept in every run with at most `f` such faults, through cuts of power too. |
| P8, P11 to P20, P22 | Serial results, no commit without a quorum, true reads that never go back, proofs, whole batches, final answers, supplies, and no honest twins | kept | Every judged run, and the recorder's. The time that never falls is now the pair. |
| P21 | Timestamps are right | kept | Three clocks of four were an hour fast at a start, and all seven were while running. The time healed when they did. |
| P23, P26, P54 | Caps hold, a trade is paid once, and the books lose and double no row | kept | `trade` |
| P24, P25, P38 | A cycle is paid once, also with a lost or old journal | kept | `once` and `standbys`. In `recover`, 4,122 cycles through 3,566 kills and 561 lost or old journals. The rebuilding was not timed. |
| P27 | No draft outlives its review | **broken** | When all 7 machines paused or rebooted, two trades were first seen 7.7 and 4.3 s after their deadlines. That is [the limit in a stall](../../docs/design/time.md). No draft that was kept back for 2 s past its life committed. |
| P28, P29 | The libraries' reads do not go back, and find the present | kept | 4,080 reads in Python, and `surface`. The part `reads` was not run. |
| P30, P31, P33, P34 | The chain commits, resumes and answers, and validators catch up | kept | Not with `f + 1` faults: note 1. |
| P32 | A batch that is taken is ordered | kept | A draft outlived restarts of 1, 2 and 4 of four. Beside two wrong clocks of seven, 43 of 43 prompt drafts committed. Not in note 1. |
| P35 to P37 | Damage is mended, validators stay up, and a full disk stops one cleanly | kept | `surface`, and the judged runs |
| P39, P40 | Bad input gets its code, and other replies are true | kept | Every judged run |
| P41, P42 | A full queue refuses at once, and callers keep their shares | not tried | |
| P43 | A flooding venue is held to its rate | kept | A flood took 324 heights, and a small venue waited 8 at most. |
| P44 to P49 | Strangers, false and good callers, read keys, private traffic and `/health` | kept | Now by mutual TLS. 1,401 false or copied certificates were served nothing. An expired read key was refused on open connections too. |
| P50, P51 | `verify`, and bad journals | kept | 298 changed receipts, and `journals` |
| P52 | `confirm` shows any change | **broken** | Of 105 changes it missed one, [the protocol's version](../bugs/operations/confirm-hides-the-protocol.md). So it did at `3f1f50e0`. |
| P53, P61, P62 | The languages agree, the documents' commands work, and this check fits at full size | not tried | CI runs the first two. |
| P55 to P58 | Statements, exports, audits, locks and logs | kept | `books`, `history` and `surface`. Not PostgreSQL, nor ISO's schema. |
| P59, P60 | Leaders are replaced, and more than `f` lost disks wait | kept | `leaders` and `backups`. Timers were not varied. |
| [Time](../../docs/design/time.md) | A majority of right clocks keeps the time right, with no setback | kept | Two of seven were an hour fast, and then three were 30 s slow. The time stayed within 0.9 s. |
| Time | No clock keeps out a batch with no deadline, and no expired batch commits | kept | Every cycle was paid, while all clocks stepped either way. |
| [Hand-overs](../../docs/operators/recovering.md) | A drained hand-over loses no receipt, and absent and wiped validators join | kept | Six, in which validators were killed under load. Seven tries were refused as `not_drained`. |
| Hand-overs | A chain goes on after three lost disks of four, or a fork | kept | With `--give-up` |
| Hand-overs | A chain of `a7e4c72` is migrated whole | kept | `hand-overs`, which began on that release |
| [Following](../../docs/venues/settling.md) | Repeating a given-up id pays it once, and receipts, books and cursors say `given_up` | kept at `3f1f50e0` | **Broken at `cb689f8e`,** by [a hand-over of under 10 s](../bugs/clients/a-quick-hand-over-went-unseen.md). |
| [Gateway](../../docs/venues/gateway.md) | Repeats are safe, a withdrawal is final, and each event comes once | kept | 795 ids and 412,684 events, at two gateways that raced, were killed 231 times, and lost journals |
| [`net`](../../docs/venues/netting.md) | A net is paid once, and a short member's trade moves nothing | kept | Half of those ids, and the judged runs with `-nets` |
| Catching up | A validator returns past pruned heights, from an empty, old or damaged disk | kept | `wipes`, `storms-4` and the recorder |

1. **`lost-disks-7` failed.** Its two liars and one more validator had forgotten what they signed, and the chain stalled. That is [`f + 1` faults](../bugs/disks/B6-lost-parcel-halts.md#what-is-left), as in the last check. No answer was wrong.
2. **`images` failed** one demand: that the only true disk, beside two old images, answers `held` for the last receipt. It answered `awaited`, since it was killed before it logged that height, which [is allowed](../../docs/operators/recovering.md).
   The others halted, and nothing contradicted the receipt. The part races with that write. It was neither changed nor run again.

## Every run

The load is the machine's average over the run's last minute. Names in code are those of [`all.sh`](../../check/all.sh), or parts of [`rest.py`](../../check/rest.py).

| Run | Validators | Seed | Load | Result |
| --- | ---: | ---: | ---: | --- |
| **At `cb689f8e`** | | | | |
| The parts `clocks` and `backups` | 4 | 486001 | 99 | **broke P7, P9 and P10,** as was expected |
| The recorder, with the world's delays: clocks that step, paused machines and reboots | 7 | 486002 | 85 | **broke P27** |
| `drafts` | 7 | 486003 | 77 | passed. None of 264 late drafts committed. |
| The recorder: slow disks, links of 2 Mbit/s, hand-overs, and lost, copied and damaged disks | 7 | 486004 | 77 | passed |
| The recorder: links of 1 Mbit/s, and then a thin link, a slow disk or a wrong clock while another is down | 4 | 486023 | 95 | passed. The longest cycle took 6.6 s, with syncs of 400 ms. |
| `history`, `credentials`, `receipts`, `traffic` | 4 | 486005 | 76 | passed, after `92451163` taught the forger protocol 10's header |
| Giving up after lost disks, with an outage of a moment, and of 15 s | 4 | 486021 | 70, 91 | **failed,** and passed |
| Giving up after a fork, twice | 4 | 486021, 486022 | 70, 37 | The gateway's witness prevented the first fork. With the gateway paused, it passed. |
| The schedule `clocks` | 7 | 486006 | 78 | passed |
| `starts`, `images` | 4 | 486007 | 49 | passed, and **failed:** note 2 |
| `trade`, `wipes`, `recover` | 10 | 486008 to 486010 | 27, 46, 115 | passed |
| `journals`, `standbys` | 4 | 486011 | 34 | passed |
| `storms-4`, `surface` | 4 | 486012 | 76, 81 | passed |
| `power-among-liars`, with `-nets` | 7 | 486013 | 95 | passed |
| `once` | 10 | 486014 | 60 | passed |
| `ceremony`, `books`, `witnesses`, `unread` | 4 | 486015 | 77 | **broke P52** |
| `lost-disks-7` | 7 | 486016 | 50 | **failed:** note 1 |
| `leaders`, `flood` | 10, 4 | 486017 | 33 | passed |
| **At `3f1f50e0`** | | | | |
| Giving up after lost disks and after a fork, with an outage of a moment | 4 | 486021 | 22 | passed |
| The parts `clocks`, `backups` and `starts` | 4 | 487001 | 48 | **broke P7, P9 and P10,** as was expected |
| The recorder: slow disks, links of 1 Mbit/s, fast clocks, pauses, hand-overs, lost and copied disks, and a kill of all | 7 | 487002 | 20 | passed |
| `every-fault`, with `-nets` | 10 | 487003 | 16 | passed |
| `drafts` | 7 | 487004 | 12 | passed. None of 254 late drafts committed. |
| `hand-overs`, with `-released` and `-nets` | 7 | 487006 | 13 | passed |
| `exec` | none | 487010 | 16 | passed |

The recorder and the script that gives up are a review's, and are not in the repository. The recorder has five venues pay cycles, nets and trades, one of them through gateways, while every validator is read. It holds the answers against an archive's log and every validator's balances.

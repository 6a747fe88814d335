# The independent check's runs, since `cb647f6`

[The results](the-check-at-a7e4c72.md) are in the documents, with the last runs at 150 validators. No run is left out. These shared a machine of 32 cores with other work, at load averages of up to 460.
Those at `cb647f6` had the programs of the dev profile, and the rest release programs. Up to `97d446f`, at 4 to 31 validators, 63 records were judged, with 7.1 million transactions.

## At 150 validators, at `5d4b23dc`

One run on an idle machine, with release programs, 49 faulty and then everyone killed, broke none of the judge's 24 promises. It was smaller than the brief's chain:

```text
check run -seed 16201 -full -rate 10000 -accounts 2000000 -fast-signatures -full-load-at-most 600s
  -read-every 1s -patience 90s -retention-mb 120 -archives 3 -checkpoint-heights 256
```

## At `61dfa5f` and `22717e7`

`22717e7` undoes [one fix for archives](../bugs/catching-up/no-honest-validator-logs-a-height.md), and changes which files `cosign --out` replaces. **No run had a new wrong answer or a new halt.**
The first three rows began together, beside other work, at load averages of up to 380.

| Run | Commit | Result |
| --- | --- | --- |
| `all.sh` from seed 32000: all 32, sixteen at a time, in 10 minutes | `61dfa5f` | 26 passed. **`lost-disks-4`, `-7` and `-10` (32005, 32007, 32009) stalled.** **`every-fault` (32004) waited 15.9 s, and `wipes` (32011) 21.5 s.** **`surface` failed one step.** `pests` (32026) passed, but its p99 was 4.6 times the usual. `operators` showed A3 and A7. In `drafts`, none of 297 late drafts committed. |
| The mixes of `6daeed9`: drafts beside liars, seed 32101, and at four, 32102; `everything` at 7 and 4, 32104 and 32105; `mixed`, 32108; `power-in-plot` with `equivocate`, 32113, and with `spoil` at 13, 32118; descriptors, 32117 | `61dfa5f` | **Both runs of drafts failed P32:** in 7 of their 13 spells after a fault, half or more of the new drafts did not commit. None of 603 late drafts committed. The other six passed. |
| `-schedule away-among-liars -hold 10m -validators 13 -rate 400 -delays world -liars-lead -retention-mb 1 -fast-signatures`, seed 32201 | `61dfa5f` | Passed, and all were back in 5.7 s. Its waits were not judged: the longest was **10.7 s,** and 6.0 s with no fault. |
| To look for a slowdown, both commits side by side on new seeds: the two runs of drafts, 32301 and 32302; `every-fault`, 32304; `wipes`, 32311 | `61dfa5f`; `6daeed9` | All eight passed, and the commits did not differ. With no fault the longest wait was 0.6 s. At `61dfa5f`, none of 678 late drafts committed. |
| `surface.sh` up to its damaged height, three times, with the logs kept | `61dfa5f` | Each time the height was found and mended. |
| `all.sh` from seed 32400: `trade`, `lost-in-plot-4`, `surface`, `operators`; `pests` by hand, 32426 | `22717e7` | **`trade` has no verdict:** it was ended after 190 s, to clear the machine. The rest passed, at load averages of about 50. `operators` showed A3 and A7, and `pests` had 1.15 times the usual p99. |
| The cases of `.ci/differential`, seeds 32211 to 32213, with the generator of `e43b389`; `go test ./judge ./drive` | `61dfa5f` | Passed |
| [Seven runs at 150](the-check-at-a7e4c72.md#at-150-validators), on an idle machine | `22717e7` | **`standard` had a p99 of 1,152 ms.** All passed their own verdicts. Seed 8204 held 384 MB once all had been killed, where at `97d446f` it held 302: why is not known. `-full` was not run, for lack of time. |

- **The stalls** are [B6](../bugs/disks/B6-lost-parcel-halts.md). In each, every liar and one more validator had forgotten what they signed, and the judge found only progress broken.
- **The long waits** came on a starved machine, where the same runs waited over 7 s with no fault at all. They count against P3. The runs side by side each had a share of the processors to itself, and the load fell meanwhile, so they do not show what `6daeed9` does when starved.
- **The drafts** that did not commit count against P32, and nothing was paid for them. We read the log of 32102 only. In its worst spell there was one height a second, and of the drafts that we looked at, none had 2 s left when it had been signed.
  Others were open at a start with the clocks set back, which [ends drafts](../bugs/time/starts-end-good-drafts.md).
- **`surface.sh`** overwrites six bytes at a fixed place in a log, and looks for a line that says a height was mended. There was none, yet that validator's whole log then passed the audit. Probably the bytes were in no height. The script removes its folder, so that is not known.

## At `d310562`

This has later fixes to catching up, credentials and archives. **All 18 runs passed,** at load averages of 45 to 215. `operators` showed A3 and A7.

- `all.sh` from seed 31200: `every-fault`, `lost-in-plot-4` and `-7`, `wipes`, `power`, `full-disk`, `storms-4`, `halts`, `spoil`, which told 13 lies, `surface`, `venues`, `operators`, `defences` and `failing`.
- As below: `everything` at 7 and 4, seeds 31304 and 31305; `mixed` at 7, 31308; `away-among-liars` at 10, 31316.

## At `6daeed9`

**No run had a new wrong answer or a new halt.** None was at 150 validators. The load average was 7 to 75 in the first row, and 200 to 460 in the rest.

| Run | Result |
| --- | --- |
| `all.sh` from seed 25700: all 32 | 30 passed. **`lost-disks-4` (25705) and `lost-disks-7` (25707) stalled.** `operators` showed A3 and A7. |
| `all.sh` from seed 31000: all 32, six at a time, in 22 minutes | 28 passed. **`lost-disks-4`, `-7` and `-10` (31005, 31007, 31009) stalled.** `spoil` (31020) failed because it told no lie. `operators` showed A3 and A7. In `drafts`, none of 327 late drafts committed. |
| Drafts beside two liars of seven, through five cuts of power, kills, pauses, lost notes of the running time, and clocks set back, seed 31101 | Of 352 that were sent over 2 s late, none committed. Both signers of all 695 were told what the log has. The liars had six behaviours in turn, of which `spoil` told no lie and `smother` two. |
| Drafts at four, while processes start again and clocks are set back, seed 31102 | Of 356 that were sent over 2 s late, none committed. |
| `everything`, which is new: every kind of gust, with cuts of power and full disks. At 7 beside a liar, seed 31104, and at 4 with pruning, 31105 | Passed |
| `power-in-plot`, which is new, at 7: `withhold-parcels`, `brim-twins`, `twin-parcels` and `equivocate`, seeds 31110 to 31113 | Passed |
| The same with `spoil`: at 7, seed 31103, and at 13, 31118 | The first failed because it told no lie. The second told 20, and passed. |
| `mutiny` with `spoil`: at 10, seed 31106, and at 13, 31119 | Both failed because they told no lie. |
| `mutiny` at 10 with `launder` and `wedge`, seeds 31114 and 31115; `mutinies` at 4, with 17 plots, 31107 | Passed |
| `mixed` at 7 with pruning, seed 31108; `flapping-and-lying` at 13 with `spoil`, 31109; `away-among-liars` at 10 for 40 s with pruning, 31116 | Passed. `spoil` told 4 lies. |
| Four validators run out of file descriptors at random for 90 s, seed 31117 | Passed. All 49 stops named the cause, and all 86 receipts were kept. |
| Rehearsals for 150: the lab's `liars` at 4, seed 31501, and `combined` at 7, 8208 | The first passed. The second failed because it never met `quota_exceeded`. A third was ended at its start, to try a watchdog. |
| [Every fuzz target](../../docs/testing.md), for 3 minutes | None failed. |

In all five stalls the liars flooded, and every liar and one more validator had forgotten what they signed. That is [B6](../bugs/disks/B6-lost-parcel-halts.md), and the judge found only progress broken.
The runs that failed for want of a lie or a refusal broke no promise. `spoil` lies only when a mule takes its bait, and so **was hardly tried** here. The scripts for drafts and descriptors were not kept.

The check had two faults of its own, now mended and tested in [`drive_test.go`](../../check/drive/drive_test.go):
- `away-among-liars` panicked where `f` is under 3. It is now refused.
- At a stall it once named one validator of the three that had forgotten. It asked only their status, which hides that while a validator catches up or does not answer. It now reads their logs then. Which of the two it was in that run is not known.

## At `095f1dd`

The small runs shared the machine with other work, at load averages of 20 to 460. The scripts of the last four rows were not kept.

| Run | Commit | Result |
| --- | --- | --- |
| [Six runs at 150](#at-150-validators-at-095f1dd), and one more to find a cause | `095f1dd` | **`standard` had a p99 of over a second, twice.** The second was run to rule out the chain of 13 beside the first. [The cause is a third sync](../measurements/what-the-fixes-cost.md#a-third-sync-in-each-round). |
| `all.sh` from seed 23700: all 32, fourteen at a time, in 11 minutes | `095f1dd` | **`lost-disks-4`, `lost-disks-7` and `lost-in-plot-7` stalled,** with no wrong answer. In each the liars and one more had forgotten, which is [B6](../bugs/disks/B6-lost-parcel-halts.md). `operators` showed A7, and missed A3: see below. The rest passed. |
| `rest.py backups` with a true image, seed 23724 | `095f1dd` | **It showed [A3](../bugs/disks/A3-old-backup-forks.md).** |
| `standard` at 40, seed 13, a million accounts, 40,000 tx/s for 200 s, with the validators on one core that other work used too | `095f1dd` | Ended after 265 s, before the lab's verdict. **By the kernel's count one had [257 MB](../bugs/mempool/D6-overload-memory.md), of 235.** |
| `-schedule away-among-liars -hold 10m -validators 13 -rate 400 -delays world -liars-lead -retention-mb 1`, seeds 23001 and 23602 | `d38ab8c`; `095f1dd` | Both passed, and the longest wait was 2.9 s. A first try at 7 validators made the check itself panic, since that schedule needs `f` of 3 or more. |
| The cases of `.ci/differential`, seeds 23611 to 23613; `go test ./judge`; `scripts/check_docs.py` | `095f1dd` | Passed |
| `storms` at 7, with eleven timers drawn anew at each start, seeds 23002 and 23603 | `d38ab8c`; `095f1dd` | Passed. `round_ms` went from 1 to 1,200. The timers of starts, clocks and links were left alone. |
| One venue fills a queue of 1 MiB in a stall, seeds 23003 and 23604 | `d38ab8c`; `095f1dd` | Passed. Each time 266 of 300 batches were refused, within 15 ms. |
| A timed `submit` after each of 40 lost or old journals, with the same seeds | `d38ab8c`; `095f1dd` | Passed, within 0.5 s. The first try ended in the script's own error, a read with no key. |
| Drafts that are kept while processes start again and clocks are set back, as below, seed 23601 | `095f1dd` | Of 335 that were sent over 2 s late, none committed. |

In `lost-disks-7` the verdict names only validator 5 as having forgotten. The logs of 2, 3 and 5 all say so, and 2 had been rolled back.

`backups` had imitated an image by cutting the time of birth off the watermark. [A real chain now takes that for a copy](../bugs/disks/copies-without-a-birth-pass.md), so the part no longer reached its case.
It now notes the file's true time of birth. The Go check still cuts it off, which passes for an image on its test chains.

## At `5aabbd0` and `c725592`

The load average was 80 to 150. The last five rows try faults that no schedule had. `failing` and `power-among-liars` have since joined `all.sh`, and the scripts of the other three were not kept.

| Run | Commit | Result |
| --- | --- | --- |
| `all.sh` from seed 21700: all 30, eight at a time, in 14 minutes | `5aabbd0` | **`lost-disks-4` stalled,** with no wrong answer. Its flooding liar had fallen silent beside a lost disk, which is [B6](../bugs/disks/B6-lost-parcel-halts.md). `operators` showed A3 and A7. The rest passed, `starts` too. |
| `all.sh` from 21900: `every-fault`, `wipes`, `power`, `full-disk`, `lost-in-plot-7`, `starts`, `failing`, `power-among-liars` | `c725592` | Passed |
| `failing`, seed 21801: writes, syncs, renames and removals fail at random on all four disks | `5aabbd0` | Passed. All 262 stops said `disk_failed`, and all 129 receipts were kept. |
| `power-among-liars`, seed 21805: cuts of power, full disks and wrong clocks beside `f` liars of seven | `5aabbd0` | Passed |
| SIGTERM 111 times, in starts, catching up and stalls, seed 21802 | `5aabbd0`; `c725592` | **Five did not end with 0:** [mended](../bugs/operations/a-signal-during-the-start.md). Then all did. |
| Standard error closed, on a full device, and not read, seed 21803 | `5aabbd0` | **The last [hung the validator](../bugs/operations/an-unread-log-hangs-a-validator.md).** |
| As `drafts` at four validators, seed 21804, but two to four processes start again, mostly just before or after all clocks are set back | `5aabbd0`; `c725592` | Of 319 and 327 drafts that were sent over 2 s late, none committed. The first run's closing audit failed with `not_current`, since the script had left the clocks 75 s slow. The second named a height, and passed. |

## After the last fixes

| Run | Commit | Result |
| --- | --- | --- |
| `all.sh` from seed 15100: all 29, twelve at a time, in 9 minutes | `769981d` | **`lost-disks-7` stalled,** [beside convicts](../bugs/disks/convicts-beside-a-lost-disk.md). `operators` showed A3 and A7. |
| `all.sh` from 15300: `every-fault`, `wipes`, `power`, `clocks`, `storms-4`, `stall`, `halts`, `silent-anchor`, `spoil`, `outrun`, three of `lost-in-plot`, `lost-among-twins`, `pests`, `defences` | `75a5e16` | **`lost-among-twins` stalled** in the same way. The load average rose from 26 to 88 during `pests`, which missed its targets for p99. |
| `starts`, which is new, with seeds 15201 and 15430 | `769981d`; `75a5e16` | **Both showed [that starts end good drafts](../bugs/time/starts-end-good-drafts.md).** |
| `-schedule away-among-liars -hold 10m -validators 13 -rate 400 -delays world -liars-lead -retention-mb 1`, seed 15202 | `769981d` | Passed. The longest wait was 1.4 s. |
| `standard` at 40, seed 13, a million accounts, 40,000 tx/s for 200 s, on one core with the lab | `769981d` | **No verdict:** it was ended after 500 s. The lab was starved too, and no validator passed 96 MB. |
| The same with only the validators on that core | `75a5e16` | Ended after 245 s, before the lab's verdict. **By the kernel's count one had [reached its bound](../bugs/mempool/D6-overload-memory.md):** 235.4 MB of 235.3, level for the last 30 s. |
| `.ci/differential 15211 15213`, and `go test ./judge` | `769981d` | Passed |
| `scripts/check_docs.py` | `769981d` | Two documents failed, since we had left `pip` no network. Given the packages, those passed too. |
| [Four runs at 150](#at-150-validators-at-75a5e16) | `75a5e16` | **A cycle of `pause` waited 6.7 s.** **`-full` failed, with a wait of 7.2 s.** A build of ours, with two jobs at the lowest priority, ran until 9 s into that episode. |

At the first start of `combined`, 76 validators warned that their clock was 57 years from the agreed time. No clock was wrong, and [the warning was false](../bugs/time/a-false-warning-of-the-clock.md).

## `check/all.sh`, before that

The nth run of [the script](../../check/all.sh) has the first seed plus n.

| Commit | First seed | Runs | Failed |
| --- | --- | --- | --- |
| `cb647f6` | 11100 | 22, all at once | **No verdict.** They got 4 cores between them, and were ended after 150 s. |
| `cb647f6` | 11200 | 24: not `rest.py` or `lost-among-twins` | `lost-disks-4` stalled. `cordon` told no lie, since it needs both primaries in round 48, so `outrun` took its place. |
| `ef0bdb5` | 11400 | 27 | `lost-disks-4` stalled. `stall` never met `quota_exceeded`, so it now has a lower quota. |
| `96ec005` | 11700 | All 28, twelve at a time, in 8.5 minutes | `pests` passed its bound on memory. |
| `97d446f` | 11900 | 11: `every-fault`, `power`, `full-disk`, `wipes`, `halts`, `lost-disks-7`, `lost-in-plot-10`, `once`, `trade`, `surface`, `operators` | `lost-disks-7` stalled, and was ended before it was judged. |
| `da41b2d` | 13100 | All 29, ten at a time, in 12 minutes. `drafts` is new. | `pests` passed its bound on memory, with 170 MB. That is [since mended](../bugs/operations/the-heap-keeps-every-peak.md). |
| `eea1be7` | 13200 | 9: `every-fault`, `power`, `wipes`, `halts`, `lost-among-twins`, `once`, `trade`, `defences`, `drafts` | None |
| `17ffe3b` | 13300 | 5: `pests`, `clocks`, `trade`, `operators`, `drafts` | None |

Every stall came in the storm in which the liars flood. Their own validators had stopped signing, and one more had lost its disk: that is [B6](../bugs/disks/B6-lost-parcel-halts.md).
Such a run never reaches its twins, so `lost-among-twins` was added. In `halts`, four of the nine plots told no lie where that was looked at, probably because earlier ones had silenced the liars.
Every run of `operators` shows the open bugs [A3](../bugs/disks/A3-old-backup-forks.md) and [A7](../bugs/time/A7-clock-jump.md), and says so.

## Other runs

| Run | Commit | Result |
| --- | --- | --- |
| `-schedule away-among-liars -hold 10m -validators 31 -rate 400 -delays world -liars-lead -retention-mb 1`, seed 11301 | `ef0bdb5` | Passed. The longest wait was 1.7 s. |
| `-schedule stall -validators 4 -hold 70s -rate 1500`, seed 11801 | `96ec005` | Passed. [Before](checks-of-the-first-fixes.md#after-the-last-fix), its backlog never drained. |
| `pests` with the seed that had failed, 11726, three times each | `ef0bdb5`, `96ec005` | 138 to 153 MB. So the failure is a matter of timing, and no change is shown to have caused it. |
| The cases of `.ci/differential`, seeds 11601 to 11603, with the generator of `cb647f6` | `ef0bdb5` | **11603 failed.** Python's new limit on a record's results refused one that Rust and Go accept. |
| The same, seeds 11603 to 11611 | `96ec005` | Passed |
| `scripts/check_docs.py`; the demo from a fresh clone | `ef0bdb5`; `9f9e8df` | Passed |
| Rehearsals at 10 validators of `combined`, `pause` and the silent leaders | `9f9e8df` | No promise was broken. `combined` never met `quota_exceeded`. |
| Each part of `rest.py` as it was written, seeds 11001 to 11006 | `cb647f6`; `ef0bdb5` for `unread` | Three failed, and were changed: see below. |
| `flood` with a window of 64 MiB, to see that it can fail | `cb647f6` | Failed, as it should. |
| The first form of `drafts`, seed 13001 | `dfe03fc` | No verdict: it ended its trades one by one, and ran out of time. Mended, it passed. |
| The same, seed 13002, with validators that ignore a standstill | `da41b2d` | **Passed, and should not have.** Its restart came so early that monotonic clocks still caught each draft. It now comes later. |
| `drafts` as it is now, seeds 13002 with those validators, and 13003 with true ones | `da41b2d` | The first failed, as it should: 43 late drafts committed. The second passed. |
| `pests`, seed 13126: twice with seven threads, and once with one | `da41b2d` | 153, 136 and 128 MB |
| The same with seven, three times each with and without giving memory back | `eea1be7` | 92 to 101 MB, and 124 to 137 |
| The same, three times, with the mended heap | `17ffe3b` | 126 to 136 MB |
| `standard` at 40 on two busy cores for 200 s, giving memory back | `eea1be7` | 208 MB. It caught up with its load, so it was no long overload. |

- `receipts` looked for the wrong words in what `verify` prints.
- `history` expected a replay to stop at a false state root that true ones follow. It now forges an outcome, and roots that stay false. The documents' note 2 has the first case.
- `unread` refused so few blocks that two disks of four counted as damaged, and the chain waited, as documented. It now refuses more than 16.

`clocks` and `trade` had not tried P27 together: the first has co-signed batches that nobody keeps, and the second has right clocks. In `drafts`, holders keep drafts of 10 s for up to 45, at seven validators.
Two clocks at a time are wrong, then all are set back three times, once with a restart and a lost disk, and then all leap on. In four runs 1,305 drafts were sent over 2 s late, and none committed.
The longest that one was kept and did commit was 10.6 s, which is within the validators' 2 s of grace. It has no liars.

`combined` ran as `go run . run -dir DIR -seed SEED -rate RATE` with [the flags that it had before](checks-of-the-first-fixes.md#at-150-validators).
The silent leaders are the lab's `standard` for 110 s, with `silent-anchor` from 12 s on at the 49 validators that `-liars-lead` would pick.

## At 150 validators, at `095f1dd`

At `095f1dd`, with release programs, on one machine of 32 cores and one disk. Other work took about one core at most, and a chain of 13 ran beside `crash` and the first `standard`.
All had fast signatures, which only a test chain may use, and imitated delays. All passed their own verdicts.

| | Accounts | Offered, tx/s | Cycle p99 | Longest wait with at most 49 faulty | Slowest recovery | Most memory, and its bound |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| The lab's `standard`, seed 7107, twice | 20 million | 40,000 | **1.08 and 1.07 s** | 1.2 s | | 437 of 800 MB |
| `crash`, seed 7108 | 20 million | 40,000 | 1.3 s | 1.4 s | | 436 of 800 MB |
| `pause`, seed 7103 | 20 million | 40,000 | 4.2 s | 4.9 s | 12 s | 457 of 800 MB |
| `wipe`, seed 23502 | 20 million | 40,000 | 3.4 s | 4.0 s | 24 s | 460 of 800 MB |
| The check's `combined`, seed 23501 | 2 million | 10,000 | | 4.9 s | 36 s | 321 of 404 MB |

## At 150 validators, at `75a5e16`

One run each, at `75a5e16`, with release programs, on one machine of 32 cores. It was idle but for compilers on a few cores, and a small run beside the first half of `combined`.
All had fast signatures, which only a test chain may use, and imitated delays. **`-full` failed, for its wait alone.** The others passed their own verdicts.

| | Accounts | Offered, tx/s | Longest wait with at most 49 faulty | Slowest recovery | Most memory, and its bound |
| --- | ---: | ---: | ---: | ---: | ---: |
| `combined`, seed 15501 | 2 million | 10,000 | 5.8 s | 47 s | 305 of 404 MB |
| `-full`, seed 14001 | 20 million | 40,000 for 100 s, then 2,000 | **7.2 s** | 88 s | 707 of 800 MB |
| The lab's `pause`, seed 14004 | 20 million | 40,000 | **6.7 s** | 19 s | 464 of 800 MB |
| `besieged`, seed 5 | 2 million | 40,000 | 4.2 s | | 266 of 404 MB |

The first two have 9 liars and 8 each killed, paused, cut off, wiped and rolled back. They then lose the quorum, kill everyone, and have 49 lie for 8 s, so `-full` met those at the lower rate.
The lab does not fail a run for its waits, but `pause` missed its targets for p99 and for catching up, and `besieged` those for p99.

The first three were all slower than [at `97d446f`](#at-150-validators-at-97d446f), where they waited 3.3, 4.3 and 3.7 s, and recovered in 22, 72 and 10 s. The seeds differ and the machine was less idle.
The authors then [ran both on the same seeds](../measurements/slower-or-busier.md), and **found no slowdown.** On an idle machine `-full` passed with seed 14001, and waited 3.5 s at most. On a busy one `97d446f` waited 7.5 s under `pause`.
`standard`, `crash`, `wipe`, `spoil` and the silent leaders were not run again at 150.

## At 150 validators, at `97d446f`

One run each, at `97d446f`, with release programs, on one otherwise idle machine of 32 cores. All passed their own verdicts. All had fast signatures, which only a test chain may use, and imitated the world's delays.

| | Accounts | Offered, tx/s | Longest wait with at most 49 faulty | Slowest recovery | Most memory, and its bound |
| --- | ---: | ---: | ---: | ---: | ---: |
| `combined`, seed 8208 | 2 million | 3,000 | 2.3 s | 25 s | 271 of 404 MB |
| `combined`, seed 8204 | 2 million | 10,000 | 3.3 s | 22 s | 302 of 404 MB |
| `-full`, seed 11501 | 20 million | 40,000 for 100 s, then 2,000 | 4.3 s | 72 s | 617 of 800 MB |
| The lab's `pause`, seed 7103 | 20 million | 40,000 | 3.7 s | 10 s | 438 of 800 MB |
| `wipe`, seed 11502 | 20 million | 40,000 | 2.0 s | 12 s | 452 of 800 MB |
| `standard`, seed 11503 | 20 million | 40,000 | 0.9 s | | 435 of 800 MB |
| `crash`, seed 11504 | 20 million | 40,000 | 1.5 s | | 434 of 800 MB |
| 49 silent leaders, first in line | 100,000 | 300 | 1.6 s | | |

The first three have 9 liars and 8 each killed, paused, cut off, wiped and rolled back. They then lose the quorum, kill everyone, and have 49 lie for 8 s, so `-full` met those at the lower rate.
Seeds 8208 and 8204 [once broke P3 and P6](checks-of-the-first-fixes.md#at-150-validators), on a busy machine. They were not tried on a busy one again.
A last run, of `spoil` with seed 7106, began as other work came back to the machine. With its CPUs full it made about 70 heights in two minutes, and was ended with no verdict.

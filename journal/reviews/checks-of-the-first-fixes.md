# The independent check, from `e50b8d5` to `fcec25e`

This is the page as it then stood, so its open bugs are those of that time. [The latest](the-check-at-a7e4c72.md) is in the documents.

Someone who wrote none of Tidewater's code ran every validator as its own process, recorded what clients sent and got back while validators failed under load,
and held the record against [the 62 promises](the-promises-at-34ef07c.md) that the project made at `34ef07c`. It is not a third party's audit.

**47 promises were kept, 2 broken, and 13 not checked.** "Kept" means only that these runs did not break it. 13 of those that it did not break have an open bug all the same,
which the project's own tests show. Those promises are not wholly kept: see [the known issues](../../docs/known-issues.md).
Each result names the last commit at which it was seen, up to `4fa6b62`. The fixes that followed were checked at `fcec25e`, and **one of them had a hole that could lose receipts:**
see [After the last fix](#after-the-last-fix). It has been [mended since](../bugs/disks/unread-tail-is-cut-off.md). The table and these counts do not include that.

| | Promise | Result | What was seen | Open bugs |
| --- | --- | --- | --- | --- |
| P1 | 40,000 tx/s at 150 validators | not checked | These runs had far less load. |  |
| P2 | A cycle is final in under a second | not checked | It needs an idle machine. |  |
| P3 | Waits do not spiral | **BROKEN** at `bbffea2` | At 150 with 49 liars and no CPU to spare, batches waited 11 s in one run and 55 s in another: [see below](#at-150-validators). At up to 64 it held, but for note 4. | [B3](../bugs/ordering/B3-liars-lead-every-third-round.md), [C5](../bugs/ordering/C5-waits-over-six-seconds.md), [H13](../bugs/mempool/H13-overload-collapses.md) |
| P4 | Retries on a hot account are bounded | kept at `8e627ef` | At most 2 executions, in 801,712 |  |
| P5 | Back after ten minutes away | kept at `8e627ef` | At 13 validators, 4 were back in 4.8 s. Not tried at 150. |  |
| P6 | Memory and disk stay in their bounds | **BROKEN** at `bbffea2` | At 150 and overloaded, a validator held 606 MB where 404 are allowed. Every other run that judged memory kept it. Only `pests` judged the disk. | [D4](../bugs/ordering/D4-link-memory.md), [D6](../bugs/mempool/D6-overload-memory.md) |
| P7 | One log | kept at `4fa6b62` | In every run that was played to its end, also with a lost or copied disk beside `f` liars | [A3](../bugs/disks/A3-old-backup-forks.md), [P13](../bugs/disks/P13-more-than-f-lost-disks.md) |
| P8 | Serial results | kept at `4fa6b62` | In every run that was played to its end |  |
| P9 | Receipts are final | kept at `4fa6b62` | Also through cuts of power | [A3](../bugs/disks/A3-old-backup-forks.md), [P13](../bugs/disks/P13-more-than-f-lost-disks.md) |
| P10 | A nonce commits at most once | kept at `4fa6b62` | In every run that was played to its end | [A3](../bugs/disks/A3-old-backup-forks.md), [P13](../bugs/disks/P13-more-than-f-lost-disks.md) |
| P11 | No quorum, no commit | kept at `4fa6b62` | In every run that lost its quorum |  |
| P12 | Reads do not go back | kept at `4fa6b62` | In every run that was played to its end |  |
| P13 | Reads are true | kept at `4fa6b62` | In every run that was played to its end |  |
| P14 | Answers verify with the genesis alone | kept at `4fa6b62` | Every answer that was given. For those that were missing, see note 1. |  |
| P15 | Batches are whole and signed | kept at `4fa6b62` | In every run that was played to its end |  |
| P16 | `valid_until` and `after` hold | kept at `4fa6b62` | In every run that was played to its end |  |
| P17 | A "never" is final | kept at `4fa6b62` | In every run that was played to its end |  |
| P18 | Sending again is safe | kept at `4fa6b62` | In every run that was played to its end |  |
| P19 | No gaps, and supplies are kept | kept at `4fa6b62` | In every run that was played to its end |  |
| P20 | Safety, whatever clocks and network do | kept at `4fa6b62` | `clocks` and `storms` |  |
| P21 | Timestamps are right | kept at `4fa6b62` | With up to `f` fast clocks. Both first cases of A7 passed at `7d5c751`. | [A7](../bugs/time/A7-clock-jump.md) |
| P22 | No honest twins | kept at `4fa6b62` | In every run that was played to its end |  |
| P23 | A cap holds | kept at `4fa6b62` | `trade.py`: 1,530 debits |  |
| P24 | A cycle is paid once | kept at `4fa6b62` | `once.py`: 1,543 cycles, 3,450 kills |  |
| P25 | Also with a lost or old journal | kept at `4fa6b62` | `recover.py`: 1,141 cycles, 58 journals lost and 95 rolled back |  |
| P26 | A trade is paid once | kept at `4fa6b62` | `trade.py` |  |
| P27 | No draft outlives its review | kept at `7d5c751` | The first case of A7 | [A7](../bugs/time/A7-clock-jump.md) |
| P28 | The libraries' reads do not go back | kept at `4fa6b62` | Python: 1,674 reads. Rust was not checked. |  |
| P29 | The present | kept at `4fa6b62` | `recover.py`: 66 reads. `surface.sh`: 2 stalls. |  |
| P30 | The chain commits while `f` fail | kept at `4fa6b62` | With the lab's liars | [B3](../bugs/ordering/B3-liars-lead-every-third-round.md) |
| P31 | It resumes by itself | kept at `4fa6b62` | After storms, cuts of power, and a stall of 70 s. Not with more than `f` faults: note 2. | [P13](../bugs/disks/P13-more-than-f-lost-disks.md), [B6](../bugs/disks/B6-lost-parcel-halts.md#what-is-left) |
| P32 | A batch that is taken is ordered | kept at `4fa6b62` | Batches that were sent only once |  |
| P33 | A venue gets a final answer | kept at `4fa6b62` | Except in the runs of notes 2 and 5 | [overasking-starves-the-asker](../bugs/catching-up/overasking-starves-the-asker.md) |
| P34 | A validator catches up | kept at `4fa6b62` | In every run at 150 too, but slowly. **Broken at `7d5c751` and `8e627ef`,** and since mended: note 3. | [P13](../bugs/disks/P13-more-than-f-lost-disks.md), [hidden-vertices-outrun-a-return](../bugs/ordering/hidden-vertices-outrun-a-return.md) |
| P35 | A damaged height is fetched again | kept at `4fa6b62` | `surface.sh`: one height |  |
| P36 | Validators stay up | kept at `4fa6b62` | In every run that was played to its end, and in the first cases of B2 and B11 |  |
| P37 | A full disk stops it cleanly | kept at `4fa6b62` | `full-disk` and `surface.sh` |  |
| P38 | A lost journal is rebuilt | kept at `bbffea2` | There is no rebuilding now, and venues settled on after each loss in `recover.py`. Their wait was not timed. At `4fa6b62` one call gave up: see the last table. |  |
| P39 | Bad input gets its code | kept at `4fa6b62` | In every run that was played to its end |  |
| P40 | Other replies are true | kept at `4fa6b62` | In every run that was played to its end |  |
| P41 | A full queue says `retry_later` | kept at `bbffea2` | 86,752 refusals in a stall, and every accepted request that ended had its reply. **Broken up to `e451cd9`,** and since mended: note 1. Speed was not checked. |  |
| P42 | One caller takes nothing from another | kept at `8e627ef` | `pests` at 4: no key holder was turned away, and p99 rose 1.28 times, where the lab aims at 1.25 | [S5](../bugs/api/S5-floods-from-many-addresses.md), [venues-fill-the-api-thread](../bugs/api/venues-fill-the-api-thread.md) |
| P43 | A flooding venue is held to its rate | not checked |  |  |
| P44 | Strangers are kept out | kept at `4fa6b62` | `surface.sh` |  |
| P45 | Bad credentials are refused | kept at `4fa6b62` | `trade.py`: 3,879. Expiry was not checked. | [S4](../bugs/api/S4-credential-from-the-future.md) |
| P46 | A good credential is taken | kept at `7d5c751` | The first case of B13. In `trade.py` at `8e627ef` 2 of 529 were refused, each within 0.2 s of a start. |  |
| P47 | A read key or token moves nothing | kept at `4fa6b62` | `surface.sh` |  |
| P48 | Traffic is private | not checked | No packet was read. The first cases of B1 passed. | [S2](../bugs/api/S2-old-addresses.md) |
| P49 | `/health` is true | kept at `4fa6b62` | `surface.sh` |  |
| P50 | `verify` passes only what it verified | not checked | Left to the attacks that CI runs |  |
| P51 | A bad journal is an error | not checked | Left to the attacks that CI runs |  |
| P52 | `confirm` shows any change | not checked | Left to the attacks that CI runs |  |
| P53 | Three languages accept the same bytes | not checked | Left to `.ci/differential` |  |
| P54 | The books lose and double no row | kept at `4fa6b62` | `trade.py`: 313,014 transactions, 118 kills |  |
| P55 | Statements and camt.053 are right | not checked | Only the first cases of A10 and D10, which passed |  |
| P56 | An export can be killed and audited | kept at `4fa6b62` | `trade.py`: 117 kills. Restoring was not checked. |  |
| P57 | `audit` names a difference | not checked |  |  |
| P58 | One process to a folder, and no key in a log | kept at `4fa6b62` | `surface.sh` |  |
| P59 | Leaders are replaced, and defences keep their bounds | not checked | Only their effect on P3 and P30 |  |
| P60 | No timer forks the chain, and more than `f` lost disks wait | kept at `7d5c751` | The second: two copied folders of four waited, in the first case of A3 | [P13](../bugs/disks/P13-more-than-f-lost-disks.md) |
| P61 | The documents' commands work | not checked | Left to `scripts/check_docs.py` |  |
| P62 | This check can fail, and its full size fits | not checked | It [can now fail](../bugs/tools/E3-the-check-could-not-fail.md) on catching up, waits and memory, and on liars that tell no lie, and did on each. The full size was not run, and has not been made to fit. |  |

## After the last fix

A second person who wrote none of the code repeated the check at `fcec25e`, with the programs of the dev profile, on 10 cores of a busy machine. No run is left out.
Flags are those of [the same schedule below](#every-other-run).

**One attack lost data.** At `fcec25e` a start still cuts sound, synced blocks off the log if the disk refuses to read both the watermark and the end of the last segment, even for that one start.
It should end with `disk_failed`. But `tail::recover` takes those blocks for a torn tail, and truncates the file before [the fix for unread heights](../bugs/catching-up/unread-heights-are-thrown-away.md) looks at it.
With `pread` made to fail so, 31 to 44 blocks were cut. At one validator of four, its peers mended that. At all four, and on a chain of one, **ten payments that had receipts were undone,** and the chain went on.
That breaks P9, and what [storage.md](../../docs/design/storage-and-links.md) says of refused blocks. With the watermark readable, the start ended with `disk_failed` and lost nothing.
[Its fix](../bugs/disks/unread-tail-is-cut-off.md) came after these runs.

| Run | Seed | Result |
| --- | --- | --- |
| The default schedule at 10 and at 31, timed | 9909, 9913 | Passed |
| `power` and `clocks` at 7; `storms` with pruning, and `full-disk`, at 4 | 9902, 9906; 9910, 9904 | Passed |
| `lost-disks` at 7 | 9905 | Passed |
| `lost-disks` at 4 | 9901 | **Failed:** stalled as in note 2. The liar's own validator had stopped signing, and another was then wiped. No answer was wrong. |
| `stall` at 7 | 9908 | **Failed:** the load never met `quota_exceeded`. No promise was broken. |
| `stall` at 4, for 100 s at 1,500 tx/s | 9914, and 9451 of note 5 | **No verdict,** twice. The driver used up its 20,000 descriptors during the stall, mostly in dials that were not answered. |
| The same for 70 s | 9915 | **No verdict.** The chain resumed, but the driver's backlog had not drained after five minutes, and it was ended. That slow drain has [since been mended](../bugs/catching-up/overasking-starves-the-asker.md). |
| `once.py`, `trade.py` | 9951, 9952 | Passed. `once.py` had 889 cycles and 3,319 kills. |
| `recover.py` | 9953 | **Failed:** 18 calls gave up in a stall of 4.5 minutes. The script had restarted a validator before its killed process let go of the folder, and then wiped three more. The chain resumed once that one was started. Each of 708 cycles was paid once. |
| The lab's `pests` at 4 | 9921 | Passed, and no key holder was turned away. It missed two aims, on full CPUs: p99 was 1,004 ms, and rose 1.69 times. |
| The scripts that first showed D7 and D9 (three) | | Passed. One stopped twice on a path that the API does not serve, and passed once it read `/v1/headers/latest`. |
| An archive whose peers had pruned, with 10% to 100% of its reads refused: eight starts, and twice under load | | Held. Six starts ended with `disk_failed`, and the whole log passed the audit each time. No compaction was looked for. |
| A pruned id, repeated while the only archive was paused | | Held. The receipt came after pauses of up to 4 s. With 9 s the command gave up after 5.1 s, as documented. |
| A pruned batch, sent again after a restart of one validator and of all (R12) | | Held. It was told `not_held`, was not carried, and was paid once. |
| A stranger's flood of empty, forged, expired and waiting submissions, on new connections | | Held, after two false starts on those same paths. The API's thread took at most 25% of a core. A venue's median read took at most 3 ms, and its longest 569 ms. |

## At 150 validators

The schedule `combined` ran three times, with release programs, on one machine of 32 cores. To fit, it had 2 million accounts for 20 million, 3,000 or 10,000 tx/s for 40,000, and fast signatures.
The CPUs were often full, and other work took up to half of them. So these runs cannot tell how long the waits would be with a machine for each validator.

| | `bbffea2`, seed 8208 | `bbffea2`, seed 8204 | `6efc28a`, seed 9701 |
| --- | ---: | ---: | ---: |
| Offered, tx/s | 3,000 | 10,000 | 3,000 |
| Transactions committed | 429,279 | 4,394,453 | 567,323 |
| Recovered from 9 liars and 8 each killed, paused, cut off, wiped and rolled back | 24 s | 112 s | 66 s |
| From a lost quorum | 13 s | 38 s | 18 s |
| From a kill of everyone | 21 s | 88 s | 20 s |
| Longest wait under 49 liars, of 6.5 s allowed | **11.0 s** | **54.8 s** | 3.5 s |
| Most memory, of 404 MB allowed | 268 MB | **606 MB** | 273 MB |
| Other promises broken | none | none | none |

At `34ef07c` seeds 8204 and 8208 left validators that were not back in 90 s. The first time of recovery also includes a wait of 34 heights, for old twins to be collected.
Each run is `go run . run -dir DIR -seed SEED -rate RATE` with these flags:

```sh
-full -fast-signatures -accounts 2000000 -full-load-at-most 600s -read-every 1s -patience 90s -retention-mb 120 -archives 3 -checkpoint-heights 256
```

## Every other run

All ran on one machine of 32 cores that was busy with other work, at load averages of up to 480, with the programs of the dev profile. No run is left out.

At 4 to 31 validators the Go check made 88 runs, with 12.0 million transactions, and 22 of them failed. Each is `go run . run -dir DIR -seed SEED` in `check/`, with the flags below.
The default is 10 validators, 2,000 tx/s and the schedule `every-fault`. "Timed" adds `-longest-wait 6.5s`. Nearly all had `-bound-memory`, and most had
`-patience 90s -max-threads 1` and fewer reads than the default.

| Flags | Passed: commit and seed | Failed |
| --- | --- | --- |
| none, timed | `e50b8d5` 9101, `7d5c751` 9209, `8e627ef` 9309, `bbffea2` 9609, `4fa6b62` 9809 | `e451cd9` 9409: waits of up to 7.4 s, note 4 |
| `-validators 31 -rate 1000 -batch-size 50 -delays world -fast-signatures -liars-lead`, timed | `7d5c751` 9213, `8e627ef` 9313, `bbffea2` 9613 | `e451cd9` 9413: waits of up to 8.4 s, note 4; `4fa6b62` 9813: waits of up to 14.8 s, note 4 |
| `-schedule lost-disks -validators 7 -hold 6s -storms 12 -gust-every 300ms -rate 500 -liars-lead` |  | `7d5c751` 9205: stalled, note 2 |
| `-schedule storms -validators 4 -hold 6s -storms 15 -gust-every 200ms -rate 500 -checkpoint-heights 32 -retention-mb 1` | `7d5c751` 9210 |  |
| `-schedule clocks -validators 7 -hold 8s -storms 8 -gust-every 300ms -rate 500` |  | `7d5c751` 9206: never met `quota_exceeded` |
| `-schedule leading -plot silent-anchor -liars-lead -validators 31 -hold 20s -rate 1000 -batch-size 50 -delays world -fast-signatures`, timed | `7d5c751` 9231 |  |
| `-schedule halts -validators 10 -hold 6s -rate 1000 -liars-lead -delays world`, timed | `7d5c751` 9207, `8e627ef` 9307, `e451cd9` 9407, `bbffea2` 9607, `4fa6b62` 9807 |  |
| `-schedule leading -plot spoil -liars-lead -validators 31 -hold 20s -rate 1000 -batch-size 50 -delays world -fast-signatures`, timed | `7d5c751` 9232 |  |
| `-schedule lost-disks -validators 10 -hold 6s -storms 12 -gust-every 300ms -rate 500 -liars-lead` |  | `7d5c751` 9211: **P34**, note 3 |
| `-schedule stall -validators 7 -hold 70s -rate 200` |  | `7d5c751` 9208: never met `quota_exceeded` |
| `-schedule leading -plot estrange -liars-lead -validators 31 -hold 20s -rate 1000 -batch-size 50 -delays world -fast-signatures`, timed | `7d5c751` 9233 |  |
| `-schedule halts -validators 10 -hold 6s -rate 1000 -liars-lead -delays world` | `e50b8d5` 9207 |  |
| `-schedule lost-disks -validators 4 -hold 12s -storms 6 -gust-every 300ms -rate 700 -liars-lead` | `7d5c751` 9244 |  |
| `-schedule lost-disks -validators 10 -hold 12s -storms 6 -gust-every 300ms -rate 700 -liars-lead` | `7d5c751` 9250 |  |
| `-schedule lost-disks -validators 7 -hold 12s -storms 6 -gust-every 300ms -rate 700 -liars-lead` | `7d5c751` 9247 |  |
| `-schedule storms -validators 7 -hold 8s -storms 9 -gust-every 400ms -rate 1000 -delays world` | `7d5c751` 9212, `8e627ef` 9312, `e451cd9` 9412, `bbffea2` 9612, `4fa6b62` 9812 |  |
| `-schedule leading -plot cordon -liars-lead -validators 31 -hold 20s -rate 1000 -batch-size 50 -delays world -fast-signatures`, timed |  | `7d5c751` 9234: waits of 46 s and 8 s, note 4; no lie told |
| `-schedule lost-disks -validators 4 -hold 6s -storms 12 -gust-every 300ms -rate 500 -liars-lead` |  | `7d5c751` 9201: stalled, note 2; P41, note 1; `e50b8d5` 9102: stalled, note 2; P41, note 1 |
| `-schedule lost-disks -validators 4 -hold 12s -storms 6 -gust-every 300ms -rate 500 -liars-lead` |  | `7d5c751` 9224: stalled, note 2 |
| `-schedule power -validators 7 -hold 6s -storms 10 -gust-every 300ms -rate 1000 -disk-mb 1500 -checkpoint-heights 32` | `7d5c751` 9202, `8e627ef` 9302, `e451cd9` 9402, `bbffea2` 9602, `4fa6b62` 9802 |  |
| `-schedule lost-disks -validators 4 -hold 12s -storms 6 -gust-every 300ms -rate 800 -liars-lead` | `8e627ef` 9301, `e451cd9` 9401, `bbffea2` 9601, `4fa6b62` 9801 |  |
| `-schedule storms -validators 4 -hold 6s -storms 15 -gust-every 200ms -rate 800 -checkpoint-heights 32 -retention-mb 1` | `8e627ef` 9310, `e451cd9` 9410, `bbffea2` 9610, `4fa6b62` 9810 |  |
| `-schedule lost-disks -validators 7 -hold 12s -storms 6 -gust-every 300ms -rate 800 -liars-lead` | `e451cd9` 9405, `bbffea2` 9605 | `8e627ef` 9305: stalled, note 2; P41, note 1; `4fa6b62` 9805: stalled, note 2 |
| `-schedule wipes -validators 10 -rate 1000 -checkpoint-heights 32 -retention-mb 1`, timed | `8e627ef` 9303, `e451cd9` 9403, `bbffea2` 9603, `4fa6b62` 9803 |  |
| `-schedule clocks -validators 7 -hold 8s -storms 8 -gust-every 300ms -rate 800` | `8e627ef` 9306, `e451cd9` 9406, `bbffea2` 9606, `4fa6b62` 9806 |  |
| `-schedule lost-disks -validators 10 -hold 12s -storms 6 -gust-every 300ms -rate 800 -liars-lead` | `8e627ef` 9311, `bbffea2` 9611, `4fa6b62` 9811 | `e451cd9` 9411: stalled, note 2 |
| `-schedule leading -plot outrun -liars-lead -validators 13 -hold 15s -rate 1500 -delays world -fast-signatures`, timed | `8e627ef` 9371 |  |
| `-schedule full-disk -validators 4 -hold 6s -storms 6 -rate 1000 -disk-mb 800 -checkpoint-heights 32` | `8e627ef` 9304, `e451cd9` 9404, `bbffea2` 9604, `4fa6b62` 9804 |  |
| `-schedule leading -plot far-ahead -liars-lead -validators 13 -hold 15s -rate 1500 -delays world -fast-signatures`, timed | `8e627ef` 9372 |  |
| `-schedule stall -validators 7 -hold 70s -rate 600` | `8e627ef` 9308, `bbffea2` 9608, `4fa6b62` 9808 | `e451cd9` 9408: never met `quota_exceeded` |
| `-schedule leading -plot frame -liars-lead -validators 13 -hold 15s -rate 1500 -delays world -fast-signatures`, timed | `8e627ef` 9373 |  |
| `-schedule leading -plot spoil -liars-lead -validators 13 -hold 15s -rate 1500 -delays world -fast-signatures`, timed | `8e627ef` 9374 |  |
| `-schedule away -validators 13 -hold 10m -rate 600 -retention-mb 1 -delays world`, timed |  | `8e627ef` 9361: a wait of 13 s, note 4; never lost its quorum |
| `-schedule lost-in-plot -plot withhold-parcels -validators 4 -hold 12s -storms 3 -gust-every 300ms -rate 1000 -liars-lead` |  | `e451cd9` 9424: stalled, note 2; P41, note 1 |
| `-schedule lost-in-plot -plot withhold-parcels -validators 7 -hold 12s -storms 3 -gust-every 300ms -rate 1000 -liars-lead` |  | `e451cd9` 9427: stalled, note 2; P41, note 1 |
| `-schedule stall -validators 4 -hold 100s -rate 1500` |  | `e451cd9` 9451: note 5; P41, note 1; `bbffea2` 9451: note 5 |
| `-validators 4 -schedule lost-in-plot -plot withhold-parcels -hold 8s -storms 3 -rate 1200 -liars-lead` | `bbffea2` 9504 |  |
| `-validators 7 -schedule lost-in-plot -plot withhold-parcels -hold 8s -storms 3 -rate 1200 -liars-lead` | `bbffea2` 9507 |  |
| `-schedule lost-in-plot -plot withhold-parcels -validators 10 -hold 12s -storms 3 -gust-every 300ms -rate 1000 -liars-lead` |  | `e451cd9` 9430: stalled, note 2; P41, note 1 |
| `-validators 10 -schedule lost-in-plot -plot withhold-parcels -hold 8s -storms 3 -rate 1200 -liars-lead` | `bbffea2` 9510 | `8e627ef` 9510: **P34**, note 3 |

1. **An honest validator answered some submissions with status 200 and no reply,** in long stalls, when the driver held its whole share of open requests.
   No answer was wrong. The judge counts this under its promise 8. It is [mended](../bugs/clients/empty-response-to-a-submission.md): seed 9451 had 286 of them at `e451cd9`, and none at `bbffea2`.
2. **A lost disk beside `f` liars that stop sending stalls the chain.** That is `f + 1` faults, so no progress is promised, though the judge asks for it. No answer was wrong.
   The lab's liars withhold, or fall silent by accident once they are shown a vertex that their plot signed. To avoid that, `lost-disks` was changed three times and still meets it, and `lost-in-plot` no longer cuts links.
3. **Three liars of ten kept a wiped validator out while the chain went on** from height 307 to 1,856, by signing vertices and not answering it. The fix of [A2](../bugs/disks/A2-lost-disk-forks.md) had caused that.
   It is mended: `lost-in-plot` fails at `8e627ef`, and passes at `bbffea2`.
4. **The machine was starved,** at load averages of 225 to 480. The waits of 46 s and 13 s came in seconds in which unrelated chains on it stalled too, the first before any fault.
   For the others that cause is likely, and not shown.
5. **A caller that keeps asking for more than its share of the API gets almost nothing.** After a stall of 100 s the chain resumed at once. But the driver, as one stranger with thousands of batches to retry, got no new receipt in 90 s.
   Both runs were then cut short. Their records lack most of the log, so they give no verdict on safety.

At 10 validators, four of the nine plots of `halts` told no lie, probably because earlier plots had silenced the liars. Each of the four was therefore run on a new chain too, at 13.

| Other runs | Commit | Result |
| --- | --- | --- |
| `once.py`, `trade.py` and `recover.py`, seeds 9351 to 9353 and 9651 to 9653; `once.py` 9851 | `8e627ef`, `bbffea2`; `4fa6b62` | Passed. But **their liars never started,** for want of an argument, and so were only down. The same holds for the next two. |
| `trade.py` 9852 | `4fa6b62` | Hung, and was ended. It restarted two validators before their killed processes had let go of their folders, and with the three liars that made five down. |
| `recover.py` 9853 | `4fa6b62` | Failed. One Python call got no answer about a height in its 60 s, among outages on a starved machine. Every cycle was paid once. [A cause of that very error](../bugs/clients/large-height-is-never-read.md) has since been found and mended, and that seed then passed. |
| `once.py` 9861 and `trade.py` 9862, with liars that lied | `4fa6b62` | Passed |
| `surface.sh` | `7d5c751`, `e451cd9`, `bbffea2` | Passed |
| `surface.sh` | `4fa6b62` | Failed once: a validator was not listening 3 s after its start. The script now waits for that, and then passed. |
| `surface.sh` | `8e627ef` | Failed once. A full disk ended the validator with 1, but the last line of its log was another thread's. The script now skips debug lines. |
| The lab's `pests` at 4 validators with 7 threads, seed 8121; its `exec`; C1's first case at 64 validators | `8e627ef` | Passed |
| The scripts that first showed A3, A7 (two), A10, B1 (two), B2, B11 (two), B13, D1, D7, D9 (three), D10 and E1 | `7d5c751` | Passed |
| The script that first showed B10 | `7d5c751` | Stopped early, since the command now refuses the bad address |

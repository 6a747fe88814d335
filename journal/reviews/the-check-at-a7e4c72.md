# The independent check

This is the check of `a7e4c72`. [A later one](the-check-at-1f2b2c7a.md) had 4 to 13 validators.

Someone who wrote none of Tidewater's code ran every validator as its own process, recorded what clients sent and got back while validators failed under load,
and held the record against [the 62 promises](the-promises-at-34ef07c.md) that the project made at `34ef07c`. It is not a third party's audit.

**In the last check 54 promises were kept and 8 were broken.** The broken ones are P2, P3, P6, P7, P9, P10, P21 and P32, and each is [a known issue](../../docs/known-issues.md). P3 and P32 broke on a starved machine.
"Kept" means only that these runs did not break it. **Open bugs break 10 of those in the project's own tests:** P27, P30, P31, P34, P42, P43, P45, P48, P56 and P60.

Each result names the last commit at which it was tried, and [the journal](runs-of-the-check.md#at-61dfa5f-and-22717e7) has every run. **No change to the programs after `22717e7` was in these runs.**
One fix for catching up came later. With it, at `b1783a7`, the authors ran five of the check's small runs, which passed: `every-fault`, `lost-in-plot-7`, `wipes`, `power` and `outrun`, with seeds 33004, 33008, 33011, 33012 and 33021.

- **Scaled down:** most runs had 4 to 13 validators, at `61dfa5f`. A few of those, and [the runs at 150](#at-150-validators), were at `22717e7`, which undoes one fix for archives. All were on one machine.
- **Not run again:** `-full`, which is the check's own full size, for lack of time. The results for P6, P41 and P61 are those of `095f1dd`.

| | Promise | Result | What was seen | Open bugs |
| --- | --- | --- | --- | --- |
| P1 | 40,000 tx/s at 150 validators | kept at `22717e7` | Every cycle was answered. While timed, `standard` committed 38,500 tx/s, `crash` 39,800 and `liars` 37,400. |  |
| P2 | A cycle is final in under a second | **BROKEN** at `22717e7` | At 150 on one disk, p99 was 1,152 ms. It is [the cost of a fix](../measurements/what-the-fixes-cost.md#a-third-sync-in-each-round), and [an attempt to mend it](../bugs/disks/a-third-sync-slows-a-shared-disk.md#the-fix) was undone. Not tried with a disk for each validator. | [a third sync](../bugs/disks/a-third-sync-slows-a-shared-disk.md) |
| P3 | Waits do not spiral | **BROKEN** at `61dfa5f` | The check allows 6.5 s. On a starved machine two small runs waited 15.9 and 21.5 s: note 3. **Kept at 150 at `22717e7`,** on an idle one, where the longest wait was 3.8 s, among 49 liars. `spoil` ran only at 13. In the project's own tests, liars can make a cycle wait far longer. | [B3](../bugs/ordering/B3-liars-lead-every-third-round.md), [C5](../bugs/ordering/C5-waits-over-six-seconds.md), [H13](../bugs/mempool/H13-overload-collapses.md), [a venue's limit](../bugs/mempool/liars-use-up-a-venues-limit.md) |
| P4 | Retries on a hot account are bounded | kept at `61dfa5f` | At most 2 executions, in 405,000 |  |
| P5 | Back after ten minutes away | kept at `61dfa5f` | At 13 validators, beside a liar, three were back in 5.7 s. Not tried at 150. |  |
| P6 | Memory and disk stay in their bounds | **BROKEN** at `095f1dd` | With 40 validators overloaded on one core, one reached 257 MB, where 235 are allowed. That was not run again, and its bug is open. Every run of the last check that judged it kept it, also at 150. Only the lab's runs judged the disk. | [D4](../bugs/ordering/D4-link-memory.md), [D6](../bugs/mempool/D6-overload-memory.md) |
| P7 | One log | **BROKEN** at `22717e7` | As P9. Kept in every other run, also with a lost or copied disk beside `f` liars. | [A3](../bugs/disks/A3-old-backup-forks.md), [P13](../bugs/disks/P13-more-than-f-lost-disks.md), [restore](../bugs/disks/restore-across-a-gap.md) |
| P8 | Serial results | kept at `22717e7` | In every run that was judged |  |
| P9 | Receipts are final | **BROKEN** at `22717e7` | Old images of two disks of four undid a receipt. That is more than `f`, but the list counts it. Kept through cuts of power and disks that refuse reads. | [A3](../bugs/disks/A3-old-backup-forks.md), [P13](../bugs/disks/P13-more-than-f-lost-disks.md) |
| P10 | A nonce commits at most once | **BROKEN** at `22717e7` | As P9: one id got two receipts. Kept in every other run. | [A3](../bugs/disks/A3-old-backup-forks.md), [P13](../bugs/disks/P13-more-than-f-lost-disks.md) |
| P11 | No quorum, no commit | kept at `22717e7` | In every run that lost its quorum |  |
| P12 | Reads do not go back | kept at `22717e7` | In every run that was judged |  |
| P13 | Reads are true | kept at `22717e7` | In every run that was judged |  |
| P14 | Answers verify with the genesis alone | kept at `22717e7` | In every run that was judged |  |
| P15 | Batches are whole and signed | kept at `22717e7` | In every run that was judged |  |
| P16 | `valid_until` and `after` hold | kept at `22717e7` | In every run that was judged |  |
| P17 | A "never" is final | kept at `22717e7` | In every run that was judged |  |
| P18 | Sending again is safe | kept at `22717e7` | In every run that was judged |  |
| P19 | No gaps, and supplies are kept | kept at `22717e7` | In every run that was judged |  |
| P20 | Safety, whatever clocks and network do | kept at `61dfa5f` | `clocks` and `storms` |  |
| P21 | Timestamps are right | **BROKEN** at `22717e7` | Three clocks of four that were an hour fast at a start left the time an hour ahead. Kept with up to `f` fast clocks, and after a jump of 2 s. | [A7](../bugs/time/A7-clock-jump.md) |
| P22 | No honest twins | kept at `22717e7` | In every run that was judged |  |
| P23 | A cap holds | kept at `61dfa5f` | `trade.py` |  |
| P24 | A cycle is paid once | kept at `61dfa5f` | `once.py`, with thousands of kills |  |
| P25 | Also with a lost or old journal | kept at `61dfa5f` | 824 cycles, with 39 journals lost and 68 rolled back. Also a standby that ran at the same time, through a stall. |  |
| P26 | A trade is paid once | kept at `61dfa5f` | `trade.py` |  |
| P27 | No draft outlives its review | kept at `61dfa5f` | Of 1,578 drafts that were sent over 2 s late, through wrong clocks, standstills, restarts and cuts of power, none committed. **Broken in the project's own tests:** a draft can settle late after a stall, or after a machine was paused. | [A7](../bugs/time/A7-clock-jump.md), [a pause](../bugs/time/an-image-hides-lost-time.md) |
| P28 | The libraries' reads do not go back | kept at `61dfa5f` | 1,327 reads in Python and 752 in Rust, among validators that were cut off |  |
| P29 | The present | kept at `22717e7` | 12 reads, and the stalls of `surface.sh` |  |
| P30 | The chain commits while `f` fail | kept at `22717e7` | With the lab's liars. Not with more than `f` faults: note 1. **Broken in the project's own tests:** liars that lead can stall it for minutes, and liars can halt it by holding up a validator that it needs. | [B3](../bugs/ordering/B3-liars-lead-every-third-round.md), [H17](../bugs/catching-up/H17-stretched-catching-up.md), [unlogged heights](../bugs/catching-up/no-honest-validator-logs-a-height.md) |
| P31 | It resumes by itself | kept at `22717e7` | After storms, cuts of power and stalls of 70 s. Not with more than `f` faults: note 1. **Broken in the project's own tests:** after some wrong clocks or lost disks it waits for its operators. A long stall is slow to end. | [A7](../bugs/time/A7-clock-jump.md), [B6](../bugs/disks/B6-lost-parcel-halts.md), [P13](../bugs/disks/P13-more-than-f-lost-disks.md), [convicts](../bugs/disks/convicts-beside-a-lost-disk.md), [a slow clock](../bugs/time/a-clock-put-right-is-on-trial.md), [a long stall](../bugs/ordering/stall-uses-up-the-graph.md) |
| P32 | A batch that is taken is ordered | **BROKEN** at `61dfa5f` | On a starved machine, after restarts with the clocks set back, many good drafts did not commit: note 3. Kept for plain batches, except in the stalls of note 1. In the project's own tests too, good drafts can be ended or kept out, and slow parcels keep any batch out. | [A7](../bugs/time/A7-clock-jump.md), [starts](../bugs/time/starts-end-good-drafts.md), [a boot](../bugs/time/a-boot-holds-drafts-back.md), [skewed clocks](../bugs/time/skewed-clocks-end-drafts.md), [a far validator](../bugs/time/far-validator-keeps-drafts-out.md), [slow parcels](../bugs/mempool/slow-parcels-lapse.md), [undated batches](../bugs/time/undated-batches-seem-old.md) |
| P33 | A venue gets a final answer | kept at `22717e7` | Except in the stalls of note 1 |  |
| P34 | A validator catches up | kept at `22717e7` | At 150 too. Not in the stalls of note 1. **Broken in the project's own tests:** liars can stretch it for minutes or more, or leave an archive behind for good. | [H17](../bugs/catching-up/H17-stretched-catching-up.md), [P13](../bugs/disks/P13-more-than-f-lost-disks.md), [dripped heights](../bugs/disks/dripped-heights.md), [a checkpoint put off](../bugs/catching-up/dripped-heights-put-off-a-checkpoint.md), [unlogged heights](../bugs/catching-up/no-honest-validator-logs-a-height.md), [twins](../bugs/ordering/twins-outgrow-the-sure-part.md) |
| P35 | A damaged height is fetched again | kept at `22717e7` | One height. A run at `61dfa5f` failed this step, since no mending was logged, though the whole log then passed the audit. |  |
| P36 | Validators stay up | kept at `22717e7` | In every run that was judged. At `61dfa5f`, all 334 stops on failing disks said `disk_failed`. |  |
| P37 | A full disk stops it cleanly | kept at `61dfa5f` | `full-disk` and `surface.sh` |  |
| P38 | A lost journal is rebuilt | kept at `61dfa5f` | 107 lost or old journals, while validators failed. It was last timed at `095f1dd`, when 40 took 0.4 s at most. |  |
| P39 | Bad input gets its code | kept at `22717e7` | In every run that was judged |  |
| P40 | Other replies are true | kept at `22717e7` | In every run that was judged |  |
| P41 | A full queue says `retry_later` | kept at `095f1dd` | Not run again. In a stall, a queue of 1 MiB took 34 batches and refused 266, each within 13 ms. Those that it took then committed, and no others. |  |
| P42 | One caller takes nothing from another | kept at `22717e7` | `pests` at 4: no newcomer was turned away, and p99 was 1.15 times the usual, where the lab aims at 1.25. On a starved machine, at `61dfa5f`, it was 4.6 times. **Broken in the project's own tests:** floods keep a new connection out, and hostile venues slow a read. | [S5](../bugs/api/S5-floods-from-many-addresses.md), [slow reads](../bugs/api/reads-wait-beside-hostile-venues.md), [one batch for all](../bugs/mempool/one-batch-indebts-every-carrier.md) |
| P43 | A flooding venue is held to its rate | kept at `61dfa5f` | With a window of 1 MiB a flood took 236 heights, and a small venue waited 12 at most. **Broken in the project's own tests:** a venue that hands one batch to every validator slows the others. | [one batch for all](../bugs/mempool/one-batch-indebts-every-carrier.md) |
| P44 | Strangers are kept out | kept at `22717e7` | `surface.sh` |  |
| P45 | Bad credentials are refused | kept at `61dfa5f` | False, replayed and foreign ones, and expired credentials, read keys and tokens. **Broken in the project's own tests:** a copied or spent credential can be taken. | [S4](../bugs/api/S4-credential-from-the-future.md) |
| P46 | A good credential is taken | kept at `22717e7` | Also after a start with a fast clock |  |
| P47 | A read key or token moves nothing | kept at `22717e7` | `surface.sh` |  |
| P48 | Traffic is private | kept at `22717e7` | Captured packets showed no trade. Altered and replayed packets, relayed dials and an impostor gained nothing. **Broken in the project's own tests:** whoever owns a validator's old address can read what is sent there. | [S2](../bugs/api/S2-old-addresses.md) |
| P49 | `/health` is true | kept at `22717e7` | `surface.sh` |  |
| P50 | `verify` passes only what it verified | kept at `61dfa5f` | 285 changed receipts were refused. |  |
| P51 | A bad journal is an error | kept at `61dfa5f` | 50 cases, each by the command and by Python |  |
| P52 | `confirm` shows any change | kept at `61dfa5f` | 105 changes to a genesis |  |
| P53 | Three languages accept the same bytes | kept at `61dfa5f` | The project's own generator, with 3 new seeds |  |
| P54 | The books lose and double no row | kept at `61dfa5f` | `trade.py`, with SQLite |  |
| P55 | Statements and camt.053 are right | kept at `61dfa5f` | 96 statements against balances worked out apart, and 124 in camt.053. ISO's schema was last used at `96ec005`, and PostgreSQL never. |  |
| P56 | An export can be killed and audited | kept at `22717e7` | Killed, audited, and restored to an archive whose peers had pruned. **Broken in the project's own tests:** a restore across a gap takes another history. | [restore](../bugs/disks/restore-across-a-gap.md) |
| P57 | `audit` names a difference | kept at `22717e7` | 10 forged histories were named, and 2 stopped a validator: note 2. |  |
| P58 | One process to a folder, and no key in a log | kept at `22717e7` | The lock and the logs |  |
| P59 | Leaders are replaced, and defences keep their bounds | kept at `61dfa5f` | Dead leaders were replaced, and all held a proof against an equivocator. Of the bounds in bytes, only the parking and the twins were read. |  |
| P60 | No timer forks the chain, and more than `f` lost disks wait | kept at `61dfa5f` | Two copied folders of four waited. The timers were last tried at `095f1dd`: seven validators drew eleven anew at each start, some as low as 1 ms, and had one log. **Broken in the project's own tests:** a liar can delay the override. | [P13](../bugs/disks/P13-more-than-f-lost-disks.md), [dripped rounds](../bugs/disks/dripped-rounds.md) |
| P61 | The documents' commands work | kept at `095f1dd` | Not run again, but CI runs every marked block. The demo was last run from a fresh clone at `9f9e8df`. |  |
| P62 | This check can fail, and its full size fits | kept at `61dfa5f`; its size at `75a5e16` | The judge's tests doctor a record for each of its promises. The full size last ran at `75a5e16`, in about 91 GB. |  |

1. **A lost disk beside `f` liars that stop signing [stalls the chain](../bugs/disks/B6-lost-parcel-halts.md).** That is `f + 1` faults, so no progress is promised, though the judge asks for it. **So 3 of the last check's 32 small runs failed,** of the 7 that put lost disks beside liars.
   In each, every liar and one more validator had forgotten what they signed. None had a wrong answer.
2. **A validator that replays heights compares every outcome, but works out only the last state root.** So a false root at one height, with true ones after it, did not stop it. That takes `f + 1` keys, and the audit names it.
3. **The small runs shared 32 cores with other work, at load averages of up to 380.** Four failed there for their waits or their drafts, and two of those waited over 7 s with no fault at all. None had a wrong answer.
   With other seeds and more of the processors, the same four passed, and did no worse than `6daeed9` beside them. The failures still count.

## At 150 validators

One run each, at `22717e7`, with release programs, on one machine of 32 cores and one disk. Other work took under one core, but for a few seconds.
All had fast signatures, which only a test chain may use, and imitated delays. All passed their own verdicts.

| | Accounts | Offered, tx/s | Cycle p99 | Longest wait with at most 49 faulty | Slowest recovery | Most memory, and its bound |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| The lab's `standard`, seed 7107 | 20 million | 40,000 | **1.15 s** | 1.2 s | | 437 of 800 MB |
| `crash`, seed 7108 | 20 million | 40,000 | 1.3 s | 1.6 s | | 436 of 800 MB |
| `pause`, seed 7103 | 20 million | 40,000 | 2.4 s | 2.8 s | 7 s | 436 of 800 MB |
| `liars`, seed 31501 | 20 million | 40,000 | 3.3 s | 3.8 s | | 467 of 800 MB |
| `wipe`, seed 31502 | 20 million | 40,000 | 2.1 s | 2.3 s | 23 s | 455 of 800 MB |
| The check's `combined`, seed 8204 | 2 million | 10,000 | | 2.7 s | 41 s | 384 of 404 MB |
| `combined`, seed 8208 | 2 million | 3,000 | | 2.2 s | 27 s | 257 of 404 MB |

`combined` has 9 liars and 8 each killed, paused, cut off, wiped and rolled back. It then loses the quorum, kills everyone, and has 49 lie for 8 s. It is `-full` with a tenth of the accounts, and a lower rate.
The lab does not fail a run for its waits, but each of its runs missed its target for p99, and `wipe` that for catching up. In `liars`, one of the eight behaviours told no lie.
**`-full`, `besieged`, `spoil` and the silent leaders were not run again at 150.** [At `75a5e16`](runs-of-the-check.md#at-150-validators-at-75a5e16) `-full` failed, with a wait of 7.2 s beside compilers, and [the same seed passed on an idle machine](../measurements/slower-or-busier.md).

## Running it

[`check/`](../../check) is a Go program with its own ledger, state tree and verifier, and some scripts. [Its list](../../check/PROMISES.md) says how it judges each promise.

```sh
cargo build --release
bash .ci/check target/release                  # 10 validators, in about 100 s. CI runs this.
check/all.sh target/release /tmp/check 12000   # 32 runs side by side, from that seed, in about 12 minutes. Needs root.

cd check                                       # 150 validators: 32 cores, 75 to 91 GB and 8 minutes
go run . run -full -fast-signatures -dir /tmp/tidewater-full
```

Overloaded validators hold more: at `34ef07c`, with too little CPU, `-full` ran out of 125 GB.

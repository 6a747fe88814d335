# The last independent check

Someone who wrote none of Tidewater's code ran the default chain as real processes, at 4 to 13 validators and at 150, recorded what clients sent and got back while validators failed under load, and held the record against
[the 62 promises](the-promises-at-34ef07c.md) and the newer ones. It follows [the check at `97e22ac3`](the-check-at-97e22ac3.md), and is not a third party's audit.

**Of the 62, 51 were kept, 3 were broken and 8 were not tried.** P7, P9 and P10 are still broken by [a stated limit](../../docs/known-issues.md#limits): old images of more than `f` disks.
One other run failed, also with more than `f` old images: [finding 1](#the-findings). With at most `f` faults, no run undid a receipt or paid twice.
"Kept" means only that these runs did not break it. [Known issues](../../docs/known-issues.md) break some of those in other tests.

**Most runs were at `00e8ccd7`, before three mends,** which concern the queue and private chains. Nine were at `72036560`, after them, and one of those had 150 validators. **Four later changes to the clients, from `17bf4a25` to `cdff7c6e`, were in no run.**
The programs were release builds, and the Python package was CI's build at `00e8ccd7`. The runs shared 32 cores, at loads of up to about 160, so **no time here is a benchmark.**

## The promises

A star marks a row that was tried, at least in part, at `72036560`.

| | Promise | Result | What was seen |
| --- | --- | --- | --- |
| P1, P2, P5 | 40,000 tx/s at 150, final in under a second, and back after ten minutes | not tried | [The figures](../../docs/performance.md) are the authors'. |
| P3 | Waits do not spiral | kept* | At most 3.1 s among 49 liars of 150, at 3,000 tx/s. `spoil` ran only at 13, and silent leaders not at all. |
| P4 | Retries are bounded | kept | At most 2 executions, in 402,723 transactions |
| P6 | Memory and disk stay in their bounds | kept* | At 150, at most 276 MB. No overload, and the judged runs do not measure the disk. |
| P7, P9, P10 | One log, final receipts, and each nonce at most once | **broken** | [Old images of two disks of four](../bugs/disks/A3-old-backup-forks.md#what-is-left) gave one id two receipts. Kept in every run with at most `f` such faults, at both commits. |
| P8, P11 to P19, P22 | Serial results, no commit without a quorum, true reads that never go back, proofs, whole batches, deadlines, final answers, supplies, and no honest twins | kept* | Every judged run |
| P20, P21 | Safety whatever clocks and links do, and right timestamps | kept | `clocks`, `storms-7` and the recorder |
| P23, P26, P54 | Caps hold, a trade is paid once, and the books lose and double no row | kept | `trade`, with SQLite |
| P24, P25, P38 | A cycle is paid once, also with a lost or old journal | kept | 5,185 cycles, over 6,000 kills of a venue, 140 lost journals and 305 old ones. Rebuilding was not timed. |
| P27 | No draft outlives its review | kept | `drafts`. Its stated limits, a stall or more than `f` slow clocks, still stand. |
| P28, P29 | The libraries' reads do not go back, and find the present | kept | 3,046 reads in Python. Rust was not tried. |
| P30 to P34 | The chain commits and resumes, batches get final answers, and validators catch up | kept* | Every judged run. The runs with a lost disk beside `f` liars, which stalled in earlier checks, were not made. |
| P35, P37 | Damage is mended, and a full disk stops a validator cleanly | kept | `surface` and `full-disk` |
| P36 | A validator stays up, and stops cleanly | kept* | Every judged run, and `failing`. The abort of the check before was too rare for one run to show it mended. |
| P39, P40, P43 | Bad input gets its code, other replies are true, and a flood is held to its rate | kept* | Every judged run, and `flood` |
| P41 | A full queue refuses at once | not tried | |
| P42 | One caller takes nothing from another's share | kept* | Six hostile venues shut nobody out, and `pests` turned no key holder away. **Its waits missed their target:** finding 2. |
| P44 to P49, P58 | Strangers, credentials, read keys, private traffic, `/health` and locks | kept | `surface`, `credentials` and `traffic` |
| P50 to P52, P55 to P57 | `verify`, journals, the ceremony, statements, exports and audits | kept | `venues` and `operators`. Not ISO's schema. |
| P59 | Failed leaders are replaced, and equivocators convicted | kept* | `leaders` |
| P53, P60, P61, P62 | The languages agree, no timer forks the chain, the documents' commands work, and this check fits at full size | not tried | CI runs the first and the third. |
| [Old images](../../docs/promises.md#what-counts-among-the-f) | A receipt that they are shown in time is never contradicted, and one that is shown later halts the fork | kept, **but its test failed** | No rival was paid. The chain halted in both cases: finding 1. |
| [Hand-overs](../../docs/operators/recovering.md) | A chain of `a7e4c72` is migrated whole | kept* | `hand-overs` with `-released` |
| Hand-overs | A plan's review hides no change | kept* | Of 14 edits by hand, 12 were refused, and swapped keys were shown. The other is finding 3. |
| [The council](../../docs/operators/council.md) | Decrees act, also on a migrated chain | kept* | `every-fault` with `-council`, and a suspension without `--epochs` |
| [The ledger](../../docs/reference/ledger.md) | Nets do what the page says | kept* | The judge's own ledger, in the runs with `-nets` or `-council` |
| [Gateway](../../docs/venues/gateway.md) | Repeats are safe, and each event comes once | kept | 269 ids and 146,905 events, through 78 kills |
| | Cut-offs, `--give-up`, PostgreSQL, a lost disk with no file of accounts, HSMs, proxies, and every preview | not tried | |

## The findings

1. **Old images that are shown a receipt in time can still halt the chain as forked.** Of four validators, two started from old images, beside a third that had been down. Each was shown a receipt of height 24, and answered `awaited`.
   They went on ordering by themselves, reached another header at 24 within four seconds, and halted as `forked`. They paid no rival.
   The fourth, whose disk was current, then started, and answered `awaited` where the test asks for `held`. So the part `images` of [`rest.py`](../../check/rest.py) failed.
   The same folders were started again later, for about ten seconds. The three stayed halted, and the fourth waited for a quorum, reporting height 22, with 23 ordered.
   So no running validator held the receipt's height. Probably the two images had been its only signers, and the fourth was killed before it logged that height.
   **Whether a hand-over can keep that receipt was not tried.** This is more than `f` faults, but the documents read as if showing a receipt first were enough. It was seen in one run of one, and the test was not run again.
2. **Beside pests, a cycle's p99 was 3.4 times the usual,** where the lab aims at 1.25. The run at 150 was starting on the same machine, so this run cannot tell the cause. Slower payments beside hostile venues are already a known issue.
3. **`migrate review` takes a plan that repeats one entry of its series 1,024 times,** and shows it once. That plan was not applied, and no harm is known.

Three earlier findings are mended at `72036560`. Plans with hidden or unreadable changes are refused. A migrated chain's council works without `--epochs`.
And [while six venues filled every queue](../bugs/mempool/six-venues-fill-the-queue.md), none of 693 honest submissions was refused, and a payment took 0.4 to 2.9 s.

## At 150 validators

Both runs had the schedule `combined`, with [the flags of earlier checks](checks-of-the-first-fixes.md#at-150-validators): 2 million accounts, 3,000 tx/s, imitated delays and fast signatures. That is far below the full size.
It has 9 liars and 8 each killed, paused, cut off, wiped and rolled back. It then loses the quorum, kills everyone, and has 49 lie. Compilers ran beside the first, and small runs beside the second.

| Commit | Seed | Transactions | Longest wait with at most 49 faulty | Slowest recovery | Most memory | The judge's 24 promises |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| `00e8ccd7` | 8208 | 438,885 | 2.9 s | 45 s | 276 MB | all kept |
| `72036560` | 8204 | 399,309 | 3.1 s | 27 s | 261 MB | all kept |

## Every other run

Names in code are those of [`all.sh`](../../check/all.sh). `defences` ran without its part `reads`, which needs a build.

| Run | Seed | Result |
| --- | --- | --- |
| **At `00e8ccd7`** | | |
| `recover`, `trade`, `once`, `venues`, `operators`, `defences`, `witnesses` | as below | The first tries did not start, since the checker's Python package had failed to install. |
| `recover`, `trade`, `once`, `every-fault` | 610001 to 610004 | passed |
| `wipes`, `power`, `full-disk`, `clocks` | 610011 to 610014 | passed |
| `storms-7`, `stall`, `spoil` | 610016, 610017, 610020 | passed |
| `surface`, `venues`, `defences` | 610022, 610023, 610025 | passed |
| `operators` | 610024 | **broke P7, P9 and P10,** as was expected. The rest passed. |
| `exec`, `drafts`, `failing` | 610027, 610029, 610031 | passed |
| `witnesses` | 610034 | **failed:** finding 1 |
| `every-fault` at 7 with `-council`, and `hand-overs` at 4 with `-released -nets` | 610036, 610037 | passed |
| The recorder, at 4: steps of clocks, slow disks, pauses, a link of 2 Mbit/s, lost packets, kills, reboots, and lost and copied disks | 612001 | passed. After all validators' clocks went back 30 s, four trades were paid 22 s past their deadlines by the true clock, but within their lifetimes from signing. |
| Edited plans, and a migrated chain's council | | Finding 3. The rest passed. |
| **At `72036560`** | | |
| `every-fault`, `power`, `defences`, and `hand-overs` at 4 with `-released -nets` | 620004, 620012, 620025, 620037 | passed |
| `pests` | 620026 | passed its own verdict, with finding 2 |
| Edited plans, a migrated chain's council, and six venues that fill the queues | | Finding 3. The rest passed. |

The recorder and the last row's scripts are a review's, and are not in the repository.

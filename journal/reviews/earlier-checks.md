# The independent check, up to `34ef07c`

In the order in which they were run. [The latest](the-check-at-a7e4c72.md) is in the documents. Promises are numbered as in [the check's own list](../../check/PROMISES.md).

## The runs

| | 10 validators | 150 validators |
| --- | --- | --- |
| Code | `3968cd2` | `7af88b2`, the last change to the programs |
| Accounts; venues that trade | 200,003; 8 | 20,000,043; 60 |
| Load, open-loop | 2,000 tx/s | 40,000 tx/s |
| Delays | none | world |
| Faults, from seed 1 | 18 episodes | 5 episodes, below |
| Committed | 155,929 transactions in 1,374 heights | 5,583,736 in 776 |
| Requests recorded | 57,567 | 283,341 |

The load has every kind of transaction, with 30% on one market maker, and reached every outcome and
every reason for a drop. It also has rivals for one nonce, cancellations, replays, `after` chains,
batches that expire, and bad input.

At 10, `f` validators are in turn killed, paused, cut off, wiped, rolled back and damaged. Then the
quorum is lost in three ways, and everyone is killed, once with `f` disks lost or old. Last, `f`
lie in eight ways, also while half are cut off and while everyone is killed.

## Results

Each figure is how many comparisons were made. Every promise was kept in every one.

| | Promise | How it was checked | At 10 | At 150 |
| --- | --- | --- | ---: | ---: |
| 1 | One log | Every certified header that anyone showed is in one chain | 39,327 | 89,430 |
| 2 | Serial results | Outcomes and state root against a replay, at every height | 2,748 | 1,552 |
| 3 | Receipts are final | Every receipt against the log | 18,664 | 62,730 |
| 4 | At most once | The nonces of every committed batch | 10,236 | 32,375 |
| 5 | No quorum, no commit | Every batch first sent without a quorum | 1,777 | 3,391 |
| 6 | Reads do not go back | Each against the earlier ones on its validator | 9,403 | 21,688 |
| 7 | Reads are true | Each against the replay at its height | 8,349 | 20,659 |
| 8 | Honest answers verify | With the genesis alone | 47,087 | 87,282 |
| 9 | Whole, and signed | Every ordered batch, against what was sent | 33,530 | 114,527 |
| 10 | `valid_until` and `after` | Every committed batch | 10,498 | 33,325 |
| 11 | A "never" is final | Every such proof against the log | 813 | 3,950 |
| 12 | Sending again is safe | All of a batch's final answers agree | 6,602 | 25,949 |
| 13 | No gaps, and time never falls | Every height and result | 14,358 | 34,703 |
| 14 | Supply is kept | Every balance read, and the final sums | 6,777 | 15,769 |
| 15 | Timestamps are right | Each against the driver's clock | 1,374 | 776 |
| 16 | Keeps committing, and resumes | A new receipt in and after each episode | 29 | 8 |
| 17 | Final answers | Every batch has one | 10,664 | 34,691 |
| 18 | Catching up | Every honest validator, after each episode | 164 | 674 |
| 19 | Bad input is refused | Its code, and that nothing beside it commits | 1,383 | 316 |
| 20 | Stays up, and stops cleanly | Every exit | 11 | 101 |
| 21 | No honest twins | Every honest validator's evidence | 7 | 101 |
| 22 | Other replies are true | Drops and refusals against the log | 2,275 | 8,592 |

An earlier run at 150, of `54c9c48`, broke **promise 19** in one way. A binary request whose list of
batches is cut short got `422 malformed_batch` where it had got `400 bad_request`. It was still
refused, and nothing in it committed. `033b979` fixed that.

The run at 10 is part of CI, and kept every promise on the final code too.
At `2dce78e` every promise was kept at 10 validators with seeds 2, 3 and 4 (the last with world
delays), and at 31 with 20,000 tx/s.

## The episodes at 150

Nine validators lie from the second episode on. Each fault was held for 8 s, and the two times count
from its end. The rates are over the whole episode. The driver shares the machine, so these are not
benchmarks.

| Episode | Next receipt | All serve reads | Sent a second | Committed |
| --- | ---: | ---: | ---: | ---: |
| No faults | 0.6 s | 3.5 s | 41,347 | 38,383 |
| 9 lying, and 8 each killed, paused, cut off, wiped and rolled back | 1.0 s | 13.3 s | 40,895 | 39,442 |
| No quorum: 16 paused, 8 killed, 26 cut off | 1.9 s | 16.5 s | 41,199 | 39,688 |
| All 150 killed | 15.8 s | 56.2 s | 42,321 | 39,133 |
| 49 lying, in all eight ways | 0.8 s | 4.2 s | 41,181 | 36,094 |

Coming back from a kill of everyone is slow here: 150 validators replay their logs on 32 cores while
the load goes on. Damaged disks were met only at 10 validators.
Killing a process does not lose its unsynced writes, so neither run tests a real loss of power.
[The lab did](../measurements/runs-of-the-first-design.md#faults).

## At `858d2e9`, the first commit with parcels

An independent check, on a machine that was also running CI. Nothing above 31 validators was run.
Each row is one run of `go run . run -dir DIR` with these flags, and none was left out.

| Flags | Validators | Committed | Broken |
| --- | ---: | ---: | --- |
| `-seed 101` | 10 | 180,056 | **18**, once: see below |
| `-seed 101`, with the driver mended | 10 | 180,553 | none |
| `-seed 102 -delays internet` | 10 | 256,433 | none |
| `-seed 103 -validators 31 -delays world -rate 10000 -batch-size 100 -max-threads 2 -read-every 200ms` | 31 | 2,172,822 | none |
| `-seed 104 -validators 19 -schedule combined -delays internet -rate 5000 -hold 8s` | 19 | 374,854 | none |
| `-seed 105 -validators 4` | 4 | 156,232 | none |
| `-seed 106 -validators 7 -checkpoint-heights 32` | 7 | 163,732 | none |
| `-seed 107 -validators 13 -schedule plots -delays world` | 13 | 185,400 | none |
| `-seed 108 -schedule plots -delays internet -hold 8s -rate 4000 -batch-size 60`, mended | 10 | 777,662 | none |

In `plots`, `f` validators follow in turn each of the 17 behaviours that write their own vertices and parcels.
The slowest return was at 31: with `f` disks wiped, it took 39 s until all served reads.

**The failure was the driver's.** A validator served height 640 and was killed, while the highest receipt
was of 639. The driver took that read for its return, and killed everyone 0.9 s after restarting it. The
judge rightly found no read in between. The driver now waits for a read that ends after the fault does.
The judge is unchanged.

**A cycle is paid once for its id.** [`once.py`](../../check/once.py) has 8 venues settle cycles of up to three
batches, alternately through the command and the Python library on one journal, and kills them at random.
Meanwhile 10 validators are killed, paused and wiped, and twice lose their quorum for longer than a batch
lives. It holds each cycle's own account, the used nonces and every receipt's place against the chain.

| `python check/once.py target/release DIR SEED` | Cycles | Venues killed | Times signed again | Paid other than once, or moved |
| --- | ---: | ---: | ---: | ---: |
| Seed 1, before the script's last three faults were added | 600 | 2,483 | 28 | 0 |
| Seed 2, in which `f` also lie | 713 | 3,403 | 57 | 0 |

A venue that was made to draw one of two ids for each attempt was caught paying twice.

## At `f155741`, with ranked anchors, co-signing, TLS and the books

An independent check, on a machine that was doing other work. Each row is one run of `go run . run -dir DIR`
with these flags, and no run of this commit was left out. Those at 31 also had
`-validators 31 -delays internet -rate 8000 -batch-size 100 -max-threads 2 -read-every 200ms`.
The larger two had `-full -full-load-at-most 170s`, and only 16 cores.

| Flags | Validators | Committed | Broken |
| --- | ---: | ---: | --- |
| `-seed 201 -retention-mb 1`: all 18 episodes, while validators prune | 31 | 1,283,092 | none |
| `-seed 202 -schedule plots` | 31 | 821,606 | none |
| `-seed 211` to `218`, `-schedule leading -hold 8s -liars 21,10,18,3,20,11,16,5,7,14 -plot PLOT` | 31 | 2,247,204 in all | none |
| `-seed 203 -validators 100 -rate 20000 -delays internet`, with 20 million accounts | 100 | 3,094,296 | none |
| `-seed 204 -accounts 2000000 -rate 10000 -read-every 1s` | 150 | 1,722,959 | **18**, and the run ended there |

**Promise 18 was broken at 150, and has not been checked there since.** The machine was far short of CPU, with about 145 threads
waiting for its 16 cores, and nine validators lied. The chain kept committing, and no answer was wrong. But of the 24
validators that were restarted, validator 126 served no read in the three minutes that the check allows, though its
disk was sound and it went on from height 262 to 860. Nine more took 148 to 172 s, and so came back only once the
load had fallen to 5%. Validator 126 kept falling behind and fetching heights. The likely cause, from reading the code, is that reads opened only when
a validator itself ordered and executed a height with a vertex that it signed since it started. A fetched height did not count.
That cause has since been reproduced in a test and mended: reads now open at that height, whoever executed it first.
The run was not repeated, so at 150 this commit has not met a lost quorum, a kill of everyone or 49 liars.

**Liars as both primaries.** Each of the eight runs starts a new network, since lying primaries are soon replaced.
Its plot is, in order, `equivocate`, `split`, `unseat`, `drag`, `smother`, `orphan`, `silent-anchor` or
`withhold-parcels`. In each, `/v1/status` showed validators 21 and 10 leading alternate rounds just before they began
to lie, and liars in at least six of the leader set's eight places.

At 100, after everyone was killed, the next receipt took 21 s, and it was 49 s until all served reads.
The check judges that the chain goes on, and not how long a venue waits.

**Paid once.** `once.py` with seed 3 settled 1,147 cycles, and killed venues 3,415 times. None was paid other
than once, and no receipt moved.

**Trades, caps, credentials and books.** [`trade.py`](../../check/trade.py) puts 10 validators through the faults of
`once.py`, with an API that is served by TLS and to no stranger. It killed 1,883 commands at random.

| `python check/trade.py target/release DIR 4` | Tried | Broken |
| --- | --- | --- |
| A co-signed trade is paid once | 175 trades, with 17 expiries, and 57 offered again by a drafter that cheats | none |
| A cap holds | 1,467 debits, of which 733 were over the limit, against a running count of the room | none |
| A missing, false, foreign or replayed credential is refused | 4,675 answers, across restarts | none |
| The books lose and double no row | 315,178 transactions, with 120 kills, against fresh books and 665 proved balances | none |
| An export can be killed | 114 kills, and then an audit of all 1,144 heights | none |

Three good credentials of 639 were refused too, each within 100 ms of its validator's start, when none can be taken.
The script's first draft, on earlier code, took an expired trade for a paid one, and so reported payments missing.

Chief among what was not checked then are a real loss of
power, wrong clocks, ten minutes away, and fair shares under a flood.

## Repeated after the last fix
One change to the store followed `f155741`. On `801877b` another independent check ran all 18 episodes again, at 31 validators and
8,000 tx/s, and all 22 promises held over 1,281,479 transactions. In `once.py`, 1,525 cycles were each paid once through 3,311 kills.
Nothing larger was run, so the failure to catch up at 150 still stands.

```sh
cd check && go run . run -dir run -seed 301 -retention-mb 1 -validators 31 -delays internet -rate 8000 \
  -batch-size 100 -max-threads 2 -read-every 200ms
```

## With bounded history, complaints and the rate limiter

An independent check, on 14 cores of a machine that was busy with other work. Each row is `go run . run -dir DIR` with these
flags. No run was left out, and no seed was run twice. All but the one at 10 also had `-batch-size 100`, and:

- at 31 validators, `-validators 31 -delays internet -rate 8000 -max-threads 2 -read-every 200ms`;
- at more, `-delays world -rate 8000 -max-threads 1 -read-every 400ms`;
- at more, or with `-schedule leading`, `-recalls 20 -reread-heights 16`.

| Code | Flags | Validators | Committed | Broken |
| --- | --- | ---: | ---: | --- |
| `3201db4` | `-seed 601 -retention-mb 1`: all 18 episodes | 31 | 1,218,280 | none |
| `3201db4` | `-seed 602 -schedule halts` | 31 | 554,677 | none |
| `c4e8530` | `-seed 501 -retention-mb 1` | 31 | 1,211,391 | none |
| `c4e8530` | `-seed 502 -schedule halts -hold 8s` | 31 | 1,051,325 | none |
| `c4e8530` | `-seed 503 -schedule plots` | 31 | 852,081 | none |
| `c4e8530` | `-seed 504 -validators 64 -schedule combined -hold 8s` | 64 | 606,111 | none |
| `c4e8530` | `-seed 505 -validators 64 -schedule leading -plot seesaw -hold 15s -rate 4000` | 64 | 270,648 | none |
| `c4e8530` | `-seed 506 -validators 100 -schedule combined -hold 8s` | 100 | 1,592,766 | none |
| `89b2813` | `-seed 401 -retention-mb 1` | 31 | 1,699,510 | none |
| `89b2813` | `-seed 402 -schedule halts -hold 8s`, in a first form with all 20 liars | 31 | 1,876,191 | none |
| `89b2813` | `-seed 421` to `431`, `-schedule leading -hold 12s -rate 4000 -plot PLOT` | 31 | 182,100 to 192,502 each | none |
| `89b2813` | none, as in CI | 10 | 168,372 | none |

The plots of seeds 421 to 431 are, in order, `glut`, `brim-twins`, `bare-quorum-twins`, `stack`, `trickle`, `bare-quorum-trees`, `whisper`,
`decoy`, `launder`, `smuggle-twins` and `leapfrog`. Each has a new network, because in seed 402 they came after `spoil` had got the
liars convicted, and told no lie at all. They were not repeated on the later commits.

| Code | `python check/SCRIPT target/release DIR SEED` | Tried | Broken |
| --- | --- | --- | --- |
| `3201db4` | `once.py`, 611 | 938 cycles, and 3,377 kills of a venue | none |
| `c4e8530` | `once.py`, 511 | 810 cycles, and 3,293 kills | none |
| `c4e8530` | `trade.py`, 512 | 1,107 capped debits, 3,583 bad credentials, 186,959 transactions in the books, and 1,809 kills | none |
| `89b2813` | `once.py`, 411 | 853 cycles, and 3,249 kills | none |
| `89b2813` | `trade.py`, 412 | 1,152 capped debits, 3,777 bad credentials, 209,847 transactions in the books, and 1,806 kills | none |

Each run of `trade.py` also had one good credential refused, which it does not judge. In seed 512 that was 126 ms after the validator's start.

**What was slow.** The check allows three minutes, so these broke no promise. At 100 validators, with far too little CPU, the episode of mixed
faults took 86 s to end after they were lifted. In seed 401 a wiped validator was signing again after 3 s, but served no read for 38 s. The likely
cause is a repeated accusation, which then lasted 40 s. That rule has since been removed, and the same episode took 14 s in seed 501.

**What was added.** The schedule `halts` runs liars that attack the bound on history. Evidence is read after every episode, since a restart loses it.
And no height may be shown before its own timestamp, on which [a read of the present](../../docs/promises.md) rests.

**What was promised and not judged then** included every bound
in bytes or seconds, the replacement of leaders, the rate limiter, how soon a client gets past a quiet validator, and the recovery of a journal while validators fail.

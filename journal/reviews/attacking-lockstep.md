# Attacking lockstep and catching up

Someone with no part in [lockstep](../bugs/ordering/B4-halt-after-an-absence.md) or in [the new catching up](../bugs/catching-up/B8-catching-up.md) tried for 35 minutes to halt the heights with `f` liars. They read the code against
[the argument](../../docs/design/protocol.md) first, and then wrote liars for what looked weak. **They succeeded,** and so did [the next](#a-second-attempt). [The fourth](#a-fourth-attempt) did not, but could keep batches from being ordered.

## What broke
| Hole | Shown at | Caused by |
| --- | --- | --- |
| [Liars that claim every height stop the heights for ever](../bugs/mempool/boasts-stop-the-parcels.md) | 7 and 16 validators. Nothing in it depends on the size. | The fix for B8 |
| [Liars keep an archive behind for ever](../bugs/catching-up/liars-keep-an-archive-behind.md) | One archive among 150 | The fix for B9 |
| [After a long stall, the words that a round needs wait their turn](../bugs/ordering/recent-words-wait-their-turn.md) | One validator | Lockstep |

All three are mended. The first was a gap in step 6 of the argument, which took it that the honest fetch the parcels that they lack.

Three statements were false, and are corrected.
- A stuck validator lets liars make 184 kB of twins public in a second, and not 61. It echoes three rounds: the last two with a quorum, and the next.
- A request for vertices was said never to be refused, but a link may now drop the answer.
- "Once in `3ᵏ` times" took no account of liars that wait for the best place in the order. That is part of [B3](../bugs/ordering/B3-liars-lead-every-third-round.md), which stays open.

## What held
**In the simulator,** with one seed each.

| Attack | Validators | Result |
| --- | --- | --- |
| One honest validator is down for 30 s, and from the 24th undecided round the liars play `seesaw` in every round | 31, 64 | The chain resumed within 7 s and 4 s of its return |
| It is down for 150 s or 210 s. The liars abstain, help to make a heavy chain public, and fall silent before it is back. | 31, 64 | It was current after 9.5 s and 12.5 s. The latter is the same with the fix for words, so this liar missed that hole. |
| The liars fill their vertices with invented acknowledgements, hide them from one that has restarted, claim every height and answer nothing | 64, 100 | It was current within 3 s and 4 s |

**By reading only.**
- *No fork from the drawn order.* The seed is a committed anchor's digest, and is in the ordering state that a header certifies. Restarts, checkpoints and fetched heights all resume from that.
  Strikes read only the verdicts up to the committed anchor, and never whether one was direct.
- *Striking a whole round* lets a lying primary have honest backups struck. It ends once both primaries are honest.
- *More than 16 rounds behind.* A claim of a round needs one honest peer with a quorum there, so `f + 1` honest validators have signed that round and can serve it.
- *The pause of ordering at 64 MiB* never holds back the next height to be certified.
- *A full total on the links* costs an honest peer only what is queued behind another message, and its lanes empty in a stall. The two ends agree on what may be open, in any order of packets.
- *`f + 2` acknowledgements,* and a quorum's answers about the time, can come from the honest alone.
- *False offers of checkpoints* can cost a download that was not needed, and no more.

## What was not settled
- **Catching up is still a race if liars hide large vertices from the one that is behind.** Those keep coming, so its gap is not fixed, and it gains one answer of 1.5 MB in a round trip. That is about five rounds at 150.
  It was imitated at 31 with smaller answers. With five rounds in one the validator was current after 8.6 s, and with three, among near liars, not within 23 s. The simulator has no congestion window, and nothing was run at 150.
  It has since been shown, and [mended](../bugs/ordering/hidden-vertices-outrun-a-return.md).
- Whether the stocks of twins suffice after half an hour of being stuck. [A full one is now freed](../bugs/ordering/liars-grow-the-stocks.md#the-fix) of what is public.
- Nothing was run on real processes.

## The fault tests that changed
| Test | Verdict |
| --- | --- |
| `long_stalls::the_slow_path_runs…`, the test of B4 | **It passed with lockstep taken out.** `outlast` waited for 99 undecided rounds, and two minutes now hold about 55, so it never struck. It now strikes after 50. The test fails with the planted fault `silent-lockstep`. |
| `with_more_than_f_convicted…` | Stricter in its second case, but **it no longer needed the operators' override.** `with_the_operators_override_it_is_cited_at_once` does. |
| `whole_rounds_are_asked_by_turns…` | **It had lost the case of a failure.** That is now `after_a_failure_whole_rounds_are_asked_only_by_lot`. |
| The planted fault `fixed-wait` | Caught by a unit test, and no longer by the simulator. That is fair, since the growing wait now only saves time. |
| `the_wait_grows…`, `rounds_slow_down…`, `a_suspect_is_cited_for_a_quorum…` | As strict. They pin the new rules exactly. |
| `a_backup_that_goes_dark…`, `far_past_the_last_anchor…` | As strict, for an order that is drawn and repeats |
| `whole_rounds_are_asked_of_one_peer…` | As strict: the same times, and two different peers that are ahead |
| `a_batch_may_still_commit_at_the_very_time…` | Changed as [D8](../bugs/mempool/D8-expiring-batches.md) intends, and pins both edges |
| The bound on an archive's disk, and `flooding::` | Stricter |
| The transport's tests, the planted fault `no-horizon`, and the simulator's bounds | Only additions, or context. These fixes did not touch the judge. The bound of 6 s is for the new rigour `stalls` alone. |
| `cordon` at 100 validators | It was ignored, and is gone. Nothing in CI plays a stall of a whole rotation above 31 validators, and a unit test pins the pause at each size. |

Each of the three restored tests was seen to fail with its rule switched off.

## A second attempt
Someone else tried for 35 minutes, after the rotation had gained its backups. **They succeeded too,** both times through the stocks of twins, which are older than lockstep. They found no fork.

| Hole | Shown at |
| --- | --- |
| [Honest validators spread liars' twins](../bugs/ordering/honest-validators-spread-liars-twins.md) | 106 validators with default settings, and 31 with a smaller stock |
| [Public twins outweigh the stocks](../bugs/ordering/public-twins-outweigh-the-stocks.md) | 16 validators, with a smaller stock and a deep graph |

Both are mended, and [a third attempt](#a-third-attempt) was aimed at those fixes. The liars were scripts beside real validators in memory. The simulator has no liar for either.

**What held when it was run,** once each.

| Attack | Validators | Result |
| --- | --- | --- |
| The second attack with the usual stock, and 1,024 uncollected rounds, before its fix | 31 | The heights went on |
| After four hours of being stuck, ten trees of 6 MB of twins are made public, and the one that was away needs them all. Before the fix. | 31 | The heights went on |
| `cordon+silent` in the simulator, seed 41 | 64 | No halt, but a cycle [waited 7.4 s](../bugs/ordering/C5-waits-over-six-seconds.md) |
| `cordon+equivocate+crash`, `withhold+withhold-parcels`, `outlast+seesaw+spoil` and `estrange+outrun+dribble`, the same | 64 | No wait was over 1.9 s |
| 422 seeds of the rigour `cargo` from 880000, with both fixes | 4 to 16 | No violation |
| `no_view_of_a_hostile_graph_forks`, 10,000 seeds | 4 to 10 | No fork. But **only 3 of its 1.3 million heights had an anchor of the rotation.** |
| The same, 3,000 seeds, with the code changed so that the rotation began two rounds after each height | 4 to 10 | No fork in 386,000 heights, of which 39,000 were backups' |

**By reading only.**
- *The rotation's backups.* Validators at one height have one schedule, and each decides all later slots afresh under it, so being at different heights changes no verdict. Step 5 needs only the first leaders. A backup's slot is looked at only
  after skips, so an ordinary round costs one sort of the committee more.
- *`StopRelays` and subscriptions* change only what is sent unasked. Fetching does not depend on them.
- *The ceiling of the graph* falls only if an honest peer has certified more, and that peer can serve it.
- *Overdue drafts.* A validator refuses a parcel only while the chain's time is ahead of its own clock, or would be if it had kept running. No liar or venue can bring that about among right clocks.
- *Citing a suspect for its acknowledgement.* At `n = 3f + 1` liars can have themselves cited that way, with a parcel that only `f + 1` honest validators hold. That costs time, and the limit on history still holds.
- *Room for long answers.* Liars that answer first get it again after every turn. But turns double and their timeouts do not, so an honest peer's turn comes, perhaps after minutes.

## A third attempt
A third person tried for about 25 minutes, which is short of the hour that was wanted, and aimed only at the latest fixes. **They did not halt the heights.** They found three faults, and each came from one of those fixes.

| Fault | Shown at | State |
| --- | --- | --- |
| [Liars grow their stocks of twins](../bugs/ordering/liars-grow-the-stocks.md) | 16 validators, and 64 with default settings | Mended later |
| [Rests keep a batch out](../bugs/mempool/rests-keep-a-batch-out.md) | One standby's queue | Mended |
| [Liars stand in for a checkpoint's sponsors](../bugs/catching-up/liars-stand-in-for-sponsors.md) | One validator among seven | Mended |

Nobody else has attacked the two fixes.

**What held when it was run,** once each, with scripts beside real validators in memory. One honest validator is away, the liars have hidden chains delivered, and they flood one victim with twins. Then the one is back.

| The victim | Validators | Most twins held | The liars' usual stocks | The heights |
| --- | --- | ---: | ---: | --- |
| Has all its links | 64 | 22 MB | 22 MB | Went on |
| Is linked to one honest peer until then | 64 | 68 MB | 22 MB | Went on |
| Has all its links, a small stock, and 256 uncollected rounds | 16 | 2.1 MB | 0.4 MB | Went on |
| The same, linked to one honest peer until then | 16 | 5.4 MB | 0.4 MB | Went on |

In seven more runs the liars vouched to only one holder or to `f`, showed twins to all the other honest validators, and fell silent, with and without the flood. The heights went on within 19 s of the return in the three at 64, and within 21 s in the four at 16.
Nothing was run at 150, or on real processes.

**By reading only.**
- *Honest validators still pass on a liar's twins in two ways.* One that is a height ahead counts nothing below its own collection round against a share, and serves it to a peer that has yet to collect it.
  That peer's next height frees the stock, but not the budgets of the two, so it may slow their fetching. And an answer about whole rounds has the newest vertices of authors that are not yet convicted, which works once in a conviction.
- *A false or late answer* marks only the peer that gave it, and a download is hopeless only when the honest have failed it too.
- *Subscriptions.* Liars can take `f` turns in a row, which is 20 s in each minute at 150. Fetching goes on without them, and earlier subscriptions stay.

## A fourth attempt
A fourth person had an hour, in which they also mended what they found. **They did not halt the heights.** But they kept batches from being ordered while the heights went on, and a returning validator from serving reads.

| Hole | Shown at | What was false |
| --- | --- | --- |
| [Liars keep a batch from ever being ordered](../bugs/mempool/shunning-keeps-a-batch-out.md) | 64 validators. It takes `n = 3f + 1`. | Step 7: that those who acknowledge a parcel can be cited |
| [Liars keep one that has come back from ever serving reads](../bugs/ordering/shunned-serves-no-reads.md) | 64 | That an honest validator is cited in the end |
| [Liars and a hostile venue keep an honest carrier in debt](../bugs/mempool/liars-indebt-a-carrier.md) | 16 and 64 | Step 7: that every honest validator acknowledges an honest carrier's parcel |

All three are mended, and [someone else has attacked those fixes](attacking-the-fixes-for-shunning.md). The liars were scripts beside real validators in memory, and the simulator has none that does these things. Nothing was run at 150, or on real processes.

**What held when it was run,** once each.

| Attack | Validators | Result |
| --- | --- | --- |
| The simulator before those fixes and the endorsements: 55 seeds from 991000, and from 990000 24 of the rigour `cargo` and 38 of `stalls` | 64 to 67 | No violation |
| The simulator after them: 1,369, 489 and 993 seeds of the same three, from 992000 | 4 to 13 | No violation. Seed 992464 of `stalls`, at 8 validators, took 99.7% of a bound, as it did before them. |
| The first and the third hole together, after both fixes | 64 | The batch was ordered after 16 rounds. With the victims 200 ms further away it took 23, or **47 and one lapse** if they were also the carrier's creditors. |
| The victims have gone uncited for 38 rounds, with their vertices filled by liars' parcels, and `collection_depth` is 128 | 64 | A batch was then ordered after 10 rounds, or 25 with the victims 200 ms further away |
| The hostile venue keeps the debtor's window full of waste that the liars do not acknowledge | 16, 64 | No batch waited over 2.1 s |
| Chains of twins, 64 rounds long, are delivered to one honest validator alone. The other holders then start again, in one run after the victims had been cut off from them. | 64 | The heights went on 6 s after the absent validator was back |

**By reading only.**
- *Steps 2 to 6* were held against the pacemaker, the slow path, the commit rule and the certifier, with restarts and differing collection rounds. No gap was found.
- *Ordered parcels.* A holder sheds one only once it has the certified height, and serves that instead.
- *Checkpoints.* A state has one manifest and one set of pieces, so liars cannot make an honest piece look false. A verdict that comes after its download was given up costs one more download.
- *Links.* What liars have queued takes nothing from an honest link's own room.
- *Endorsements.* The one gap seen was [the delayed proof](../bugs/ordering/a-delayed-proof-fills-an-honest-stock.md), which [another attack](attacking-endorsements.md) showed and mended meanwhile.

**What was left.**
- Liars can still keep honest validators from being cited, for as long as no parcel depends on them. By reading, they could use that to clear the honest out of the backups' seats.
- While no parcel depends on it, one that has gone uncited is brought in from its oldest vertex, a share in a round. If its vertices are full, that may be no faster than it signs them. This was not run.

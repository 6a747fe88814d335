# Heads: votes that need no history

`heads.patch` applies to `44dfd936`. It replaces protocol 12's ordering, and keeps protocol 11's in `consensus::legacy`. It is not in the tree, because it has not passed the gate below.
It ends what liars gain beside honest leaders. Beside lying leaders it ends the long stalls, and makes some short ones longer.

## The rules
The patch rewrites `docs/design/protocol.md`, which has them in full.

1. A vertex states its vote, its claim (today's certificate) and its author's previous vertex in a **head**. It counts once any quorum of the round before is held.
2. Only an anchor's history is fetched: its parents and their authors' chains. A claim says that its author holds that history and a quorum of votes.
3. A quorum of claims commits. A quorum against each vertex of a round skips it. Otherwise the first committed anchor three or more rounds later decides, by whether its history has a claim.
4. A leader cites only lean chains, and nobody is the first to claim an anchor with over three shares of any author.
5. A leader whose round is not committed directly is said to have failed. Once `f + 1` say so, its backup gets the votes, even in its scheduled rounds. If over `f` are so passed over, all are pardoned.
6. A parcel that a quorum acknowledges, and that the anchors leave out for six rounds, is **seconded**. `f + 1` seconds make it ready.
7. If a quorum's `ready` notes go uncounted, the primaries are complained of and replaced.

The slow path, suspects, accusations, the convicts' pool and overtime are deleted. So is the cap on acknowledgements that kept busy rounds off the slow path, and that was not measured.

**Safety.** Two quorums of votes share an honest voter, so a round has one anchor at most, and a claim in any history is true. A judge cites an honest member of any quorum of claimers.
That one's chain leads to its claim, or to a vertex after a lost disk, which rests on a whole quorum in turn. No verdict depends on the schedule.

**Liveness.** Rounds need only a quorum of vertices, which liars cannot hide. In a stall the pause and the limit on history grow, and votes go by lot. Three honest winners in a row decide all earlier rounds.
Every anchor cites `f + 1` honest authors, so their seconds cannot be left out.

## Figures
[An independent comparison](../measurements/refusals-and-heads.md) has more, also on 150 processes.

A cycle's p99 in ms, simulated, as `tidewater-lab measure NAME --validators N --rate 1000 --scaled --seconds 12 --fault-at-s 4`. At 31 they are seeds 0 and 1, and at 64 seed 0.
"Today" is `968d0ea6`. They were taken before the pardon was added. One or two seeds say little where liars lead, since the number of lying successors is drawn.

| | 31, today | 31, heads | 64, today | 64, heads |
| --- | --- | --- | --- | --- |
| `standard` | 760, 762 | 767, 765 | 726 | 727 |
| `dark-regions` | 1285, 1233 | 1285, 1519 | 1455 | 1557 |
| **`--without-leader`** | | | | |
| `crash` | 1050, 1076 | 1050, 1092 | | |
| `spoil` | 3381, 3496 | 1167, 1171 | 3358 | 1211 |
| `seesaw` | 1161, 1230 | 1129, 1151 | 2375 | 1218 |
| `split` | 2133, 1579 | 1251, 1354 | 1927 | 1322 |
| `cordon` | 891, 891 | 838, 888 | | |
| `all-liars` | 1056, 996 | 1029, 1051 | | |
| **`--with-leader`** | | | | |
| `crash` | 1098, 1328 | 1174, 1318 | 1324 | **2036** |
| `spoil` | 3449, 3598 | 1260, 1528 | 3327 | 1716 |
| `seesaw` | 1546, 1841 | 1401, 1415 | | |
| `cordon` | 2279, 3501 | 1772, 1838 | | |
| `split` | 2797, 3101 | 2997, 2608 | 1868 | **2755** |
| `withhold` | 2967, 2186 | 1904, 2205 | 1843 | **2583** |
| `hollow` | 1192, 1273 | **1680, 2550** | 1245 | **2899** |
| `usurp` | 2997, 11596 | 2338, 3226 | 8251 | 3556 |
| `usurp-dangling` | 2517, 5616 | 2359, 3167 | | |
| `all-liars` | 1119, 1439 | 1103, 1476 | | |

Six liars were written against heads, and measured at 31 on an earlier commit. Beside honest leaders `feed`, `sidestep`, `hurry` and `flicker` give 1.2 to 1.35 s. As both primaries `narrow` gives 1.6 and 2.1 s, and `insider` 2.7 and 3.7 s.

**Why some are worse.** Today a hollow anchor gets no votes, and is skipped at once. Here it gets every vote and no claim, so its round waits for a judge: about a second for each lying leader in a row.
A skip on a quorum of non-claims would be unsafe, since the judge may hold one true claim. In the crash at 64, a backup died with its vertex half sent, which split the votes likewise.

## What failed on the way
- **The prototype's 13 s under `withhold`.** A failed leader went on splitting the votes of its scheduled rounds, and backups signed on parents that they had not rooted, so honest anchors were never whole. Rule 5, and a short wait for rooted parents, end both.
- **Blame fed itself.** A leader that is not waited for fails again. At five validators all were soon passed over, and a batch waited 4.2 s. Hence the pardon.
- **A broken link left a gap in a chain,** which kept its author out of anchors for 32 rounds. A leader now fetches such gaps.
- **A far validator fetched one round in each round trip,** and fell 41 behind. It now asks about its highest waiting vertex too.
- **A vertex of round 2⁶⁴ − 1** overflowed the schedule.

## The gate

| | | |
| --- | --- | --- |
| Model checks | **Partly** | A random search, on the real graph and rule, covers agreement and the closing rule among twins and invented predecessors. It finds four planted errors: both wrong skips, a bare start, and one log for the closing rule. The exhaustive models pass, but have no seconds. Lockstep at different heights, narrow leaders and honest weight have only tests. An epoch's last height has only seeds. |
| 5,000 seeds, and 20 at 150 | **No** | 1,320 seeds at 4 to 13, with assertions, 300 of them with epochs, on three commits. None broke safety. One misses `bounded_wait`, 3.5 s for 2.1: `sim --validators 10 --seeds 10256 --rigour full`, where the leader set is one liar with no backup. None at 150. |
| No liar clearly worse | **No** | See the bold figures. Healthy is within 1%. |
| A lying leader costs 1.5 s at most | **Each, but they add up** | Both primaries and their successors gave up to 3.7 s, against a target of 2.5. Strikes still end with an epoch. |
| Independent attacks | **No** | None was made. |
| No promise narrowed within `f` faults | **No** | See below. |
| CI | **Not run** | Three tests fail, since their liars are not yet aimed at heads: two in `cordoned.rs` that should panic, and `a_plan_carries_few_of_a_liars_valid_twins…`. So do not take B3 as cured. About a quarter of the simulator's tests, and those of real processes and the Go check, were not run. The validator's were not run whole after the last mends. The mutants were only planted. |

**Narrowed.** Lying primaries can leave an honest validator's own vertices out for good, and so can primaries that have no link to it. Its private questions then wait. Its batches commit, and so do its reads if `f + 1` of an anchor's parents hold its vertices.
If no majority hears it, a change of epoch that needs its note waits too. Beyond `f` faults, leaders can leave right clocks out of a height's time.

**Gained.** One lost disk beside `f` equivocators no longer halts the chain, and `usurp` stays within the 6 s of the known issue C5's test.

## Fault tests that the patch changes
- **Deleted with their mechanisms:** the slow path's model, and the tests of echoes, accusations, suspects, overtime, spreading, decoys and the convicts' pool. So are three that no convict is cited, and one that a vertex with false parents is not accepted.
- **Now expected to fail:** the `ready` note of a validator that no leader hears, and backdating among 13 with six slow clocks.
- **Loosened:** a leader that dies while sending may cost 1.5 waits, not one. A validator that liars hide from keeps asking. `hoard`, `brim` and `bare-quorum` need no longer get as much fetched, nor `outrun` any height. A liar may lead if it has no strike. The tests of parked junk and of the longest answer no longer reach those limits.
- **No longer expected to fail:** three of a lost disk beside convicts, and `usurp` as leaders.

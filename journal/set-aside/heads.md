# Heads: votes that need no history

A vertex states its vote and its claim in a head, and counts once any quorum of the round before is held. Only an anchor's history is fetched.
[The patch](heads.patch) applies to `58578d69`, the last commit before refusals. It replaces protocol 12's ordering with that, and keeps protocol 11's in `consensus::legacy`.

**It is not in the product, because it failed [its gate](#the-gate) a second time.** It is quicker, and no test forked it. But each review found new ways for liars to halt it, up to the last hour, and by argument one halt for good still stands.

These are its decisions and reviews. [Runs on 150 machines](../measurements/where-the-time-goes.md#the-third-question) are beside the present rules'.

- [Relay excerpts of authors that are left out](heads/401-relay-excerpts-of-authors-that-are-left-out.md)
- [A dead or lying leader gets one short turn](heads/410-a-leader-gets-one-short-turn.md)
- [An anchor orders parcels on the word of its voters](heads/420-offers.md)
- [An idle chain signs a round a second](heads/421-an-idle-chain-rests-again.md)
- [The committee's fixed cost has no single cause](heads/422-the-committees-fixed-cost.md)
- [A fourth look at lone claims](heads/a-fourth-look-at-lone-claims.md)
- [An hour at forking heads](heads/an-hour-at-forking-heads.md)
- [An hour at offers, and at the mends of heads](heads/an-hour-at-offers-and-the-mends.md)
- [Going live, and storms on heads](heads/going-live-and-storms-on-heads.md)
- [An hour at halting the rules of heads](heads/halting-the-heads.md)
- [The tests that heads changed](heads/the-tests-that-heads-changed.md)

## The problem
With 150 validators on one machine, p99 was 1.05 s healthy and 6 to 7 s under `spoil`, which needs no leader. Every vote needed its whole history, so liars could plant in an honest vote what all must then fetch.
Each defence against that had an exception, which the next liar used. The rival design, [refusals](../decisions/490-refusing-a-leader.md), cured lying leaders and not `spoil`.

## The rules
The patch rewrites `docs/design/protocol.md`, which has them in full.

1. A vertex states its vote, its claim (today's certificate) and its author's previous vertex in a **head**. It counts once any quorum of the round before is held.
2. Only an anchor's history is fetched: its parents and their authors' chains. A claim says that its author holds that history and a quorum of votes.
3. A quorum of claims commits. A quorum against each vertex of a round skips it. Otherwise the first committed anchor three or more rounds later decides, by whether its history has a claim.
4. A leader cites only lean chains, and nobody is the first to claim an anchor with over three shares of any author.
5. A leader whose round is not committed directly is said to have failed. Once `f + 1` say so, its backup gets the votes, even in its scheduled rounds.
6. A parcel that a quorum acknowledges, and that the anchors leave out for six rounds, is **seconded**. `f + 1` seconds make it ready.
7. The notes of an author that the anchors leave out are relayed in signed **excerpts**.
8. An anchor **offers** the parcels that have just come, and its voters back them, which saves over a round.

The slow path, suspects, accusations, the convicts' pool and overtime are deleted. So is the cap on acknowledgements that kept busy rounds off the slow path, and that was not measured.

**Safety.** Two quorums of votes share an honest voter, so a round has one anchor at most, and a claim in any history is true. A judge cites an honest member of any quorum of claimers.
That one's chain leads to its claim, or to a vertex after a lost disk, which rests on a whole quorum in turn. No verdict depends on the schedule.

**Liveness.** Rounds need only a quorum of vertices, which liars cannot hide. In a stall the pause and the limit on history grow, and votes go by lot. Three honest winners in a row decide all earlier rounds.
Every anchor cites `f + 1` honest authors, so their seconds cannot be left out.

## Figures
Decision 410 has the figures for dead and lying leaders as the patch now stands, and decision 420 those for the healthy wait. Simulated at 64, offers took p50 and p99 from 644 and 737 ms to 523 and 647.

### The first draft
[An independent comparison](../measurements/refusals-and-heads.md) has more, also on 150 processes.

A cycle's p99 in ms, simulated, as `tidewater-lab measure NAME --validators N --rate 1000 --scaled --seconds 12 --fault-at-s 4`. At 31 they are seeds 0 and 1, and at 64 seed 0.
"Today" is the rules before heads, at `968d0ea6`. They were taken before the pardon was added. One or two seeds say little where liars lead, since the number of lying successors is drawn.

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

**Why some were worse.** Before heads a hollow anchor got no votes, and was skipped at once. Here it gets every vote and no claim, so its round waits for a judge: about a second for each lying leader in a row.
A skip on a quorum of non-claims would be unsafe, since the judge may hold one true claim. In the crash at 64, a backup died with its vertex half sent, which split the votes likewise.

## What failed on the way
- **The prototype's 13 s under `withhold`.** A failed leader went on splitting the votes of its scheduled rounds, and backups signed on parents that they had not rooted, so honest anchors were never whole. Rule 5, and a short wait for rooted parents, end both.
- **Blame fed itself.** A leader that is not waited for fails again. At five validators all were soon passed over, and a batch waited 4.2 s. Hence the pardon.
- **A broken link left a gap in a chain,** which kept its author out of anchors for 32 rounds. A leader now fetches such gaps.
- **A far validator fetched one round in each round trip,** and fell 41 behind. It now asks about its highest waiting vertex too.
- **A vertex of round 2⁶⁴ − 1** overflowed the schedule.

- **Lone claims** are the weak point, and have [their own section](#what-is-open).

## The gate

| | | |
| --- | --- | --- |
| Model checks | **Yes, as random searches** | They cover the whole list, and find every planted error. They restate how anchors are fetched, and those of lockstep and weight have no twins. See `reviews/an-hour-at-forking-heads.md`. |
| 5,000 seeds, and 20 at 150 | **No** | 1,840 seeds at 4 to 12 and two at 150 ran with assertions, [on a commit before the last mends](#the-seeds). None broke safety, and one broke the bound on waits. |
| No liar clearly worse | **No** | `hollow` as both primaries costs about 0.35 s more, once. By calculation, lone claims can stall a large committee for minutes. |
| Three attacks, the last finding nothing | **No** | The first found a lost height, a backdating and a halt, and the second two halts for good. The third and a fourth each found four more ways to halt, by reading. Each has a mend, and the fourth found that the last of those is not enough. |
| No promise narrowed within `f` faults | **Yes, if no halt is left** | A validator that leaders leave out answers private reads about a second later. Beyond `f`, a restart needs three claimers' logs where one did, and a stall lets liars hold 2.9 GB more. |
| CI | **Not on the last commit** | On the first commit ten Rust tests failed and one mutant survived. Those were mended. `reviews/the-tests-that-heads-changed.md` lists five kinds of test that are still looser than before. |

### The seeds
```sh
tidewater-lab sim --validators 4..=12 --seeds 7100000..7100180 --rigour full
```

| Commit | Seeds | Sizes | What |
| --- | ---: | --- | --- |
| The first excerpts | 700, and one at 150 | 4 to 16 | Every rigour but `modest`, and 120 with epochs. All passed. |
| Two rounds of mends before the last | 1,840 | 4 to 12 | From 7100000, in blocks of 500: 720 `full`, 640 with epochs (1,776 changes, half of them private), 192 `anchors`, and 96 each of `stalls`, `cargo` and `returns` |
| The same | 7200000 and 7200001 | 150 | Both passed |

**Seed 7101549 at four validators fails** `bounded_wait`, with 4 s where 3.5 are allowed. It is not mended. Storms had made the wait four times as long, and had all three honest validators blamed, so the liar led.
Two rounds then took that whole wait of 1.53 s, and heights went on between them. Offline hand-overs are not in these seeds, and have only their own tests.

A small seed takes 1.7 s of CPU, and one at 150 takes three minutes and 2 to 2.5 GB. So the gate's sweep needs three and a half hours of one core.

## What is open
A claim makes its author's chain need that anchor's history. Once the liars fall silent, every anchor needs that chain. So a lying leader that has one honest validator claim **alone** makes everyone fetch from it,
and the budgets that keep liars' twins out of memory then keep that history out too. Every mend so far has been one more rule, and has opened the next hole:

| What liars could do | The mend |
| --- | --- |
| Hide the last vote, so that nobody roots the claimer | All fetch unrooted chains in lockstep |
| Load the claimer with more twins than its stock | Stocks grow in lockstep, at last by one in each round, to 32 |
| Show it twins of slots that others witness | Witnesses name digests |
| Load it again with each lot that they win | After a lone claim it claims little, and after four rounds nothing |
| Show it alone their claims, so that it owes nothing | That takes a quorum's claims |
| Load another validator each time | Nothing raises the limit for a convict |
| Hide a tree of twins beneath a witnessed start | No witness excuses a tree |
| Make an honest chain heavy by that very rule | Its limit doubles, and stops at witnessed claims |
| Leave one victim without what the rest witness | It asks all who hold it |
| Have one validator alone settle everything, so that it witnesses nothing | In lockstep all is witnessed, which cut that run's gap to 6.1 s |
| Be the lightest parent, while resting on a convict | Leaders weigh as claimers will. **This is not enough.** |

**One halt for good stands, by argument.** The claimer's latest vertex cannot be witnessed yet, and its claim leads to the last anchor, which cited a liar's heavy chain. So it looks just as bad as that liar to the next leader,
who cites the liar again, and only the same validator claims. Since the limit now stops doubling, the liar needs no convict: 70 full vertices that one honest validator lacks will do. No liar plays this yet.

Liars confirmed the first three, a lighter form of the fifth, and the tenth, which stopped ten validators for all 294 s of a run. The rest were found by reading, and their mends have at most a test of one graph.
`protocol.md` has a calculation that the stocks outgrow the claims. It is no proof, and three earlier ones were wrong.

## What a next attempt must do first
1. **Replace those rules by one.** Weights depend on what each validator has settled, which liars can sway in private. One candidate: in lockstep, whatever a quorum has rooted is light, and nothing else is claimed first.
   Another is to drop unneeded twins from the graph, so that a stock is used again and need never grow. Neither has been built or modelled.
2. **Model it with twins, stocks and fetching,** and demand progress. No search has those, and all the halts were there. No limit that stays fixed in a stall may be reachable through an honest claim.
3. **Write a liar for each row above,** and run them at 105 validators or more, where the default stocks bind.
4. **Test `--give-up`.** A reporter's `orders_to` and `pays_to` come from its own log, which under heads may give too few heights. A plan might then skip records without asking for consent.
5. Trace why [standbys copied more than was committed](../measurements/where-the-time-goes.md#the-third-question) under faults on 150 machines.
6. Mend seed 7101549, and then run the sweep and a fresh attack on one commit that nobody changes.

# A rival protocol, which we measured and did not take

**State:** in force
**Area:** ordering
**Decision:** Keep the DAG commit rule, and do not take a rival with one stable leader and late votes.
**Cost:** Our protocol stays slower under liars.

One stable leader, votes that may come late, and erasure-coded parcels. Under liars it is quicker than our protocol was, and it is smaller.

**None of this page's figures or code is our own.** They come from [the internal review](../README.md#reviews) of `68054f5`, and we have not run them again. The prototype is
[`terms.patch`](../set-aside/terms.patch). It **applies to `68054f5` only**, is rough, and runs only in the simulator. The words are [those of that commit](072-the-fields-words.md#old-and-new-words).

```sh
git worktree add ../rival 68054f5
git -C ../rival apply "$PWD/journal/terms.patch"
cd ../rival && cargo build --release
CODED=1 target/release/tidewater-lab measure crash unseat --validators 31 --rate 1000 --seconds 62 --seeds 0..6   # without CODED=1: terms only
```

The review's exact commands were not kept with the patch. That one is made from the sizes that it states. All figures are the simulator's cycle p99, in ms.

## The problem
Under liars a cycle took up to 3.5 times as long as under a crash. The review found out why by taking one cause after another out of `68054f5`, each
column adding to the one before. There were 31 validators, for 20 s. Each figure is the mean of four seeds, with about 200 ms of noise.

| | `68054f5` | Hidden parents come free | And a 200 ms deadline | And five carriers at once |
|---|---|---|---|---|
| crash | 1,205 | 1,313 | 1,211 | 1,211 |
| drag | 1,807 | 1,822 | **1,511** | 1,530 |
| besieged | 1,673 | 1,764 | 1,674 | **1,087** |
| burden | 2,434 | **1,672** | 1,996 | 1,550 |
| hoard | 2,128 | **1,722** | 1,586 | 1,507 |
| smother | 2,960 | 2,821 | **2,096** | **1,590** |
| split | 3,304 | **2,585** | 2,614 | 2,521 |
| unseat | 4,181 | **2,915** | 2,654 | 2,461 |

1. **A round waits for parents that a liar showed to few:** 0.4 to 1.3 s.
2. **A round waits for a leader,** for long enough to cover that fetch: 0.3 to 0.7 s. With the 200 ms deadline alone, `drag` is 1,961.
3. **The venue's first carrier is a liar:** 0.5 to 0.6 s.
4. **A vote counts in one round only.** One late vote leaves a slot undecided, or has an honest leader replaced. That is 1.3 s, which survives the other three cures.

## The design
It removes all four. A **term** is what PBFT calls a view.

- A vertex names a quorum of the round before, but **a receiver needs only its author's previous vertex**. Rounds advance on signed vertices.
- One leader, from a fixed order, holds a term. Its vertices are the anchors. Only they cite parents that must be held, and each follows the last.
  An anchor's history commits, and parcels are counted in it as in our protocol.
- A vertex **marks** anchors, in whatever round it can. A *vote* says that its author has the anchor, and that it continues its chain. A *hold* says that it has the history too.
  A *lock* says that it has seen the anchor **proved**, by a quorum of votes with `f + 1` holds, or by `f + 1` locks. A quorum of locks commits the anchor. So the one fetch that liars can force overlaps the voting.
- A round waits at most 170 ms for marks. A late mark goes in the next vertex, so nothing is skipped or left undecided.
- **There is one timer.** A validator *wishes* for the next term if a round that it signed 760 ms ago has no height. A new term gets 340 ms more. It enters the term when a majority wish it, or `f + 1` are in it.
- Its first vertex there cites the proof of its lock. The first anchor cites a quorum of such vertices, and follows the highest anchor that they prove.
- The leader cites the lightest quorum, and whatever else is light. Vertices are always sent several times.
- **Coded parcels.** The venue signs the parcel itself, and sends each validator one piece with a Merkle proof. Each passes its piece on, and any `f + 1` rebuild the parcel. There is no carrier to lie.

**Safety,** argued and not model-checked.
1. In a term, an honest validator's votes rise, and each extends its last vote or a proved anchor at least as high. Two quorums share an honest voter, so the term's proved anchors form one chain.
2. If A commits, a quorum locked it before leaving. So every later quorum holds an honest validator whose entering vertex proves A or higher.
3. A validator's first vote in a term is for an anchor that follows the highest proof in such a quorum's history, or a proved anchor no lower than its own lock. By induction, every later proved anchor extends A.
4. A proof includes an honest holder, so the history can be had.

**Liveness.** The honest alone make a round. Once the network is timely, they hold and lock an honest leader's anchors within the timer, which doubles after `f + 1` terms with no commit. Wishes bind nobody.
`f + 1` locks spread a commit to everyone, and `f + 1` entries spread a term.

## Measured
31 validators, 62 s, 1,000 tx/s, six seeds. The liars were aimed at the new rules: they abstain, wish every honest leader gone, and make it cite what others lack. As leaders they use up the timer,
starve `f` validators and cite stale vertices. The first two columns are means of all six seeds. The last three are of terms with coded parcels, by how many liars come first in the order of leaders.

| | `68054f5` | Terms only | No liar first (2/3 of draws) | One (2/9) | Two (1/9) |
|---|---|---|---|---|---|
| crash | 1,072 | 1,104 | 1,082 | 1,074 | 1,338 |
| silent | 1,345 | 1,615 | 1,084 | 1,368 | 1,364 |
| besieged | 1,707 | 1,589 | 1,086 | 1,056 | 1,052 |
| drag/smother | 1,576/2,320 | 1,418/2,030 | 1,190 | 1,285 | 1,432 |
| hoard | 1,554 | 1,538 | 1,267 | 1,422 | 1,506 |
| burden | 2,020 | 1,727 | 1,286 | 1,486 | 1,936 |
| unseat | 3,431 | 1,531 | 1,292 | 1,376 | 1,432 |
| split | 2,715 | 1,829 | 1,292 | 1,672 | **3,079** |

At **150 validators and 40,000 tx/s**, on one seed of 8 or 9 s:

| | standard | crash | unseat | smother | hoard | burden |
|---|---|---|---|---|---|---|
| `68054f5` | 750 | 1,271 | 3,056 | 3,843 | | |
| Terms and coded parcels | 756 | 1,087 | 1,146 | 1,213 | 1,198 | 1,200 |

With a lying leader there, `drag` is 1,415 and `split` 2,114.

So while the leader is honest, every attack in these tables costs at most 1.2 times a crash. A lying leader costs 1.35 times for as long as it stays, or one stall of 1.0 to 1.5 s.
- **The timer can be used up.** It must cover an honest leader under attack, which needs 700 ms against a crash's 515. A lying leader can take all of that: p99 was 1,458 at the longest delay that did not end its term.
- **Stalls.** `k` lying leaders in a row have probability 3⁻ᵏ, and cost 1.0 to 1.5 s each, once. No protocol escapes some such cost, since `k` faults can force `k + 2` rounds.
- **With all well it gains little.** Terms alone give 704, against 727, and coding adds 40 ms. Ordering whatever the anchor itself acknowledges, which is unsafe, gives 630. The review put the safe floor at 0.65 s.

It is also smaller. The patch takes 1,462 lines from the two core crates and adds 893. It needs no leader set, skips, indirect rule, accusations or suspects, and sends no parents unasked.
Coding would also remove standbys, holds, the ranking of carriers and most of the accounts of waste, which the patch has not yet deleted.

## Why we did not take it
- **It is not a DAG protocol any more.** Only an anchor's citations are ever followed, so the graph is one leader's chain with votes attached. [The job](002-the-job-and-the-protocol.md) asks for an order
  that comes from a shared graph of everyone's proposals.
- **Its leader can shut authors out.** It can leave `f` of them unordered for ever. In 1,000 fault seeds at 4 to 13 validators, with power cuts, none broke safety, but 11 failed `progress`: some validator's reads never
  opened. In both that were examined, a faulty leader had kept its term.
- **A dead leader costs more.** The longest cycle under `crash` goes from 1.4 to 2.0 s. A remote leader adds 145 ms, and the prototype's order of leaders is hard-coded to good regions.
- **Coding doubles the CPU for ordering** at 150, from 0.09 to 0.18 cores, and messages go from 2,762 to 6,352 a second. With the repeated vertices, 13 Mbit/s become 47. The simulator charges the pieces' bytes and
  messages, but has stand-ins for the code, the venue's slot and its choice of an honest listener. False pieces are untried.
- **The timer's margin is thin.** Unless every vertex was sent several times, lost packets ended honest terms at 150.
- **Much is open.** By reading: nothing bounds the history that a lying leader brings in, the timer ignores execution, and the argument for a lost disk must be redone for locks. The old tests are not ported.

The first two decided it. The price of the choice is in the tables above: our protocol stays slower under liars.

## Other ideas that the review weighed
None was built. It had read only Bluestreak's abstract, Starfish's README and summaries of Beluga, and the rest is from its memory.

| Idea | Against it |
| --- | --- |
| Citing only what is widely held (Beluga, certified graphs) | A round more when all is well, and 49 honest validators may still have to fetch |
| Sending all parents along (Cordial Miners) | 11 MB a round from each validator |
| Leaders by a common coin (Mahi-Mahi) | Longer waves, and a third of the draws are liars for ever |
| Parallel anchors or graphs (Shoal++) | The order waits for the worst |
| Commits in two steps (Minimmit, Kudzu, Alpenglow) | They need `5f + 1` validators, or 149 votes |
| Anchors that name parcels | Leaders can censor, and no history commits |
| Five carriers for each batch | This one was measured, and works as well as coding. But it orders everything five times. |

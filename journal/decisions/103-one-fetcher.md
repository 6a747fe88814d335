# Catching up through one fetcher

**State:** in force
**Area:** catching-up
**Decision:** Headers name the checkpoint to fetch, and commit to each 128 kB of their height. Each peer has one request open, and a late chunk is asked of up to `f + 1`. No request is given up, and no peer is ranked.
**Cost:** About 42 bytes in each header, and one more hash of each height. Some chunks come twice. Two rare cases still have a timer.

## The problem
The old catching up asked 16 peers at a time, and had to choose them well. Each choice was attacked, and each attack added a rule: offers, sponsors, turns, a lead, suppliers, debts, and nine timeouts.
[Over a dozen bugs](../bugs) were of that kind, and two were still open. Liars could [stretch a checkpoint](../bugs/catching-up/H17-stretched-catching-up.md) by offering their own, and [put one off](../bugs/catching-up/dripped-heights-put-off-a-checkpoint.md) by dripping heights.

[The design](../designs/flow.md#catching-up) removes the choices: ask everyone, and let the chain say which checkpoint. It had only been modelled.

## Where the design was changed
The figures in this section are simulated time, from the scripts in `finality/catch_up/tests`: one validator among 150, round trips of 200 ms, and one rule changed at a time. A request then had one reply, of at most 2 MiB.

| The design | What was built, and why |
| --- | --- |
| A request is for one chunk | It is for an equal share of the window, up to 4 MiB. With one chunk, an archive that has one source got 9.0 heights a second, which is the chain's own pace. With a share it got 13.6. Among four validators 130 ms apart, one chunk each is 3 MB/s by arithmetic, and 400,000 transactions a second make about 10. With 100 sources it makes no difference: 14.9 s against 15.2. |
| An idle peer at once gets the least-asked chunk, up to `f + 1` | The limit starts at one, and doubles every 100 ms. At once, 100 heights from 30 prompt peers brought 22 MB and not 8, and a validator that lacks one height would get 50 copies. Doubling costs 0.8 s of a return among 48 liars: 8.3 s against 7.5. A lone source also takes 89 s and not 63, since the others must first say that they lack each chunk. |
| The same | No height is asked for twice while the next is at hand. An archive's return among 48 liars fetches 705 MB for 490 of heights. Without that it fetched 1,104, and was 0.9 s quicker. |
| No timeouts | Links drop answers when memory is short, so a silent peer must be asked again. A repeated request would have a slow link carry everything many times. So the repeat is an empty **probe**. Replies come in order, so its reply shows a loss, and costs a few bytes. |
| A header names one height | To know the last checkpoint that is 64 heights old, the next header needs those that are younger. A mask of 64 bits carries them, so no state is added. Spacing checkpoints 64 heights apart would have needed one height instead, but changed every test's workload. |
| Fetch a checkpoint only from below the older of two, and keep the heights since that | That adds a whole interval to every disk, and trusts that no honest log has a gap. We take one if it is quicker by the header's own figures, or if an honest peer cannot serve the heights. Peers that lack it are asked for heights meanwhile. |
| Finish it unless two newer are named | A full folder keeps only one. If the chain is waiting for us, no second will be named. We leave a checkpoint when `f + 1` lack it. |
| Fetch the named checkpoint | **Nobody may hold it.** A validator skips one that falls due while it is stopped or still writing the last, as all do in a loss of power. A chain that then needs a laggard would halt for good. So the search goes back through earlier ones. A silent liar looks like a slow lone holder, and only one state fits in memory, so this needs a timer. Beside two liars of seven, one skipped checkpoint costs 1.5 to 9 s, and ten cost 9 to 185. |
| Everything travels in chunks of 128 kB | A checkpoint's piece is about 640 kB, and verifies alone as it is. It comes whole, and at most `f + 16` peers are asked at once. |

### What does not verify alone
A height of protocol 9 has no outline, and an extreme ledger has pieces of tens of megabytes. We weighed these on paper:

| Way | Why not, or why |
| --- | --- |
| The header commits to the checkpoint's chunks | Every validator would have to encode the whole state within 64 heights, or stop signing. A slow disk would slow the chain. |
| Believe a list of digests that `f + 1` peers give | One holder would not be enough, and an archive's old heights often have only one. |
| Cut pieces by pages, with paths | One page can still pass 2 MiB, and it does nothing for protocol 9. |
| Room for one whole item from each peer | 49 liars could hold 4 GB. |
| Room for one in all, and turns that double | Built, only for what passes 2 MiB. Each liar can waste about one turn of 4 s: three liars of ten made six such pieces take 17 s. By arithmetic 49 cost 200 s. |

## Old and new
Old is `4652ff6f`. These are in the simulator, on `internet` and the same seeds. The time is from the restart until the validator proposes and serves reads.

```sh
tidewater-lab measure away+drip+falsify+deny+stall --validators 31 --away-s 600 --rate 2000 --fault-at-s 2 --seeds 0..2
tidewater-lab measure away away+drip away+falsify away+deny away+stall --validators 31 --away-s 30 --rate 10000 --fault-at-s 2
tidewater-lab measure away+drip+falsify+deny+stall --validators 150 --away-s 15 --rate 4000 --fault-at-s 1
tidewater-lab measure away --validators 4 --away-s 30 --rate 400000 --fault-at-s 1 --protocol checkpoint_transactions=100000000 --seeds 0..3
```

| | Old | New |
| --- | --- | --- |
| Ten minutes away, among 31 with 9 liars, s | 13.8, 14.3 | 13.7, 13.7 |
| The most that any validator held in those runs, MB | 37, 39 | 10, 10 |
| 30 s away: no liars, `drip`, `falsify`, `deny`, `stall`, s | 1.9, 2.5, 2.1, 1.9, 2.4 | 1.9, 2.1, 1.9, 1.9, 2.1 |
| 15 s away, among 150 with 48 liars, s | 2.8 | 2.0 |
| 30 s away at 400,000 a second among four, s | 33.4, 33.1, 22.0. The first two ran to the end. | 16.3, 16.8, 13.0 |
| The same, with two replies to a request | | **10.6, 10.4, 9.6** |

The first row is mostly the simulator's own 2 ms for each job of execution, over 5,700 heights.

With one reply, catching up among four was 2.8 to 3.3 times as quick as the chain, which missed the target of three. Three peers gave 2 MiB each for a round trip or two. So a request for heights may now get two replies, which makes it **3.8 to 4.1 times**.
The limit is then execution, at 4.5 times. The other rows are from before that change. It first cost an archive with one source its gain on the chain, since a peer charged for 4 MiB however little was asked. A request's room now follows what it lists, which came after the last row was measured.

On real processes the same case is `journal/measurements/scripts/measure_catching_up.sh`. **These runs settle nothing,** since the machine's load was 45 to 207 on 32 cores, and the builds had assertions on.

| | Seconds to be current | The load at each run's end |
| --- | --- | --- |
| `a7e4c72` | 15.7, 14.3, 27.4 | 76, 46, 90 |
| One reply, in turn with those | 24.0, 15.2, 12.9 | 81, 65, 52 |
| Two replies | 32.5, 26.9, 30.7 | 182, 207, 173 |

In those last runs the returning process used 19 to 24 s of CPU for all 55 s of load, which is about 1 µs for each transaction.

Ten minutes of 150 validators at full load are too much for the simulator. So that case is a script, in which only the returning validator's catching up is real: 48 liars of every vice, 1 Gbit/s, and 2.5 ms to execute a height.
It is current after **8.3 s** by a checkpoint of 200 MB, or **15.2 s** as an archive. That leaves out its start, its links, checking certificates and rejoining the graph.

## What each rule is for
Each has a planted fault in `crates/lab/mutants`, and a test that fails with it. They were run as switches in one build, and not by `scripts/mutants.sh`.

| Without | What happens |
| --- | --- |
| `chunk-never-hedged`, `chunk-asked-of-f` | Liars that drip or stall keep the next height for over a second. With the rule it takes at most 0.82 s. |
| `denier-keeps-its-place` | An archive gets 46 heights in two minutes, and not 1,600. |
| `one-denier-ends-a-download` | Liars that claim to lack a checkpoint have it begun again for ever. |
| `unverified-heights`, `-checkpoint`, `-outline`, `-chunk` | False history is taken, or its sender goes unnoticed. |
| `lost-reply-unnoticed` | After a bad network only liars are ever asked. |
| `only-the-named-checkpoint` | It never gets past a checkpoint that all have skipped. |
| `unripe-checkpoint-taken` | It passes heights that no honest validator may have logged. |
| `endless-heights-held` | Heights that grow suddenly pass the bound on memory. |

[The tests that changed](../reviews/tests-that-changed-with-one-fetcher.md) have a page of their own. The code went from 1,932 lines to about 1,580, and from nine timeouts of its own to one.

## Wrong guesses
- We expected a return among liars to be much quicker. Against liars that do not aim at the old rules, those did as well. The gain is in memory, and in the cases that took minutes.
- We thought that hedging could ignore execution. Once execution is the limit, every peer is idle, and each new height was fetched twice.
- The old script for an unripe checkpoint went on passing with its fault planted. Its liar made an offer, and there are none now, so it had stopped attacking.
- Our first scripts served a checkpoint at every height, and with it that height's record. So nothing was really pruned in them.

## What is left
- A peer reads a whole height for any chunk of it. Liars can ask for chunks of a height of 16 MiB, which by [the old arithmetic](../bugs/catching-up/liars-fill-the-history-queue.md) costs each honest request 1.5 s. A request is smaller now, so 100 honest peers would give about 15 MB/s, where 16 gave 21. It was not run.
- Certificates are checked on the thread that orders: 0.5 ms for each height at 150 validators.
- Nobody else has attacked any of this.

# An anchor orders parcels on the word of its voters

This is about [heads](../heads.md), which are not in the product.

**State:** set aside
**Area:** ordering
**Decision:** An anchor *offers* parcels that have just come. Votes say whether their authors hold them, and claims whether a majority did. A quorum of such claims puts them in that anchor's height.
**Cost:** Offers that are not taken at once delay a few heights by three rounds, and then all offers pause. A height may leave an honest holder 4 MiB to serve, where it was 2.

## The problem
[With a machine for each validator](../../measurements/where-the-time-goes.md), a parcel took 300 ms to reach an anchor, where light needs 124, and the machines were waiting for 90% of the time.
A parcel waited for each holder's next vertex, travelled with it to a leader, and waited there for the next anchor. Only then did the three hops of a commit begin.

## The options
A model of delays alone, region by region, at 150 validators with primaries in Virginia and Mumbai. Figures are a cycle's p50 / p99 in ms.

| | All well | 49 killed | What it costs |
| --- | --- | --- | --- |
| As it was | 625 / 725 | 908 / 1,022 | |
| 67 acknowledgements, or 52, in place of half | 619 / 715 | 891 / 1,006 | A vote must be timely |
| That, and signed acknowledgements straight to the leader | 567 / 667 | 804 / 909 | Another sync in each round, and 75 more signatures for everyone to check. The anchor grows to five packets. |
| That, and early signatures on headers | 567 / 656 | 824 / 958 | Execution must be undone, and every client needs a second kind of receipt |
| **The anchor orders whatever its author holds** | **493 / 635** | **720 / 853** | No message, signature or sync. But somebody must show that others hold it too. |

The last gains twice as much as either sanctioned cut, and uses no CPU. Four ways to make it safe were thought through, and only the last was built.

1. **A voter waits for the parcels.** This is the least code, and a quorum of votes proves everything. But one lying carrier then holds up every vote by a fetch, and the honest leader is blamed for it.
2. **A claimer waits for them.** That has a round of slack. But a judge commits on one claim, so a whole anchor would have to mean "and its parcels are on my disk", in the graph, at a start and in a hand-over. And nothing would show that they came in time.
3. **Offers that fail spoil the round.** No second kind of claim is needed, but a lying carrier again deposes honest leaders.
4. **Offers are a second decision about a committed anchor.** Votes, verdicts and the schedule stay as they are.

## Why it is safe
- **Agreement.** An offer's fate is decided like an anchor's. A quorum of takers puts an honest one in every later judge's history, and a taker is rooted only with a majority's backing or `f + 1` takers.
  There is no direct "not taken": the judge may hold one true taker that nobody else has counted. We looked for such a rule, since it would make a failure cheap. It needs 124 of 150 votes against.
- **Availability.** A majority is at least `f + 2`, and a backer has acknowledged the parcel, so it is on that disk before the vote leaves.
- **Time.** A backer stamps at most 1 s after the anchor, which stamps at most 1 s after the height's time. So a majority held the parcel within 2 s, as deadlines and pledges require.
- **Liars' cost.** A validator that sees offers go untaken, or held by too few, stops welcoming them for 64 rounds, and twice as long each time. Offers count only if a quorum of the anchor's parents welcome them, which no lying leader can fake.
  Liars who keep trying soon delay a few heights in 4,096, and otherwise cost what they did before. So they can take the gain away: one carrier suffices.

`agreement::` and `model::` search hostile graphs with random offers. Two mutants are listed for them, which we did not run.

## What it gains
Simulated, as a cycle's p50 / p99 in ms. "Without" is the same program with a leader that never offers.

| | Without | With |
| --- | --- | --- |
| `standard` at 64, three seeds | 644 / 760, 650 / 752, 649 / 762 | 509 / 679, 517 / 653, 510 / 673 |
| `crash` at 31, the mean of eight seeds | 944 / 1,231 | 789 / 1,238 |
| `standard` at 150, one seed | | 512 / 671 |
| `crash` at 150, one seed | | 727 / 1,201 |

```sh
tidewater-lab measure standard --validators 64 --uplink-mbit 427 --seeds 10..13 --seconds 14
tidewater-lab measure crash --validators 31 --uplink-mbit 207 --seeds 0..8 --seconds 12 --fault-at-s 4
tidewater-lab measure standard crash --validators 150 --seconds 10 --fault-at-s 4
```

**The p99 with a third killed does not move,** and misses its target of 1,100. The onset sets it: in the runs that we traced, most of the slowest cycles were due within half a second of the crash.
In two of the eight seeds offers paused, and the median gained nothing. In one of those a height was delayed, and the p99 was 1,493 against 1,140.
`--scaled` shrinks the room for offers too, and so hides half of the gain.

## What went wrong on the way
- **The first run gained nothing.** In one round 22 of 31 backed the offers, but most claimers had only their first 21 votes, and the pause then filled the run. So a claim may wait for more votes, until 170 ms after the last vertex, in one round of four.
- **The median fell, and the p99 did not.** The largest venue's cycles set the p99, and weigh more than the 765 kB that 2 MiB for each honest holder allows. At 64 validators the p99 was 712 and 675 with that room, and 649 and 644 with twice as much.
  So offers got 4 MiB, and offers that are not soon common pause the rest.
- **We counted on slack that is not there.** A vote usually leaves well after the anchor comes, but not when the leader is the last to sign. Offering 20 ms before a carrier should have finished its upload failed in two runs of four at 31 validators, and such a run's p99 was 837 to 910, against 820 with no offers. With no slack none failed.
- **A venue made offers fail,** by handing the same batches to every carrier. The leader's first copy was others' fifth, which they left unchecked. A leader now offers no batch that it has seen twice.
- **An independent reading found two holes.** A lying leader could have one validator take offers that did not count, in every round, on votes that nobody else held. And a full height could have the same ordering state with and without its offers, which misled a start that had only a witness.

## What is left
- All these figures are simulated or modelled. No run of real processes has compared offers with none.
- A leader guesses a carrier's upload from its own `uplink_mbit`. If that is set too high, offers fail until the guess has grown, which it does with each failure.
- Once in each pause, liars can make an honest leader take offers on up to `f` votes that others must fetch from it. Those votes are not weighed. No liar was written for this.
- Early signatures would add their 50 ms to this gain, by the model: 444 / 572.

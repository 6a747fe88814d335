# Two leaders, and backups behind them

**State:** partly superseded by [078](078-complaints.md)
**Area:** ordering
**Decision:** Two leaders take turns, each with its own backups in the same round.
**Cost:** The order of succession is public.

*This page has [the words of its time](072-the-fields-words.md#old-and-new-words). The bench is the leader set, the first in line is the primary, and a deputy is a backup.*

## The problem
We traced the worst cycle of several runs, round by round (`measure --trace`). It was always at the
onset of the fault, and mostly the same thing: the faulty held some of the eight seats, and each of their
rounds had no height. With six dead in a row, the six rounds took 1.1 s. With six liars that had to be
waited for, 1.9 s. We had found that [more anchors a round hardly help](044-the-bench.md), but every one of
those had to be decided, so each was another slot for a liar to hold open.

All figures are our own, from the simulator. They are cycle times in ms.

## Only the first that is not skipped
Acknowledgements decide what is ordered, so a height needs just one anchor. A round's slots are now
ranked, and those behind a committed one are never looked at. A dead leader then costs nothing, and a
liar among the deputies can do nothing. It also lets a validator pass over a leader that is a suspect,
which was not safe for liveness before, and which is what helps against twins.

The mean p99 of seeds 0 to 3. The second column also has the changes to private vertices, below.

| | One slot | Eight, ranked | And suspects passed over |
| --- | --- | --- | --- |
| `crash` | 1,214 | 1,067 | |
| `silent-anchor` | 1,098 | 974 | |
| `burden` | 2,315 | 1,740 | 1,740 |
| `false-parcels` | 1,610 | 1,477 | 1,381 |
| `equivocate` | 1,963 | 1,971 | 1,429 |
| `split` | 2,121 | 2,106 | 2,073 |
| `hoard` | 1,876 | 2,064 | 2,068 |

```sh
tidewater-lab measure crash burden --validators 31 --seeds 0..4 --rate 2000 --seconds 30 --fault-at-s 5
```

Only the first in line can lose its seat. Otherwise a liar that leads could show its vertex early to one
validator, which would then not wait for the deputies, and so unseat several honest ones for one seat of its own.

## How many take turns
A split slot costs three rounds whatever stands behind it. But once deputies cover for the dead, there is
no reason to give all eight seats a turn. The longest cycle of a run, over seeds 0 to 15: mean, and worst.
`LEADING_SEATS` sets it.

| First in line | `split` | `hoard` | `drag` | `crash` |
| --- | --- | --- | --- | --- |
| 8, with no deputies | 2,333, 3,909 | 2,111, 2,645 | 1,930, 2,597 | 1,338, 1,627 |
| 8 | 2,407, 3,729 | 2,045, 2,566 | 1,848, 2,413 | 1,174, 1,387 |
| 4 | 1,919, 3,192 | 1,964, 2,377 | 1,892, 2,351 | 1,295, 1,820 |
| 2 | 1,756, 2,272 | 1,914, 2,579 | 1,850, 2,597 | 1,215, 1,493 |
| **2, each with its own deputies** | **1,773, 2,236** | **2,004, 2,616** | **1,843, 2,546** | **1,211, 1,430** |

```sh
tidewater-lab measure split hoard drag crash --validators 31 --seeds 0..16 --rate 1000 --seconds 13 --fault-at-s 4
```

The middle three rows also sent up to 20 kB of private vertices along. One leader would not do: a slot is
decided indirectly by the one three rounds on, which must be another's. With two, the healthy p99 at 31
validators fell from 768 to 716, but that is the luck of where those two are.

The price is paid to an adversary that picks whom to corrupt, since the order of succession is public. Two
leaders that both split their slots hold up all eight named rounds, and `f` liars can do that `f/2` times,
where a bench of eight allowed `f/8`. No single wait is longer than before.

## Private vertices
Two fixed rules became proportions.
- A vertex was private if it brought in over 2 kB of one author's vertices that were three rounds old. `hoard`
  stayed just inside that, with vertices fifteen times the usual size. Now an author's share is counted in
  bytes, whatever their age.
- The wait against private vertices was 800 ms, and most rounds of a second were that wait. Now it is the time that
  serving them would take, at 8 ms a mebibyte.

## What an independent review broke
It found no fork and no halt in the first form (`931ada5`), and five faults within ten minutes.

| The fault | Now |
| --- | --- |
| An unseated leader was struck from rounds that had been voted on. Its deputy was then judged for a round in which nobody had waited for it, and that fed itself. | A named round never changes. |
| An anchor is judged four rounds on, which with two leaders is by its own author. A liar could cite its certificates late, and keep its seat. | `f + 1` vertices must have cited them in time. |
| An author's share was four vertices of the median size. Liars gave `f` honest validators much to acknowledge, so that those were never cited, and counted as absent. | The share holds two vertices that liars have filled. A hoard can be 420 kB at 150 validators, where that rule allowed 110 and the one before 1,100. |
| A standby took `k` acknowledgements for safe, though a scarce parcel may never find room. | Safe means common. |
| A liar that leads and never fails had half of all rounds take 427 ms, for ever. With eight turns it had an eighth. | Slow leaders retire. |

For the last we weighed giving each leader the longer wait only now and then. But liars can make an honest anchor need
it too, so every slot could then be made to fail. The pace cannot be pinned on one leader either, since a liar can be late
with its votes as well as its anchor. So both go, and the next pair is honest four times in nine. That takes 16 rounds
a try. It mends the long run, and does nothing for the p99 of the first minute.

## What did not help
- **Sending many private vertices along** in place of waiting (`MAX_SENT_ALONG`, up to 20 kB). `hoard` went from 2,068
  to 1,993, and `burden` from 1,740 to 1,672. That is too little for one more way of answering delay with traffic.
- **Not waiting for a leader that is a round behind.** The mean of the longest cycle went from 2,045 to 1,977
  under `hoard`, and from 1,810 to 1,788 under `burden`. A liar evades it by being prompt.
- We guessed that `hoard` was slow because of its bytes. At 31 validators it is mostly slow because a hoarded
  anchor is a split one.

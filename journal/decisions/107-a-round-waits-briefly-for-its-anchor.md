# A round of the next core waits briefly for its anchor

**State:** superseded by [230](230-one-core.md)
**Area:** ordering
**Decision:** A validator gives the last round's anchor three beats from its own last vertex. The depth of rounds stays 1.
**Cost:** A leader can slow the rounds to 187 ms. A badly placed one gains nothing, so a chain's wait depends on the lot.

## The problem
With all well the next core was a round slower than the released one: a p99 of 867 ms against 738, simulated. A validator signs once the nearest 101 have
reached the round before. For a third of them the leader is not among those, so they vote a round late. Then no first quorum of a round is a proof, and the
locks and the commit slip by a round for everyone.

## Options
`measure standard --seconds 10 --seeds 1..6 --rate 10000 --preview core`, at 31 validators, where the released core has a median of about 635 ms. Each seed has another leader.
The switches are in the commit "Put trials of the next core's rules behind the variable TRY".

| | Cycle p50 by seed, ms | p99 | Round, ms |
| --- | --- | --- | --- |
| No wait | 725, 731, 697, 716, 740 | 795 to 829 | 105 |
| Wait until 125 ms after one's last vertex | 707, 645, 634, 617, 833 | 715 to 938 | 107 to 125 |
| 150 ms | 688, 637, 631, 617, 746 | 715 to 861 | 106 to 133 |
| **187 ms** | 697, 639, 631, 617, 740 | 715 to 852 | 106 to 133 |
| 340 ms | The same | | |
| Depth 2, with a beat of 100 ms | 718, 740, 741, 745, 775 | 804 to 882 | 100 |
| Depth 2, 80 ms | 658, 661, 674, 694, 702 | 726 to 799 | 80 |
| Depth 2, 62 ms | 622, 644, 626, 644, 653 | 683 to 734 | 62 |
| Depth 3, 62 ms | 627, 666, 626, 658, 673 | 718 to 760 | 62 |

Depth 2 is the quickest, whoever leads, for 70% more vertices. **It does not fit one machine.** With a beat of 80 ms, 150 real processes had a p99 of 5.7 s and lost three
leaders, where the wait gave 1.1 s in the run before. That trial is unfair in two ways: the host was short of CPU, and the mempool's numbers were left in rounds of depth 1, so
standbys copied nearly every batch. But its signatures alone took a quarter more CPU, and rounds that follow a beat do not slow down when the machine is full.
It is worth trying again with a machine for each validator.

Receipts on locks would save a hop at no cost in messages. They need execution that can be undone, and were not tried.

## Keeping the wait from being a weapon
It runs from one's own last vertex, and 187 ms is little more than `f` silent validators make of a round. There is no wait for a leader that is a whole round late, or in a narrow quorum.

**It first broke a promise.** After ten minutes of 97% loss the leader doubted nearly everyone, and so waited `T/12` for parents in each round. That used to delay only its anchors.
Now everyone waited for it, and the chain had 67 of its 80 heights when it should have been back at its pace. At most `f` lie, so only the `f` longest doubts count now.
`after_a_stall_of_any_length_the_chain_has_its_pace_within_ten_seconds` found this, and is unchanged.

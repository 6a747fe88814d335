# A doubt begins short, and a late vertex earns none

**State:** superseded by [230](230-one-core.md)
**Area:** ordering
**Decision:** The next core doubts an author only for a vertex that came in time or was fetched, for 64 rounds at first and four times longer for each repeat.
**Cost:** A liar that shows its vertices to the leader alone can do so in a few single rounds before its doubt is 20,000 rounds long.

## The problem
Rule 8 of [the design](../designs/core.md) doubts an author for 20,000 rounds, or 21 minutes, if you hold a vertex of its that a majority omitted. A leader pins a doubted author only once a quorum cites it,
which takes a round more. But rule 3 makes a validator that comes back sign the last 16 rounds at once, and everyone has omitted those. So every restart earns a doubt, and an upgrade of each validator in turn
leaves the leader doubting all of them. The sketch had no restarts, and so never showed it.

## Options
Six of seven validators restart in turn, and 20 s pass. Simulated, with six seeds. The wait is the mean of 42 payments.

| | Doubted by the leader | Wait |
| --- | ---: | ---: |
| The design | 6 | 379 ms |
| A vertex that comes late earns no doubt | 1 to 5 | 357 ms |
| **That, and doubts begin at 64 rounds** | 0 | 325 ms |

A late vertex is not trusted either, until a quorum cites it. Otherwise a liar could send late vertices to the leader alone, and never be doubted.

We expected the second row to be enough. It is not, because the newest of those 16 vertices are just in time for a near leader and just too late for the rest.
No boundary avoids that, so a single slip has to be cheap. An attack slips in every round until it is noticed, which takes eight, and five slips make the doubt 16,384 rounds.

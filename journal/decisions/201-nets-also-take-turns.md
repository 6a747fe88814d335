# Nets also take turns

**State:** in force
**Area:** ledger
**Decision:** Each venue has one waiting net in a line. The head of the line loses no slice, and the rest of the room goes to the nets that should end soonest.
**Cost:** The room is 40 MiB, and not 24. So a client accepts a height of 244 MiB, and not 200.

## The problem
[Shortest remaining time first](179-the-net-that-ends-soonest-goes-first.md) [starved a slow net](../bugs/ledger/fast-nets-keep-a-slow-net-out.md). First come, first served makes fast nets wait for slow ones.

## The options
Only the last was built.

| Option | Verdict |
| --- | --- |
| Room for every venue's largest net | 960 MiB at 60 venues. |
| Protect the oldest net within 24 MiB | One that trickles then keeps out every net of over 8 MiB. |
| Protect the oldest net that has not stalled | A slow net looks stalled before its second slice, and after each checkpoint. |
| **Both rules, each with room for the largest net** | Chosen. |

A net that lost every slice would lose its turn, since a checkpoint records only slices. So each net in line keeps one, for which there is room at up to 96 venues.
A venue has one net in line, or it could queue 64 ahead of another's.

## What it leaves
A hostile head can trickle 63 slices, 512 heights apart, before its turn ends. That delays only nets for which the other 24 MiB have no room meanwhile.

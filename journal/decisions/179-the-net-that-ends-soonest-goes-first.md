# The net that should end soonest has the room

**State:** partly superseded by [201](201-nets-also-take-turns.md)
**Area:** ledger
**Decision:** Waiting slices count by their bytes, and nothing is reserved. Over 24 MiB, the nets with the longest time left lose slices.
**Cost:** While the room stays full, the slowest net waits, and uploads slices again.

## The problem
A net's first slice reserved places for all, of 96. So [an abandoned net kept others out](../bugs/ledger/abandoned-net-blocks-others.md), and [the largest net starved](../bugs/ledger/large-net-is-crowded-out.md).

## The options
Only the last was built. The others were thought through.

| Who keeps the room | Verdict |
| --- | --- |
| Reservations, but a net that is idle for a few heights gives way | At 0.5 Mbit/s a slice comes once in 85 heights, so no slow net would end beside others. |
| The first to ask | A fast net waits for slow ones, and a hostile venue can trickle for 64 times the limit on idleness. |
| The latest to gain a slice | Equal nets that do not fit together each gain one slice and lose one, for ever. |
| **The least time left, at its pace so far** | Chosen. It is shortest remaining time first. An idle net's estimate grows with every height. A net that loses a slice looks slower still, so the leader stays ahead. |

Counting bytes halves what a net takes on average, and a hostile venue must upload, within its rate limit, all the room that it wants to deny.

## A wrong guess
I took the estimate to be enough for abandoned nets. One that lacks a single slice gains 1 in each height, while a net that it keeps at 11 slices of 54 gains 4, and so never passes it.
A net that has been idle for far longer than its longest gap now comes last. The mean gap would not serve for that: after a checkpoint it makes every slow net look abandoned.

## What it leaves
- A checkpoint starts the counts again. With a period of a few heights, the rule is nearly "the fewest missing slices first", and a nearly whole abandoned net keeps its room until a sweep.
- Others' large nets [can keep a slow net out](../bugs/ledger/fast-nets-keep-a-slow-net-out.md). One venue alone can take 16 MiB.

# Liars that bite

**State:** in force
**Area:** tools
**Decision:** Each liar is written against the defence that it meets, and not in its crude form.
**Cost:** The liars must be aimed again whenever a defence changes.

## The problem
A liar that is caught in its first second tests little. The crude form of most behaviours is also
the harmless one, so each was written against the defence that it meets.

| Liar | The crude form, and why it is harmless | What it does |
| --- | --- | --- |
| `silent-anchor` | Never sends the anchor. All its later vertices then dangle, and it is just `silent`. | Lets the anchor out two rounds late. |
| `slow` | A fixed delay is either within the timeouts or beyond them. | Waits 10 ms longer each round while two thirds still cite it, and backs off when they stop. |
| `equivocate` | Twins that differ in a salt change no vote. | Twins differ in their batches and in whether they cite the anchors. Peers are split across regions, within them, four ways, or one twin each. |
| `withhold` | Its few peers learn not to cite it. | Turns to another twentieth of the honest every 32 rounds. |
| `forge` | A bad vertex gets it ignored, which hides its other lies. | One vertex in 32 is forged. Always: good signatures on a false header that its accomplices sign too, replays, false heights, and its own history with one thing changed. |
| `flood` | The same, for an oversized vertex. | 30 well-formed messages a second to each honest peer, and something oversized about every 20 s. |

Liars ignore evidence and complaints against their accomplices, and so go on citing each other.

`flood` is held to a fixed rate because it shares the machine: flat out, it would measure the
scheduler. It asks for one height at a time, where an attacker with its own machine would ask for
the most that is served. That case is bounded by budgets, but no run has measured it.

## What they did at first
Our own figures, before any tuning of the defences: 16 validators of which 5 lie, four runs at a
time on a busy machine. Every run kept every promise.
```
tidewater-lab generate NAME dir --validators 16 --accounts 100000 --rate 4000 --seconds 20
tidewater-lab run dir --out out
```
| | Cycle p99, ms | Longest stall, ms | Lies |
| --- | --- | --- | --- |
| `equivocate` | 2,399 | 1,694 | 1,663 |
| `withhold` | 2,056 | 1,442 | 8,173 |
| `slow` | 1,323 | 619 | 12,127 |
| `silent` | 1,096 | 326 | 9,747 |
| `flood` | 1,002 | 286 | 16,726 |
| `forge` | 998 | 312 | 5,174 |
| `censor` | 761 | 288 | 183 |
| `silent-anchor` | 759 | 389 | 90 |

`silent-anchor` lies little because reputation sets it aside after its first skipped slot.

# In a stall, leaders are drawn by lot

**State:** in force
**Area:** ordering
**Decision:** In a round that is more than 12 past the last anchor, slots rank by a verifiable random number that each vertex shows. The rotation ranks below them.
**Cost:** Protocol 11. In lockstep a vertex is 81 bytes longer, and takes one proof to make. A stall no longer has a certain bound of `n + 2` rounds.

## The problem
Whoever knew the rotation could [corrupt every third leader](../bugs/ordering/B3-liars-lead-every-third-round.md), and stall the chain for `3f` slow rounds.

## The options
| Option | Verdict |
| --- | --- |
| A threshold coin | Not built. It needs a shared key, dealt afresh at each hand-over. It would also hide liars' own turns from them. |
| Draw the rotation from the anchor's ticket, and not its digest | Not built. It ends grinding, and leaves two minutes of foresight. |
| Tickets for the last anchor's digest | Not built. A lying primary grinds that, and validators at different heights would draw for different inputs. |
| **Tickets for the epoch and the round** | Chosen. The next core's lot has the same function, over the validators' own keys. |

The function is ours, on `curve25519-dalek`, and is held to the vectors of RFC 9381.

We had thought that the commit rule needs everyone to know a round's order. It does not: a slot whose vertex a graph lacks is one that this graph skips directly, wherever it ranks.
A liar's twins may differ in whether they show its ticket. So only a vertex with a true ticket can take a slot by lot. Tickets are checked from the lowest, as far as they matter.

Lots begin with lockstep. Before that a round waits for a leader that it knows, and an unknown winner that is far away would split the votes.

## What it gains
The longest wait under `cordon`, in seconds, in the scene of `crates/sim/tests/sim/cordoned.rs` with seeds from 0. The liars are both primaries and every third leader. They show tickets, and split the votes whenever theirs is low.

| The attacker | 31 validators, 12 seeds | 64, 6 seeds | 100, 3 seeds |
| --- | --- | --- | --- |
| Knows the rotation, with no lots (the earlier runs, on fewer seeds) | 56 to 78 | 166 | 276 |
| **Knows the rotation** | 2.2 to 12.6, median 7.7 | 9, 12, 16, 17, 26, 48 | 7.8, 8.5, 9.2 |
| Knows every secret key, as a control | 8 to 66, median 42 | | |

In the run of 48 s the liars won five lots in a row, which has a chance of one in 260. No leader that is picked by chance can rule that out.

# Parents as layers

**State:** in force
**Area:** ordering
**Decision:** A vertex names its parents by one bitmap and one digest for each round that it cites.
**Cost:** With twins, a layer's digest may not fit, and the receiver needs a round trip to repair it.

## The problem
Full references are 150 × 40 bytes, 6 KB a vertex, and the target is 300 bytes. The design writes
parents as a bitmap and signs one digest of the full list. Working through collection on paper
showed a hole in that: a vertex may cite a late parent that this validator never saw and that is
now collected. The parent is waived, but the one digest cannot be checked without knowing it. So the
receiver must ask for the full list, and the sender must be able to give it, also after a restart or
a checkpoint, when it never saw that parent either.

## The options
Sizes are worked out for 150 validators, not measured.

| | Bytes for parents | Waiving a round needs |
| --- | --- | --- |
| Full references | 6,000 | nothing |
| One digest; late parents by name | 52, and 3 for each late one | the list, kept and served by someone |
| One digest; late parents with their digests | 52, and 35 for each late one: up to 1,770 | nothing |
| A chain of digests, oldest round first | 52, and 22 for each further round | an intermediate digest from someone |
| **A bitmap and a digest for each cited round** | 54 for each round, usually two or three | nothing |

## The choice
The last. A collected layer is waived whole, and any other is checked alone. There is no stored
list, and no state in which a validator has accepted a vertex and cannot justify it.

It also shapes the repair of twins. The receiver sends its guess for the one layer that did not fit,
and gets back the parents that differ with the vertex hinted, in one round trip. Asking for the list
and then for the twins takes two.

The log needs no special form either. A logged vertex is read back through the same code as one from
a peer. If a twin ever made it ambiguous, the digest would not fit, and it would be repaired.

## Evidence is gossiped, not broadcast
Two twins can be a megabyte. If each validator that learns of them tells all the others, one liar
buys 22 GB of traffic with two signatures. So evidence goes to four peers, and what goes to
everybody is a 20-byte bitmap of whom the sender shuns. `f + 1` such complaints are as good as
evidence, and they also cover withholding, which leaves none.

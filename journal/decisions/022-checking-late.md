# Checking signatures as late as possible

**State:** in force
**Area:** signatures
**Decision:** A validator checks vertices' signatures as late as it can, so that it checks more of them together.
**Cost:** The page gives none.

## The problem
The first profile of 150 validators put a third of all CPU in signatures: 5.4 cores, 23 µs a vertex,
where the design's measurements promised 7 to 10. Sockets are drained every few milliseconds, so a
step held about eight vertices, and the fixed cost of a combined check was most of the price.

## The options
Draining less often gives larger lots, and is paid for on every hop: see `each-message-or-in-bulk.md`.

But until a quorum of a round is in, no vertex of it can change anything. So they can wait unchecked
at no cost in time, as long as they are checked the moment that they could complete the round, a
proposal or a commit. A bound of 90 ms remains, so that a missing parent is noticed, and of 45 ms for
a vertex with batches, so that parsing them is not left for the critical moment.

## The result
Our own figures: `standard`, 150 validators on one machine of 32 cores, 40 s, seed 1, one run each.

| | Signatures, cores | CPU, µs a transaction | p50 / p99 ms |
| --- | --- | --- | --- |
| Checked at every step | 5.4 | 3.21 | 628 / 803 |
| Checked when it could matter (5039de8: batches at once, the rest within 50 ms) | about 3.5 | 2.80 | 558 / 731 |

The gain in time is not from this. The second build also sends header signatures on their own. The
longer bounds came later and showed no gain: the final runs, of 70 s and other seeds, take 2.9 to 3.0 µs.

Skipping the check for a vertex that comes straight from its author over TLS would save the rest. We
did not: the signature is what lets a vertex be relayed and used as evidence, and a validator that
cited one with a bad signature could never justify it to anyone.

## A wrong turn
To iterate faster we built without link-time optimisation, and for one batch of runs took a rise from
3.1 to 4.8 µs for the cost of our changes. It was the build.

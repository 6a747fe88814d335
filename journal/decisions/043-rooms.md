# Splitting the validator by lifetime

**State:** partly superseded by [072](072-the-fields-words.md)
**Area:** ordering
**Decision:** The validator is split by lifetime into ordering, parcels, finality and peers.
**Cost:** Peers are indexed by number, which a change of members will break.

## The problem
The validator was one struct, whose methods were spread over a dozen files and could all reach every
field. The next change was to replace how batches travel and how liars are treated. Made in that
struct, nobody could have told which behaviour changed on purpose. And membership will change one day,
with a new graph for each epoch, while the ledger and its certificates go on.

## The choice
| Part | Holds | Lives for |
| --- | --- | --- |
| `ordering` | Graph, intake, repair, proposer, rejoin, orderer | an epoch |
| `parcels` | Queue, sending, acknowledging, fetching | an epoch |
| `finality` | Execution, certifier, catch-up | the chain |
| `peers` | One way to report an offence, and one standing out | the process |

Ordering and finality do not import each other. `validator.rs` passes values between them, and lends
each a `Turn`: the time, the peers and the outbox. Timers and budgets are one `Tuning` value, so the
simulator can draw them from its seed.

We did not add a type for the epoch. `Chain` already held the committee, the keys and the constants
that feed a header, and all signing already took it.

## How we knew that nothing changed
The split was a commit of its own, `77a2d28`, before any of the new design. The simulator's output
was the same, byte for byte, before and after: the summaries of 300 seeds, and five whole traces.
That was our own run.

## Left
Peers are still indexed by their number in the committee, and not by key. That will have to change
with membership.

# A net's slices wait beside the ledger

**State:** in force
**Area:** ledger
**Decision:** The ledger commits a net's slices only together. Execution keeps those that are ordered early, and adds them to the height that orders the last.
**Cost:** Up to 24 MiB of memory. A slice that waited is in the log twice.

## The problem
[What a large net settled depended on timing](../bugs/ledger/net-in-slices.md). It must depend only on the file and the state, up to at least 100,000 trades of four postings, whatever a carrier does.

Safety needs only a rule of the ledger: each slice signs its index and the count, and all commit or none. The choice is how they come to be in one height.

## The options
| Option | Verdict |
| --- | --- |
| [Parcels wait for each other in the ordering](../set-aside/gathering.md) | Read, and not used. With the ledger's rule, whatever used to split a net would now keep it out for good. All slices must be under way within 24 rounds, so a venue below about 15 Mbit/s never commits 4 MB. Nor does one whose carriers' windows have shrunk, and a liar can release a net early at every try. |
| One large batch or parcel | It passes the bounds of a request, a message and a log entry, and one carrier needs 3.9 s to send it at 150 validators. |
| Hold slices in the state | Always live, but it changes the state root, the checkpoint's format and every proof. |
| **Hold them in memory, as a function of the heights since the last checkpoint** | Chosen. |

Every validator reaches its state from a checkpoint and the heights after it, and all checkpoint the same heights. So if nothing waits past a checkpoint but what its own height lists, replay rebuilds what waits, and nothing need be stored or proved.
The completing height lists the whole net, so audits, books and statements need no knowledge of waiting. Ordering, carriers and rate limits are untouched, and it works on both cores and both data planes.

## Bounds
A net weighs at most 20 MiB. The worst 100,000 trades of four postings, with 64-byte references and 63-bit amounts, weigh 20.8 million.
A net takes places for all its slices at once, so that two half-held nets cannot block each other. When places run out, the venue that has most gives way to one that would have fewer. [That rule has been replaced.](179-the-net-that-ends-soonest-goes-first.md)

## On real processes
These are single waits for a ring of 100,000 trades of four postings, in the test profile on an overloaded machine. Every trade settled in every run.

| Chain | Wait |
| --- | --- |
| Four validators, 64-byte references (35 slices) | 1.0 s |
| Four, one dead, with a cut-off | 0.7 to 0.9 s |
| Seven, on the emulated internet | 1.0 to 1.5 s |
| Four, with `uplink_mbit = 10` | 3.8 s |
| Four, with six nets of 35 slices at once, from three venues | 2.0 to 8.4 s |

## What it leaves
- Seven hostile venues with 13 places each keep a net of 14 slices from waiting. Their suspension frees the places.
- A net had to be ordered within one period of `checkpoint_heights`, [until checkpoints marked the nets that grow](178-a-checkpoint-marks-the-nets-that-grow.md).
- No header covers what waits. A hand-over's report passes it on beside its ledger, so a lying reporter can leave slices out. A signer that has its own folder then refuses the rebuilt height.
- A height can run over 20 MiB more than it orders, and up to 96 slices more if several nets end together. That work was charged when each slice was ordered.

## Wrong guesses
At first every checkpoint let everything go. On real processes with `checkpoint_heights = 16`, a net that met one never committed: each slice was sent again at its own pace, and no period had them all. A checkpoint now lists the waiting slices again.

The first rule asked only that a slice's later slices follow it, and left the earlier ones to `after`. A test then cancelled a middle slice with a `noop`, and the tail committed alone. Now a run must begin at index 0, unless the same numbered cycle is already part paid.

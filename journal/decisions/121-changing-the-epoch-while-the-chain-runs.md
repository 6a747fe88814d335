# An epoch ends in the ledger, and only the core starts again

**State:** in force
**Area:** ordering
**Decision:** A quorum's `ready` notes end an epoch. Validators sign the hand-over, and start a new core in the same process, with the same links, log, time and queued batches.
**Cost:** Nothing is ordered for a few round trips. Each message of a later epoch has two more bytes. The code has both numbers and seats for validators.

## The problem
Replacing one stolen key meant a new chain. [The design](../designs/epochs.md) gives the steps, and [the manual](../../docs/design/epochs.md) gives them as built. This page has what the design left open, and where the code leaves it.

## Choices
Only the last option of each row was built, unless a figure is given.

| Question | Not chosen | Chosen |
| --- | --- | --- |
| Where notes travel | In parcels: there are two data planes, and a venue makes a coded parcel. As a field of a height's record: every reader of records changes. | At the head of a vertex's payload, and then of the height's resume state, which the header already commits to. A chain with no notes keeps every byte. |
| What names a validator | Its number everywhere: numbers have gaps once one leaves, and the core, certificates and erasure code index dense arrays. Numbering anew: operators' names change. | A dense seat inside an epoch, and the number on links, in configs and in reports. One door translates. |
| Messages of the next epoch | Holding them: that needs a bound for each peer. | Dropping them. A peer counts as connected only once it is in our epoch, and the usual greeting repeats what it missed. |
| Passing the hand-over | Each sends it to all: up to 35 KB times 149, by arithmetic. | Each sends its signature. One that hears of a later epoch asks four peers. |
| Who holds the base | Leavers serve for a while: nothing can make them. | The signers must include `f + 1` of the new committee. |
| Sleepers | A checkpoint at each last height: the whole state is written while the chain waits. | They execute across hand-overs. Past a retired key they take a later checkpoint, once one is named. |
| The new core's challenge | Everyone waits for answers again: one silent liar would hold each change up for `hear_all_within_ms`. | One whose challenge was answered in the old epoch carries on. Nobody who has signed the hand-over answers, so it cannot have been in the new one. |
| Time | Setting it back, as an offline hand-over does: every batch in flight would expire. | It goes on. |
| Freed ids | Deleting a thief's entries from the index of nonces, whose files never change. | The index has the epoch in its key. |
| The next program | A second build with a feature: minutes more of CI. | `tidewater-next`, a second small program on the same libraries, which only a test chain runs. So no test mixes two real builds. |

## What the simulator found
| Seeds | Fault | Mend |
| --- | --- | --- |
| The first 40 | A validator with no seat counted its peers below zero. | It has one peer more. |
| The same | Leavers were told of heights that nobody would serve them. | They are told only the epoch. |
| 6 of the next 220 | An archive took a checkpoint to pass a retired key, and kept a gap. The guess that it would mend its log, as after an offline hand-over, was wrong. | An archive executes every height. That also checks that they lead to the base, which mending would not. |
| 1 of 80 with coded parcels | A newcomer waited for a liar to answer its challenge, so two of five had no vote, and a batch waited just past its bound. | None: a newcomer's disk may be an old copy. It is a stated limit, and the judge excuses that time. |

After those, 300 seeds at 4 to 10 validators made 833 changes, and 100 seeds with coded parcels made 357, with no violation.
The rehearsal in the manual found one more: `verify` checked an old receipt's batch against the venue's newest key.
Timing a gateway found another. With coded parcels, its first cycle after a change that it had idled through took 12 s, since its pieces were
signed for the old epoch. It now asks a carrier that refuses one for hand-overs, and takes 0.3 s.

## What a change costs
One run of each, with 16 validators on the `world` network at 4,000 transactions a second for 60 s. The machine was overloaded, so the figures are rough. None was run at 150.

| Workload | p99 of a cycle, ms | Within 2 s of a change | The longest there |
| --- | ---: | ---: | ---: |
| `epochs` | 896 | 1,572 | 1,719 |
| `epochs`, with coded parcels | 1,210 | 2,309 | 2,395 |
| `epochs-crash`, whose first column includes the crash | 2,536 | 2,795 | **3,017** |

The target for the longest is 2,500. A batch that just misses the last height makes its whole trip again, after the hand-over's own exchange.
By reading, the next gain is to carry acknowledged parcels across the change. It was not tried.

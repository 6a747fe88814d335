# Debt delays only waste

**State:** in force
**Area:** mempool
**Decision:** A carrier that is over its budget for waste still has every clean parcel read at once. It keeps the batches of a venue that it has seen copied five times out of other venues' parcels.
**Cost:** A debtor's parcel is hashed once to tell whether it is clean. There are six sorts of parcels, where there were three.

## The problem
[A venue could put every honest carrier in debt](../bugs/mempool/one-batch-indebts-every-carrier.md) by handing them the same batches. Peers then left unread all their parcels over 64 KiB, with other venues' batches in them.

## The options
| Option | Verdict |
| --- | --- |
| Tickets, which put a copy down to its venue | They tell an honest carrier from a liar, which nothing else does. But a batch with no ticket must still be carried, so a hostile venue gives none. |
| Make copies so cheap that nobody is charged | The log, the heights, the pace of checkpoints and the fetches would all have to leave copies out. Otherwise liars could fill each with no venue's help. |
| Blame the venue once over `f` carriers have the batch | It hands each third of the committee another batch. |
| Read a debtor's clean parcels | [Tried before](../bugs/mempool/one-batch-indebts-every-carrier.md#what-did-not-work), and not enough by itself. |
| **That, and keep the honest batches' parcels clean** | Chosen. It needs no verdict on who is to blame. |

There are three parts.

1. **A glance** hashes each batch of a debtor's parcel and reads its terms, which is enough to find copies and dead batches. It replaces the exception for small parcels.
2. **A carrier sets a venue apart** when it sees a fifth copy of a batch that it carried. For 1,024 rounds that venue's batches share parcels only with those of other such venues.
3. **It stops waiting** for a parcel of those once their batches are ordered. That parcel would fill its window for 32 rounds, and then narrow it.

## Attacks on it
- Liars can have any venue set apart, by copying its batches. A parcel for each such venue would then hold a carrier to one venue in a round. So they share, and with all set apart nothing is worse than before.
- Liars and a hostile venue can still make an honest batch wait in a parcel with waste. So [such a parcel is still read in the end](../bugs/mempool/liars-indebt-a-carrier.md).
- A debtor's clean parcels hold at most the four free copies of live batches, as any carrier's may. A forged one gets it ignored.

The lab's attacks on parcels gain nothing. These are p99 in ms, of `measure NAME --seconds 10 --rate 20000 --fault-at-s 2` at 31 validators, with other changes between the two builds.

| | `stuff-bytes` | `twin-parcels` | `withhold-parcels` | `endless-parcels` | `orphan` |
| --- | ---: | ---: | ---: | ---: | ---: |
| `cac8b751` | 885 | 1,373 | 1,351 | 2,375 | 1,983 |
| With this | 916 | 1,324 | 1,206 | 2,324 | 1,456 |

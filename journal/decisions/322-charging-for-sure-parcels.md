# Charging for sure parcels

**State:** in force
**Area:** mempool
**Decision:** For 1,024 rounds after one of a venue's parcels was overdue, others' parcels count against its rate limit only from when they are common or ordered. Each carrier's own part of the limit is deleted.
**Cost:** The limiter then learns of that venue's weight two rounds later. The first overdue parcel counts for up to ten rounds.

## The problem
[Liars could keep a venue at its limit](../bugs/mempool/liars-use-up-a-venues-limit.md) with parcels that they never let be ordered. The first mend let each carrier use an `n`th of the limit by itself,
with a draw for heavier batches. That was an exception to an exception, one liar could keep it on for every venue, and heavy batches still waited.

## The options
Only the last was built.

| Option | Verdict |
| --- | --- |
| Tickets | No help. A venue hands most batches to some lying standby, which would hold a true ticket. |
| Count each batch once, however often it lapses | A hoard of 100 MB still blocks its venue for over 100 rounds, and its digests must be remembered. |
| Distrust the carrier of an overdue parcel | 49 liars take turns, four at a time: over 100 rounds. |
| Whoever is shown a batch carries it | Liars could have every validator send the same hoard. |
| Count only ordered parcels, for every venue | The simplest, and liars gain nothing at all. But every flood would be seen five rounds late. |
| **Count only sure parcels, for a venue that has had an overdue one** | Chosen. A healthy chain is as before. A hostile venue gains little, since with a liar's help it can pass the limiter anyway. |

## Attacks on it
- **A parcel that is about to lapse** can become common and never be ordered. So a common one is sure only with half its life left, and one that lapses adds nothing to its venue's past.
- **A parcel with a deadline** can be common and kept out by clocks. It is sure only once it is ordered.
- **A twin** can be ordered in a sure parcel's place. That parcel is then overdue at once.
- **Waiting out the 1,024 rounds** gains the liars the first wait again.

The limiter's model keeps its bounds on a flood with the rule on: `a_flood_keeps_to_its_rate_when_only_its_sure_parcels_count`, and `on_a_full_chain_a_flood_has_at_most_two_limits_under_way`.

**A wrong guess** was that the later news would cost nothing. Heavy batches go by a draw in each round, so a flood of them began with 33 MiB, and went on at 5.6 MiB a second where 4 is the bound. Such a venue's draws now last three rounds.

# Pricing a batch in advance

**State:** in force
**Area:** ledger
**Decision:** The ordering thread shares the ledger's pages of unusual profiles, and charges each batch for what its accounts lead to before it is sent.
**Cost:** A page that a height amends is not priced until that height has run. On a ledger with over 4,096 meters or unusual profiles, every validator looks up about 128 accounts of each batch. Lying carriers still obey no limit.

## The problem
[A `settle` can cost 19 times its weight](../bugs/ledger/cpu-beyond-weight.md). [Its venue was charged afterwards](202-dear-batches-count-for-more.md), so a first window of 8 MiB was 2.4 s of work. Any allowance for bursts multiplies that:
64 MiB would be 18 s, by arithmetic.

## The options
| Option | Verdict |
| --- | --- |
| Charge every posting as the worst | Tried before. It tripled p99 at 300,000 a second, since a dear transfer and a plain one have the same bytes. |
| Ask the execution thread | The answer queues behind the backlog, and a batch that waits for it pays that twice. One that does not wait has gone: 150 carriers send 27 MB in their first parcels. |
| A bit for each account | It cannot tell many accounts with one funder, which are cheap, from as many with their own. |
| **Share the pages** | Chosen. A height reports only a weak pointer to each page that it changed. |

A page with only common profiles is not shared, and a ledger with few unusual ones is not priced at all. So the usual load pays nothing.

Looking up every account of a hostile batch would cost the ordering thread about as much as it costs execution. So about 128 are drawn, by a salted hash of their numbers. Drawing by position would count one busy account many times.

**A wrong guess.** The pointers were first strong, since pages were already copied on write. That kept a whole old ledger alive beside a fetched checkpoint, and the test of the costliest ledger failed.

## What it replaces
The sample of each height, the multiplier for each venue, and its slow forgiving are deleted. That multiplier also counted against a venue's plain batches, for up to half an hour.

## The test
`a_first_burst_of_dear_settles_is_held_back_by_what_it_will_cost` stops execution before the burst, so that nothing can be learnt afterwards. It is the first test of the whole path from the ledger to the limiter.

# A `settle` can cost far more than its weight

**State:** partly mended
**Cost:** a venue whose batches reach many different meters and funders has a smaller rate limit; one batch of each height is decoded again

## How it showed
[A benchmark](../../decisions/095-what-a-net-costs.md) gave each of a million accounts a meter, a funder and a meter on that. A `settle` of 16,384 scattered postings then took 19 times its weight on an idle machine, and about 50 times on a busy one. Every validator pays that.

## The cause
A posting weighs the same whether it moves one balance or four, and whether or not its profile is in the cache. Weight must be known from a batch's bytes, before it is ordered.

## The fix
[A venue whose batch has cost several times its weight counts so many times](../../decisions/202-dear-batches-count-for-more.md) against its rate limit. In a model of ten carriers, a flood that is 16 times as dear then gets between half and twice the work of a plain one.
It was not measured on real validators.

## What is left
A venue's first window of 8 MiB goes out before any of it has run, which by the benchmark is 2.4 s of work. Lying carriers obey no rate limit.

One smaller step was built, and undone. A venue was charged 16 for each posting beyond eight a transaction, while parcels kept their weights, so that no header changed. The test below then passed.
But by the benchmark's figures the worst `settle` would still cost 8 times its weight on an idle machine, and narrow ones 6 times, as now. A carrier's window also held three honest wide batches where it had held four.

### Charging the worst cost in advance
[This was built too](../../set-aside/worst-cost-in-advance.patch), and set aside. The rate limiter charged 144 more for each posting, which is three balances reached through profiles, and 48 in a `net`. Parcels kept their weights.
These are from `tidewater-lab measure --validators 10 --seconds 12 --seeds 0..2`, in simulated milliseconds, for each of the two seeds. It has no `auction`, so `standard` at 300,000 a second stands in for large cycles.

| | Before | 144 for each posting | With a window of 48 MiB | Only beyond eight a transaction |
| --- | ---: | ---: | ---: | ---: |
| `standard`, 40,000 a second: p99 of cycles | 750, 754 | 752, 737 | 750, 754 | as before |
| `netting`, 40,000: slowest cycle | 752, 753 | **1,814, 1,390** | 752, 759 | as before |
| `standard`, 300,000: p99 of cycles | 1,510, 1,528 | **2,958, 2,262** | 1,493, 1,577 | as before |
| The same: p99 of waits | 817, 863 | **2,039, 2,527** | 818, 832 | as before |
| `netting`, 300,000, which is overload: committed a second | 296,000, 301,000 | **269,000, 279,000** | not run | same waits |
| The worst first burst, by arithmetic and not measured | 2.4 s | about 0.13 s | about 0.75 s | 0.75 s or more |

**A dear transfer and an ordinary one have the same bytes.** So a charge that is known from bytes either slows both, as in the second column, or neither. The last two columns spare ordinary venues, but only bring the wide
`settle` down to about the narrow one's six times. Neither could replace the charge afterwards, so each would be a third rule. A larger window also lets six times as much of every other flood through, and the last column charges an honest
`settle` of 65,000 postings more than its whole window. Liars obey none of them.

A count of each venue's meters, known in advance, was only argued. Any keeper can cap an honest venue on its own accounts, and so could shrink that venue's limit.

Two ways remain, and neither was tried. A carrier could work out the surcharge when it admits a batch, from a copy of the profiles. Or a wide `settle` could read each profile once, as a `net` does. Only that would help against liars.

## The test
`a_settle_is_charged_afterwards_for_each_balance_that_it_changes` and `a_flood_of_dear_batches_gets_about_as_much_work_as_any_flood_until_it_is_forgiven`. The first fails without the surcharge, and the second without the multiplier. No test covers the path from execution to the limiter.
`a_settle_weighs_at_least_a_posting_for_each_balance_that_it_changes`, in `crates/ledger/tests/nets.rs`, is expected to fail. It counts balances, since a test may not depend on speed.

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

## The test
`a_settle_is_charged_afterwards_for_each_balance_that_it_changes` and `a_flood_of_dear_batches_gets_about_as_much_work_as_any_flood_until_it_is_forgiven`. The first fails without the surcharge, and the second without the multiplier. No test covers the path from execution to the limiter.
`a_settle_weighs_at_least_a_posting_for_each_balance_that_it_changes`, in `crates/ledger/tests/nets.rs`, is expected to fail. It counts balances, since a test may not depend on speed.

# A `settle` can cost far more than its weight

**State:** open
**Cost:** none yet

## How it showed
[A benchmark](../../decisions/095-what-a-net-costs.md) gave each of a million accounts a meter, a funder and a meter on that. A `settle` of 16,384 scattered postings then took 19 times its weight on an idle machine, and about 50 times on a busy one. Every validator pays that.

## The cause
A posting weighs the same whether it moves one balance or four, and whether or not its profile is in the cache. Weight must be known from a batch's bytes, before it is ordered.

## What is left
All of it. A weight for the worst posting would be 75 to 150 where it is 4, and would cut ordinary throughput several times over.

One smaller step was built, and undone. A venue was charged 16 for each posting beyond eight a transaction, while parcels kept their weights, so that no header changed. The test below then passed.
But by the benchmark's figures the worst `settle` would still cost 8 times its weight on an idle machine, and narrow ones 6 times, as now. A carrier's window also held three honest wide batches where it had held four.

Charging each venue afterwards for what its postings really reached would tax no ordinary use. It needs a count from both executors, and a report from execution to the rate limiter.
A height's results will not do for that count: they list draws and shortfalls, but no meters.

## The test
`a_settle_weighs_at_least_a_posting_for_each_balance_that_it_changes`, in `crates/ledger/tests/nets.rs`, is expected to fail. It counts balances, since a test may not depend on speed.

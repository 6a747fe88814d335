# A `settle` can cost far more than its weight

**State:** open
**Cost:** none yet

## How it showed
[A benchmark](../../decisions/095-what-a-net-costs.md) gave each of a million accounts a meter, a funder and a meter on that. A `settle` of 16,384 scattered postings then took 19 times its weight on an idle machine, and about 50 times on a busy one. Every validator pays that.

## The cause
A posting weighs the same whether it moves one balance or four, and whether or not its profile is in the cache. Weight must be known from a batch's bytes, before it is ordered.

## What is left
All of it. No fix was built. A weight for the worst posting would cut ordinary throughput several times over.
Charging each venue afterwards for the balances that it really moved would not, but the rate limiter would then need a report from execution.

## The test
`a_settle_weighs_at_least_a_posting_for_each_balance_that_it_changes`, in `crates/ledger/tests/nets.rs`, is expected to fail. It counts balances, since a test may not depend on speed.

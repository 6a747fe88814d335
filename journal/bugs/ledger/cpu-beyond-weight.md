# A `settle` can cost far more than its weight

**State:** mended, for lying carriers only in protocol 13
**Cost:** a batch that reaches many different meters and funders takes more of its venue's rate limit

## How it showed
[A benchmark](../../decisions/095-what-a-net-costs.md) gave each of a million accounts a meter, a funder and a meter on that. A `settle` of 16,384 scattered postings then took 19 times its weight on an idle machine, and about 50 times on a busy one. Every validator pays that.

## The cause
A posting weighs the same whether it moves one balance or four, and whether or not its profile is in the cache. Weight must be known from a batch's bytes, before it is ordered.

## The fix
[Each batch is priced before it is sent](../../decisions/342-pricing-a-batch-in-advance.md), from a copy of the profiles. At first its venue was [charged afterwards](../../decisions/202-dear-batches-count-for-more.md), which let a first
window of 8 MiB through, or 2.4 s of work. Neither was measured on real validators.

Lying carriers obey no rate limit, so from protocol 13 [a height has a second cap](../../decisions/628-a-height-rations-dear-batches.md), on what the ledger's profiles say.

## What failed
One smaller step was built, and undone. A venue was charged 16 for each posting beyond eight a transaction, while parcels kept their weights, so that no header changed. The test of that time then passed.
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

## The test
`a_settle_is_charged_in_advance_for_each_balance_that_it_changes` and `a_first_burst_of_dear_settles_is_held_back_by_what_it_will_cost` hold the rate limit.
`from_protocol_13_a_height_changes_no_more_balances_than_its_cap_pays_for`, in `crates/ledger/tests/ledger/rationing.rs`, shows both protocols. It counts balances, since a test may not depend on speed, and replaces one that asked for a higher weight.

# H13: Beyond its capacity, a chain that is short of CPU commits less

**State:** mended
**Cost:** while the committee is short of CPU, a standby [waits up to eight times as long](a-busy-standby-waits-longer.md) for a carrier that sits on a batch

## How it showed
On seven real processes, four times the capacity [lowered the rate by 30 to 45%](../../decisions/075-one-rate-limiter.md#the-result), and cycles waited 100 s. The simulator shows it with seven validators whose ordering
takes a hundred times its usual price (`Plan::ordering_slowdown`). These are runs of 30 s with seed 0, and the rate is that of the last 15 s.

| Offered, tx/s | 35,000 | 40,000 | 50,000 | 120,000 |
| --- | ---: | ---: | ---: | ---: |
| Committed | 33,457 | 40,064 | **18,384** | **16,783** |
| Copies carried for each that committed | 0.18 | 0.39 | 2.35 | 3.20 |
| Small venues' median wait, s | 1.1 | 1.5 | 8.1 | 11.7 |
| Committed if venues use no standbys | | | 46,862 | 28,793 |

No wait is promised. But [the protocol](../../../docs/design/protocol.md) said that standbys do not add to an overload, and that was false. No run broke safety.
When execution or the uplink was the limit, the rate did not fall.

## The cause
1. **Copies feed themselves.** They slow the rounds, and slow rounds make more holds run out. With no standby's copies at all, two seeds committed 67,000 and 77,000 of the 120,000.
2. **The rate limit grew with the overload.** It allows as much under way as the last 24 heights certified, which was meant to be 2.6 s. On a full chain heights are large and slow, so it was half a minute.

A wait of 100 s is not a cause of its own. If four times the capacity is offered for 30 s, the last of it must wait that long.

## The first fix
Its first part has been [replaced](#the-second-fix).

1. A standby that finds that another carrier also carried a batch which it copied **rests** for 16 rounds. It then copies nothing while 4 MiB are under way, which is about four times the usual at 40,000 tx/s.
   Liars cannot bring that about without a venue. When a rest ends all that is due may go, and [no rest holds back a batch for over 32 rounds](rests-keep-a-batch-out.md), so they can delay a batch and not stop it.
2. What was lately certified also fades with time. Nothing changes while a height takes under 110 ms.

| Offered, tx/s, as above | 35,000 | 40,000 | 50,000 | 70,000 | 120,000 | 240,000 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Committed | 31,823 | 37,190 | 49,607 | 76,007 | 80,316 | 63,843 |
| Copies for each | 0.21 | 0.18 | 0.30 | 0.21 | 0.15 | 0.30 |

Commits come in bursts, so a figure of 15 s can be a tenth out. These are one run each, and the real ones shared a busy machine:

| Committed, and copies for each | Without the fix | With it |
| --- | ---: | ---: |
| Seven real processes on one core, `standard` with seed 13 at 600,000 tx/s. Two runs without. | 164,000 and 260,000; 0.75 and 0.81 | 289,000; 0.05 |
| Forty on one core, at 40,000 for 200 s | 2,700; 5.3 | 8,100; 1.1 |
| 22 simulated, at 40 times the price, offered 150,000 | 37,000; 2.4 | 49,000; 0.69 |

**What did not work.** A rest for each venue: sixty venues each had a burst of copies first, and about one copy was carried for each commit. A budget of needless bytes worked, but liars could have run up a debt that took half a minute to repay.

## The test
`costs::an_overloaded_chain_commits_no_less_than_it_does_below_its_capacity`, in the simulator, which was an expected failure.
Its narrowest margin is 31,823 against 30,000. Its runs, and those of the expected failure below, committed exactly the same when repeated on a busy machine.
Beside the code: `a_standby_rests_only_after_a_needless_copy…` and `slow_heights_do_not_raise_the_limit`.

## What that left
Near its capacity, a larger committee still spends up to half its work on copies. Thirteen at 70 times the price, offered 50,000, carried 0.16 to 0.78 for each that committed, and committed 42,000 to 53,000, on twelve seeds at 5921227. Nothing stops copies below 4 MiB, and all that is due goes when a rest ends.
Holding back more would let liars starve a venue. `costs::a_larger_committee_at_its_capacity_carries_few_copies` is expected to fail.

Lower thresholds were tried on that test's twelve seeds, and none was kept:

| A rest applies with this much under way | Copies for each commit | Committed, thousands a second |
| --- | ---: | ---: |
| 4 MiB, as now | 0.16 to 1.07 | 37 to 52 |
| 1 MiB | 0.07 to 0.19 | 45 to 52 |
| 1 MiB while rounds average over 200 ms | 0.17 to 0.87 | 42 to 52 |
| The same over 300 ms | No change | No change |

The second row passes. But 1 MiB is the usual load at 40,000 a second, so by reasoning, liars could then add 16 rounds to a wait on a chain with spare CPU. That is worse than the copies.
The time of a round does not tell the two apart: its median is 172 ms here, and 155 ms was measured with `f` validators down.

The rate also fell as an overload went on, and at 22 validators by over a quarter within 30 s. That had [another cause, which is mended](../catching-up/a-busy-validator-fetches-what-it-has.md), and the tables above are from before that.
Those 22 now commit 67,000 of 70,000, 114,000 of 150,000 and 136,000 of 300,000, in the last 10 s of one run each.

Nothing was run at 150. Where rounds alone fill the processors, as in [the check's runs there](../../reviews/runs-of-the-check.md#at-150-validators-at-97d446f), this fix may change little.

## The second fix
[Standbys wait for a busy committee](../../decisions/320-standbys-wait-for-a-busy-committee.md), and the rests are gone. `costs::a_larger_committee_at_its_capacity_carries_few_copies` passes on its twelve seeds.
`costs::a_chain_that_is_short_of_cpu_is_about_as_quick_with_standbys_as_with_none` is new.

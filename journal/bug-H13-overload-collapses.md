# H13: Beyond its capacity, a chain that is short of CPU commits less

**State:** open
**Cost:** none

## How it showed
On seven real processes, four times the capacity [lowered the rate by 30 to 45%](one-rate-limiter.md#the-result), and cycles waited 100 s. The simulator shows it with seven validators whose ordering
takes a hundred times its usual price (`Plan::ordering_slowdown`). These are runs of 30 s with seed 0, and the rate is that of the last 15 s.

| Offered, tx/s | 35,000 | 40,000 | 50,000 | 120,000 |
| --- | ---: | ---: | ---: | ---: |
| Committed | 33,457 | 40,064 | **18,384** | **16,783** |
| Copies carried for each that committed | 0.18 | 0.39 | 2.35 | 3.20 |
| Small venues' median wait, s | 1.1 | 1.5 | 8.1 | 11.7 |
| Committed if venues use no standbys | | | 46,862 | 28,793 |

No wait is promised. But [the protocol](../docs/protocol.md#overload) said that standbys do not add to an overload, and that is false. No run broke safety.
When execution or the uplink was the limit, the rate did not fall.

## The cause
Copies slow the rounds, and slow rounds make standbys and overdue venues send more copies. Standbys are most of it just past the capacity. Far past it the rate falls without them too.
On real processes the API also competes for the processor, which the simulator does not model.

## The fix
None here. [The work that was set aside](work-that-was-set-aside.md) had a standby wait a second longer when it was short of slots, and ran the API at a low priority. It reported that the rate still fell by a quarter.
A longer hold also helps a liar that sits on a batch, so it needs the simulator's sweeps.

## The test
`costs::an_overloaded_chain_commits_no_less_than_it_does_below_its_capacity`, in the simulator, is expected to fail.

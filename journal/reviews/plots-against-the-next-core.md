# Plots against the next core's timers and fetcher

The second independent attack, with no part in writing the core. It began at `b8665f53`, which has the mends of [the first](halting-the-next-core.md), and took under an hour, ten minutes of it waiting for a build.

**The gate's demand is not met:** it found four things beyond [the design's](../designs/core.md) "Not met". Each is mended, and was run again with the core of `2f2df3e4`, so the next attack must be someone else's.
Nothing forked or halted for good, and no venue was shut out.

| Finding | At 64 validators | The same liars, without the trick | After the mend |
| --- | --- | --- | --- |
| [Secret proofs stop a lying winner's timers](../bugs/ordering/secret-proofs-spare-a-liar.md) | No height for 12 s with two lying leaders, and 33 s with three | 4.0 and 5.5 s | 4.0 and 5.6 s |
| [Hidden debts unseat a well-placed leader](../bugs/ordering/debts-unseat-a-leader.md) | 9 of 10 seeds | None of 10 | None of 10 |
| [One secret proof spoils an honest winner's term](../bugs/ordering/a-secret-proof-spoils-a-term.md) | 7 of 10. With the first, one seed had no height for 101 s. | None of 10 | None of 12 |
| [An honest winner breaks its own chain](../bugs/ordering/a-winner-breaks-its-own-chain.md) | 5 of 8 | None of 8 | None of 8 |

The first and the last came of earlier mends.

**Debts still unseat a badly placed leader,** which is a measured case of "Not met". After the mend, a leader in São Paulo fell in 6 of 10 runs, and one in Mumbai or Sydney in 1 of 10 each.
The liars hid 4 rounds with 12 holders, or 14 with 6. In the other five regions none fell in 140 runs, nor in Virginia in 9 runs at 150 validators.

## Method
```sh
VALIDATORS=64 cargo test -p tidewater-ordering --features remember-verdicts plots:: -- --nocapture
```

That runs 43 real cores and 21 liars in simulated time, with the round trips of `world`. There are no parcels, so none of these delays is theirs. Nothing is lost, and bandwidth and CPU are free,
which favours the core. Each liar knows at once what has reached any of them, which favours the liars. The controls, the variants below and the 7 of 10 came from drafts of those tests.

## What held
| Trial, at 64 validators | Runs | Result |
| --- | ---: | --- |
| Liars hurry the rounds, show full vertices to the leader alone, and claim to hold everything. The leader is in each of seven regions, or one honest validator is 60 or 100 ms further. | 31 | No term ended. Heights paused for 0.49 s at most. |
| Twins of up to 26 rounds go to the leader alone, with the same claims. Some liars answer in part, to look near. | Over 170 | No term ended, **but narrowly:** heights paused for 0.79 s in Virginia. In Sydney it was 0.87 s and some honest validators wished. In the 40 runs after the last mend, it was 0.74 s at most. |
| A lying leader starves 21, while liars drip single vertices to stay the nearest holders | 22 | The starved were 0.9 s behind at most. |
| After the mends, a far validator gets a secret lock, and the winner gets higher proofs late or one by one | 48 | No honest winner lost. |
| The random faults of `seeds.rs`, seeds 5001 to 5008 | 8 | No fork or halt |
| `tidewater-lab measure censor+leader lead-censor+leader lead-twins+leader --preview core --validators 64 --rate 100 --fault-at-s 2 --seconds 5 --seeds 71`, at `4aa88230` | 3 | Every cycle was answered, within 1.3, 2.5 and 1.8 s. The second is a case of "Not met". |

## By reading, and not run
- Only a leader's fetches are urgent. A follower's second try can still go to liars alone, and waits as long as the slowest of them. That is the likely cause of the narrow result above, and a real uplink would add to it.
- `longest_doubts` drops every doubt that ties with the `f + 1`th. If all the liars offend in one round, one longer doubt of an honest validator clears them all. We did not see an honest one doubted.
- After a pause, a validator may take its own deafness for the others' silence, and vote before it has their tickets. That would cost one term.

## Not tried
- These plots in the whole simulator or on real processes, or under load or loss. At 150 validators, only debts and one run of twins were tried.
- A new liar aimed at a fork or at one venue. We read the voter, the certificates, the tickets and rules 7 and 19, and found no gap to aim at.
- Coded parcels, a depth above 1, a change of epoch, an idle chain, or a plot beside a restart.
- A secret history that grows over several terms, or bare heads that make honest holders look slow.

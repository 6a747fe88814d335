# A bound on execution's backlog

**State:** in force
**Area:** mempool
**Decision:** Each carrier measures how fast it executes, and all venues together may have only that speed times the time to order under way. Half as much again is a reserve for small venues.
**Cost:** A backlog drains about 1.5% more slowly, and [more if its cycles are ordered](../bugs/mempool/ordered-overload-drains-slowly.md). Lying carriers do not keep to the bound.

## The problem
In an overload small venues waited 4 to 6 s. Heights run in order, so a small cycle waits for everything that is under way. [The rate limiter](075-one-rate-limiter.md) did not know the chain's capacity. It inferred that from what had
lately been certified, and needed a memory of 2.6 s so that a large cycle could go at once at a million a second. So on a full chain it admitted 2.6 s of work, and up to four windows more. A memory of 0.65 s had been tried: small
venues' p99 fell to 2.3 s, and everyone's at a million a second rose to 6.1.

## The two designs
**A. Bound what carriers send.** The capacity need not be inferred, since a validator sees how long each height took. No header changes, and the excess waits in the carriers' queues, which are already fair.

**B. Fill each height fairly.** A height takes only what execution can do in a round, the lightest parcels first, and carriers put small venues in parcels of their own. [The prototype](../set-aside/filling-heights-lightest-first.patch)
was simply told the right cap. A real one would need every vertex to state its author's speed.

`tidewater-lab measure overload --validators 7 --execution-slowdown 10 --seeds 0..3`, where execution takes 182,000 a second. For B add `--protocol height_weight=1048576`, and set `FILL=1 UNBOUNDED=1`.

| | Small venues' p50, ms | Their p99 | The backlog drains, thousands a second | Peak, MB |
| --- | ---: | ---: | ---: | ---: |
| Before | 1,705, 2,303, 2,840 | 3,854, 3,783, 4,323 | 177, 181, 179 | 56 to 61 |
| The right cap alone, with the round robin by carrier | 2,255, 2,235, 2,190 | 6,203, 6,049, 6,311 | 140, 139, 139 | 42 |
| B | 901, 947, 1,093 | 3,319, 3,391, 3,417 | 174, 177, 176 | 45 to 46 |
| **A** | 811, 856, 882 | **1,292, 1,485, 1,573** | 176, 177, 178 | 38 to 39 |

B's median is as good. Its tail is not, and we did not trace why: the likely cause is that parcels which wait grow old, and must then go first or lapse. It would bind liars, which A does not. But ordering sees only weights, so a liar
would send light parcels, and a cap that follows votes gives liars a say in it. A won, and leaves the commit rule alone.

## How A was tuned
Each row is the same three seeds.

| Under way for any venue | With the reserve | A venue's part of what is left | Small venues' p99 | Drains |
| --- | --- | --- | ---: | ---: |
| 0.6 s | 1.05 s | 1/4 | 1,145 to 1,699 | 160 to 166 |
| 0.7 s | 1.2 s | 1/8 | 1,147 to 1,515 | 158 to 165 |
| 0.7 s | 1.2 s | 1/2 | 1,733 to 1,895 | 174 to 179 |
| 0.8 s | 1.4 s | 1/4 | 1,385 to 1,774 | 178 to 179 |
| **0.8 s** | **1.2 s** | **1/4** | 1,276 to 1,642 | 173 to 179 |

- **The limiter's own rule of fairness would not do.** It counts each other venue only up to one's own weight, so the `k`th newcomer gets a `k`th of the limit. Ten in a second make three limits.
- **The speed is fitted by least squares.** A mean over heights would mostly measure how soon a thread wakes, and a quiet chain would refuse its first burst.
- **Holding forced batches to the bound changed nothing,** at 7 and at 22 validators, so they pass it.
- **A fixed 0.8 s was a wrong guess.** With 31 real validators on one core, rounds took 2.5 s, and the chain committed 3,800 a second where it had committed 13,600, in one run each on a busy machine. Where rounds are slow for
  their fixed cost, less under way only means less in each. So the time follows the rounds: five of them and 0.3 s, up to 2.6 s. That is still 0.8 s across the world.

## What it costs a chain with room
`measure standard --validators 10 --rate 1000000 --seconds 10` gave the same figures to the millisecond with and without the bound, which it never reached.

## Larger, and on real processes
| | Before | Now |
| --- | --- | --- |
| `overload` at 31 simulated, small venues' p99 | 5,928 on seed 0 | 1,463 and 1,893 on seeds 10 and 11 |
| Four real validators on one core: small venues' p50 | 1,545 and 1,442 | 799 and 806 |
| Their p99 | 3,124 and 2,067 | 1,550 and 1,314 |
| The longest of all cycles | 17,611 and 17,547 | 18,155 and 17,816 |
| 31 real validators on one core for 150 s: the largest, MB | 244, which broke the bound | 183 |

The real runs were in the profile `checked`, on a busy machine. The four ran `generate overload w --validators 4 --rate 30000 --seconds 24 --accounts 2000000 --seed 4103`, unordered, by turns. The 31 ran `standard` with seed 13, once each.

## Beside an auction
`measure auction --validators 31 --seconds 6 --fault-at-s 3`, with the allowance for bursts. The slowest cycle beside the burst takes 1.15 to 1.4 s on three seeds of six, and 1.85 to 2.05 on the others.
In the two of those that we traced it was the largest venue's own next cycle. That waits a second in its venue's line, and then behind the backlog. **So the target of 1.5 s is missed for the bursting venue itself.**

[Sending the shallow batches of a line first](../set-aside/shallow-batches-first.patch), by their offsets in their cycles, mended one seed of the three. The line is not the obstacle: the venue is the last in every carrier's turn, and
over the bound. To pass, its small cycles would need an account of their own, which a flood could use too.

**Standbys copied batches that their carriers were only holding back.** So while a venue has over 4 MiB under way, a standby gives each of its batches some rounds. These are seeds 0 to 2:

| Rounds | `auction`: burst, ms | Copies, % | `giant+censor`: burst, ms |
| ---: | --- | --- | --- |
| 0 | 2,932, 2,646, 2,754 | 29, 27, 29 | 2,763, 2,291, 3,135 |
| **8** | 2,721, 2,559, 2,596 | 17, 13, 15 | 2,795, 2,795, 2,923 |
| 12 | 2,504, 2,560, 2,592 | 11, 10, 11 | 2,939, 3,254, 3,307 |
| 64 | 2,502, 2,560, 2,587 | 11, 10, 10 | 3,259, 3,151, 3,391 |

Only a venue's own weight counts, so no other venue can bring that wait about.

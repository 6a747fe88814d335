# Padding the next core's proofs, and stranding its tickets

The third independent attack, with no part in writing the core. It ran on `cd0c988a`, which has the mends of [the second](plots-against-the-next-core.md).

**The gate's demand is not met:** it found four things beyond [the design's](../designs/core.md) "Not met". Each ran on 43 real cores beside 21 liars, in simulated time, with the round trips of `world` and free bandwidth.
All four [have since been mended](../decisions/128-mending-the-third-attack.md). Nothing forked, and no venue was shut out. None of these delays comes from parcels, which that network lacks.

| Finding | At 64 validators | The same liars, without the trick |
| --- | --- | --- |
| Padded proofs stop commits under honest leaders | In 10 s, four terms ended in each of 3 seeds. In two runs of 60 s, 17 ended, and there was no height for 41 and 51 s. | No term ended, and heights paused for 0.24 s at most. |
| A rival's wait keeps the winner's ticket from the lot | The honest winner lost its term in 3 of 24 seeds, and the next commit took 3.1 s. | None of 24, and 0.9 to 1.3 s |
| A resting leader is blamed for silence | Within 20 s, a leader in Stockholm fell in 3 of 8 seeds, and one in Ireland or California in 1 of 8 each. | With payloads at the leader, no wish in 16 runs |
| A secret decision stops the votes, on `9d689943` | The honest winner lost its term in 9 of 56 runs, which were 8 seeds at 7 timings. The best timing gave 3 of 8, and up to 3.5 s. | None of 8, and 0.6 to 0.8 s |

## Padded proofs
A proof's links are unsigned heads, so anyone can extend a true proof to the 256 that its format allows. `count_locks` adds links to the proof that it holds whenever the locks are below it, and gives up past 256.
Liars that keep their votes back have each proof first, and hand it out padded when they are asked for certificates. While they stay ahead, no honest validator makes a decision. No liar need lead.

It is [mended](../bugs/ordering/padded-proofs-stop-commits.md). In 15 runs of 10 s on `9d689943`, some with the liars' locks, hidden pins or 1% of loss, no term ended, and heights paused for 0.47 s at most.

## Stranded tickets
Liars that have saved a majority of wishes hurry 21 honest validators two rounds ahead in the old term. They give the other 22 the next term, and parents that no first anchor may use.
The lowest ticket of those 22 then waits up to `T/2` for better ones. That stops the rounds, so most of the 21 can sign no ticket. After `T/3` the liars give it parents, and it votes for itself.
So the claim that every honest ticket comes before the first vote is false.

## A resting leader
An idle leader does not ping, but a validator that is awake times its silence. On an idle chain, liars keep 12 honest validators awake with payloads too old to be cited, so that the leader never hears of them.
They wake the leader early for one round, and then hurry the 12 through two. This is open. The design admits only that a badly placed leader may fall to `late_anchor`, and these fell to `silence`.
It is the narrowest of the four. A leader in Virginia never fell, though it drew 10 wishes of the 12 that were needed.

## A secret decision
Lying leaders let over 32 rounds pass with no commit, and keep the decision of their last anchor to themselves. Our plot needs three of them in a row, so the chance is rare. As an honest winner begins, one validator gets that decision.
Its commit mark and the liars' tell the other 42 that they are left behind, so they stop voting. The liars answer requests for certificates with nothing, and the decision takes 1.2 s to spread.

## Measured cases of "Not met"
| At 64 validators | Result | Without the trick |
| --- | --- | --- |
| `lead-starve` also gives the starved a twin of everything, with pins that nobody has, so that honest holders look slow. In the whole simulator, at 1,000 tx/s, on 5 seeds. | The liar stayed. Cycle p50 was 2.1 to 2.2 s and p99 2.5 to 2.7 s, where the target is 2.6. The longest wait was 3.1 s. | p50 1.1 to 1.6 s, p99 2.0 to 2.2 s |
| The same, on the cores alone, on 4 seeds | The starved lagged by up to 1.3 to 1.8 s. | 0.46 s, on one seed |
| Old twins go to a leader in São Paulo alone, and the liars' commit marks cover no round. | It fell to `late_commit` in 1 of 4 runs. | None of 4 |

One run of the first at 150 validators had a p99 of 2.1 s.

**Standbys add to that.** The longest cycle at 64 took 5.0 s, of which 2.7 s passed before anyone carried it, since its first five recipients all lied.

## What held
| At 64 validators | Result |
| --- | --- |
| Old twins to a leader in Virginia or Sydney alone, with and without dripped answers, in 20 runs | No term ended. Heights paused for 0.57 s at most. |
| Hidden debts for a resting leader, in 18 runs | No wish |
| `sim --epochs`, seeds 770001 to 770008, with 18 changes of epoch, 372 crashes and liars | No promise was broken. |
| `equivocate`, `volley` and `hide`, with 1% of loss, `--scaled` and 2,000 tx/s, on one seed | No term ended, and p99 was 1.2 to 1.5 s. |
| `lead-hoard+leader` and `lead-starve+leader`, likewise | Every cycle was answered, and p99 was 2.5 s. |
| Old twins with 1% of loss, to a leader in Virginia, Ireland or Stockholm, in 18 runs | No term ended. Heights paused for 0.70 s at most. |
| `equivocate+wipe`, `hide+pause`, `forestall+pause+leader` and `lead-censor+wipe+leader`, at 500 tx/s, on one seed | Every cycle was answered, and p99 was 1.1, 1.4, 2.5 and 2.3 s. |
| `sim --rigour stalls --preview core,parcels,pipeline`, seeds 770101 to 770103 | No promise was broken. |

## At 150 validators
These are the same plots on `9d689943`, with no new tuning. A resting leader in Stockholm fell in 2 of 4 runs. No winner lost to stranded tickets in 12 lots, or to a secret decision in 3 runs at one timing.
Padded proofs, in one run, and old twins, in three, ended no term.

## Method
```sh
cargo test --profile sim -p tidewater-ordering --features remember-verdicts NAME -- --nocapture
```

Seeds run from the environment's `FROM` to `TO`. Liars know at once what has reached any of them, which favours them.

| `NAME` | Settings | Control |
| --- | --- | --- |
| `padding::` | `SECONDS_RUN=60`, and against the mend `LOCKS=1 LURE=1` | `LINKS=0` |
| `tickets::` | `TO=24` | `LEAD=0` |
| `a_resting_leader` | `TO=8`, with `REGION=3`, `REGION=2` or `REGION=1 CENTRE=5` | `LEADER_BUSY=1` |
| `distant_commit` | `FROM=0 TO=100 TELL_AT=250` | `TELL_AT=99999` |
| `decoys::` | `TO=4 DRIP=0` | `DECOYS=0` |
| `twins::a_leader` | `VALIDATORS=64 REGION=4 AHEAD=1 TO=4` | `TWINNERS=0` |

The whole simulator's decoys were a draft change to `lead-starve`.

## By reading, and not run
- A padded proof is still accepted. Its 50 KB or so go into each synced promise, each served certificate and a first anchor.
- The mend uses a validator's own proof only if that reaches the locks. We could not keep it below them for long.
- After round 20,000, a liar can show old twins whose conviction is about to lapse. Meanwhile its new twins are not recorded, so it may be able to repeat them without being shunned.

## Not tried
- The four findings in the whole simulator, on real processes, at a depth above 1, or beside a restart or a change of epoch. No run had more than 2,000 tx/s.
- Two leads of the last attack: tied doubts, and a plot aimed at a paused validator's early vote.
- A new liar aimed at a fork or at one venue. We read the voter, the certificates, rule 7, rejoining and the end of an epoch, and found no gap to aim at.

# Refusals and heads, side by side

Two designs against liars were built on the same commit, `c23a17de`. [Refusals](../decisions/490-refusing-a-leader.md) skip a leader that has spoilt a slot. With heads, only anchors need their parents, so liars cannot plant history in an honest vote.
The author of refusals ran both. Both were still changing, and neither was tuned on these seeds.
*Refusals* here include the rules *steady* and *patient*, which [the product leaves out](../decisions/490-refusing-a-leader.md#why-steady-and-patient-were-left-out).

## What it shows
- **Only heads cure `spoil`,** which needs no leader: 1.2 s simulated, and 1.5 to 2.0 s on 150 processes. There refusals took 15 to 21 s.
- **Refusals are better against lying leaders.** `usurp` takes 1.8 to 2.5 s simulated and 2.3 s on 150 processes, where heads take 2.5 to 3.2 and 4.1.
- **Heads are worse than the present rules in three cases:** when both primaries crash, by 0.24 to 0.34 s; under `hollow` as primaries, by 0.45 to 0.7 s; and under `usurp` with honest leaders at 64, by 0.3 s.
- Healthy, the simulator cannot tell the three apart.
- Neither keeps every lying pair of primaries to a p99 of 2.5 s.

So heads are the better design, if their safety holds, which this page does not judge. Refusals with those two rules are no fallback until their loss on busy machines is explained.

## On 150 processes
One virtual AMD EPYC of 32 cores ran the two release builds in turn, with unordered cycles. Each figure is a cycle's p50 / p99 in ms, and the longest stall. The present rules were not run beside them.
The last column is how long the cores waited for their host, in seconds, over that build's two runs of the seed. No run broke a promise or left a line unanswered.

```sh
tidewater-lab generate spoil w --without-leader --validators 150 --network internet --seconds 24 --seed 8820
sed -i 's/"venue":/"ordered":false,"venue":/' w/trace.jsonl && tidewater-lab run w --out o
```

| Workload | Seed | Refusals | Heads | Waited |
| --- | --- | ---: | ---: | ---: |
| `spoil --without-leader` | 8820 | 14,304 / 21,018; 18,124 | 1,210 / 1,968; 648 | 182; 44 |
| | 8821 | 8,437 / 14,969; 8,512 | 1,220 / 1,764; 330 | 30; 10 |
| | 8822 | 9,102 / 20,310; 11,358 | 1,130 / 1,489; 255 | 1; 1 |
| `usurp` | 8820 | 1,434 / 2,316; 1,215 | 1,788 / 4,062; 1,898 | 182; 44 |
| `withhold --with-leader` | 8821 | 1,141 / 2,342; 1,228 | 948 / 2,418; 1,583 | 30; 10 |
| `standard` | 8822 | 807 / 1,030; 316 | 791 / 927; 325 | 1; 1 |

These runs have a later draft of heads than the tables below, on a later commit. Among its changes, it pardons the leaders once more than `f` are passed over.

## In the simulator
Each cell is the p99, the longest cycle and the longest gap between heights, in seconds. The p99 is the mean over the seeds, and the others are the worst. `f` validators are faulty from 9 s of 18, at 300 transactions a second.
*Honest* primaries are `--without-leader`, and *faulty* ones `--with-leader`. *Today* is the present rules.

The liars are those of each build, so `usurp` aims at that build's waits. The liars that were written for heads alone are not here, and `cordon` does nothing unless it leads.

```sh
scripts/compare_liars.py results today=A refusals=B heads=C --validators 31 --seeds 8800..8803
scripts/compare_liars.py results today=A refusals=B heads=C --validators 64 --seeds 8810..8811
```

### 31 validators, three seeds
| Workload | Primaries | today | refusals | heads |
| --- | --- | --- | --- | --- |
| `standard` | honest | 0.77 / 0.8 / 0.2 | 0.77 / 0.8 / 0.2 | 0.77 / 0.8 / 0.2 |
| `crash` | honest | 1.04 / 1.1 / 0.2 | 1.04 / 1.1 / 0.2 | 1.07 / 1.2 / 0.3 |
| `dark-regions` | honest | 1.07 / 1.2 / 0.3 | 1.07 / 1.2 / 0.3 | 1.07 / 1.2 / 0.3 |
| `spoil` | honest | 3.28 / 4.3 / 1.8 | 3.17 / 4.2 / 1.7 | 1.25 / 2.0 / 0.2 |
| `seesaw` | honest | 1.27 / 1.6 / 0.9 | 1.27 / 1.6 / 0.9 | 1.16 / 1.4 / 0.2 |
| `cordon` | honest | 0.91 / 0.9 / 0.2 | 0.91 / 0.9 / 0.2 | 0.89 / 1.0 / 0.2 |
| `split` | honest | 1.44 / 1.8 / 0.9 | 1.43 / 1.8 / 0.9 | 1.22 / 1.4 / 0.3 |
| `withhold` | honest | 1.54 / 1.8 / 0.5 | 1.54 / 1.8 / 0.5 | 1.02 / 1.2 / 0.3 |
| `hollow` | honest | 1.18 / 1.3 / 0.2 | 1.18 / 1.3 / 0.2 | 1.17 / 1.2 / 0.2 |
| `usurp` | honest | 1.30 / 1.4 / 0.3 | 1.30 / 1.4 / 0.3 | 1.36 / 2.0 / 0.3 |
| `usurp-dangling` | honest | 1.34 / 1.5 / 0.3 | 1.29 / 1.4 / 0.3 | 1.35 / 2.0 / 0.2 |
| `all-liars` | honest | 1.17 / 1.3 / 0.5 | 1.17 / 1.3 / 0.5 | 0.98 / 1.2 / 0.2 |
| `crash` | faulty | 1.20 / 1.3 / 0.4 | 1.20 / 1.3 / 0.4 | 1.54 / 1.9 / 1.1 |
| `dark-regions` | faulty | 1.32 / 1.4 / 0.5 | 1.31 / 1.4 / 0.5 | 1.43 / 1.6 / 0.5 |
| `spoil` | faulty | 3.73 / 5.5 / 3.2 | 3.36 / 4.4 / 1.8 | 1.21 / 1.6 / 0.4 |
| `seesaw` | faulty | 2.71 / 3.5 / 2.7 | 1.96 / 2.3 / 1.5 | 1.53 / 1.9 / 1.0 |
| `cordon` | faulty | 4.47 / 5.6 / 4.6 | 1.69 / 2.2 / 1.3 | 1.76 / 1.9 / 1.0 |
| `split` | faulty | 3.00 / 3.5 / 1.8 | 2.69 / 3.0 / 1.5 | 2.32 / 3.0 / 1.7 |
| `withhold` | faulty | 2.80 / 3.4 / 2.7 | 2.25 / 2.6 / 1.3 | 2.54 / 3.4 / 2.4 |
| `hollow` | faulty | 1.33 / 1.6 / 0.8 | 1.33 / 1.6 / 0.8 | 2.03 / 2.6 / 1.9 |
| `usurp` | faulty | 9.94 / 17.9 / 14.4 (cut off) | 2.46 / 3.2 / 2.2 | 3.18 / 4.4 / 3.3 |
| `usurp-dangling` | faulty | 5.28 / 8.5 / 7.5 | 2.67 / 4.0 / 3.0 | 3.10 / 3.9 / 3.0 |
| `all-liars` | faulty | 1.33 / 1.5 / 0.5 | 1.33 / 1.5 / 0.5 | 1.19 / 1.3 / 0.4 |

### 64 validators, one seed
How many of the backups lie is chance, and sways a single seed. Under the present rules `usurp` was mild on this one.

| Workload | Primaries | today | refusals | heads |
| --- | --- | --- | --- | --- |
| `standard` | honest | 0.72 / 0.7 / 0.2 | 0.72 / 0.7 / 0.2 | 0.73 / 0.8 / 0.2 |
| `crash` | honest | 1.08 / 1.1 / 0.2 | 1.08 / 1.1 / 0.2 | 1.10 / 1.1 / 0.2 |
| `dark-regions` | honest | 1.22 / 1.3 / 0.2 | 1.22 / 1.3 / 0.2 | 1.31 / 1.4 / 0.3 |
| `spoil` | honest | 4.51 / 4.7 / 3.0 | 3.18 / 3.4 / 1.6 | 1.16 / 1.2 / 0.2 |
| `seesaw` | honest | 2.46 / 2.6 / 1.3 | 2.45 / 2.6 / 1.3 | 1.19 / 1.2 / 0.2 |
| `cordon` | honest | 0.86 / 0.9 / 0.1 | 0.86 / 0.9 / 0.1 | 0.86 / 0.9 / 0.2 |
| `split` | honest | 2.28 / 2.3 / 1.6 | 2.51 / 2.6 / 1.9 | 1.24 / 1.3 / 0.2 |
| `withhold` | honest | 1.43 / 1.5 / 0.4 | 1.43 / 1.5 / 0.4 | 1.06 / 1.1 / 0.2 |
| `hollow` | honest | 1.21 / 1.3 / 0.3 | 1.21 / 1.3 / 0.3 | 1.19 / 1.2 / 0.3 |
| `usurp` | honest | 1.33 / 1.6 / 0.4 | 1.33 / 1.6 / 0.4 | 1.61 / 1.7 / 0.3 |
| `usurp-dangling` | honest | 1.32 / 1.6 / 0.3 | 1.41 / 1.6 / 0.3 | 1.69 / 1.8 / 0.9 |
| `all-liars` | honest | 1.37 / 1.7 / 0.5 | 1.37 / 1.7 / 0.5 | 1.12 / 1.5 / 0.2 |
| `crash` | faulty | 1.22 / 1.3 / 0.4 | 1.21 / 1.3 / 0.4 | 1.46 / 1.5 / 0.5 |
| `dark-regions` | faulty | 1.40 / 1.5 / 0.3 | 1.39 / 1.5 / 0.3 | 1.42 / 1.5 / 0.4 |
| `spoil` | faulty | 3.28 / 3.4 / 1.6 | 3.27 / 3.3 / 1.6 | 1.43 / 1.6 / 0.6 |
| `seesaw` | faulty | 3.02 / 3.1 / 1.7 | 2.81 / 2.9 / 2.0 | 2.87 / 2.9 / 1.9 |
| `cordon` | faulty | 5.41 / 5.6 / 2.5 | 1.62 / 1.7 / 0.7 | 1.82 / 1.9 / 0.9 |
| `split` | faulty | 2.57 / 2.9 / 1.0 | 2.40 / 2.7 / 0.9 | 2.72 / 2.8 / 1.3 |
| `withhold` | faulty | 1.99 / 2.0 / 0.9 | 2.02 / 2.0 / 0.9 | 2.14 / 2.2 / 1.4 |
| `hollow` | faulty | 1.42 / 1.5 / 0.8 | 1.42 / 1.5 / 0.8 | 1.87 / 2.0 / 1.2 |
| `usurp` | faulty | 2.58 / 2.6 / 1.6 | 1.75 / 2.1 / 0.9 | 2.50 / 2.6 / 1.7 |
| `usurp-dangling` | faulty | 3.18 / 3.3 / 1.3 | 2.00 / 2.1 / 1.2 | 2.45 / 2.5 / 1.6 |
| `all-liars` | faulty | 1.79 / 1.9 / 0.7 | 1.77 / 1.9 / 0.7 | 1.35 / 1.5 / 0.4 |

# Screening side by side, and applying in order

**State:** in force
**Area:** ledger
**Decision:** Where the executor does not guess, its threads check all of each `settle` that needs no balance, and one thread then compares and adds, in order.
**Cost:** One more meeting of the threads in each such window. A transaction that is short, or is not plain, is checked twice.

The trial's parts were chosen by letters, and `w` and `s` were kept. Every run gave the reference's outcomes and roots. The figures are the trial's. `exec` has since come to time the undo log and all of a header's digests, which
one thread makes, so its ratios will be lower.

## The problem
[The executor](117-guessing-that-a-credit-covers-it.md) misses its targets on 8 threads, of 5 times the reference on `standard` and 2.5 on `short-maker`, and can lose on 1 or 2.
Guessing waits on balances and lanes that other cores hold. Where guessing does not pay, only hashing is shared.

| Letter | Change |
| --- | --- |
| `r` | One thread runs the reference's own loop. |
| `w` | Running in order prefetches each balance and its shard's dirty bits for writing, since other cores hashed them last. |
| `s` | **Screening:** threads check all of a `settle` that needs no balance. One thread then only compares and adds, in order. It has no lanes, and nothing runs twice. |
| `n` | Never guess, so that screening is the whole design. |

## Figures
`tidewater-lab generate NAME DIR --seconds 20 --seed 8801`, and then `tidewater-lab exec DIR --threads N`, in the release profile on an idle 32-core virtual EPYC. Each figure is the reference's time
over the executor's, with the root. The variants ran in turn, three times. *None* is the product's design, in the trial's program.

| Threads | Letters | `standard` | `short-maker` |
| ---: | --- | --- | --- |
| 1 | None | 0.98, 1.01, 0.97 | 0.98, 0.98, 0.97 |
| 1 | `r` | 1.00, 0.98, 1.00 | 0.95, 1.05, 0.99 |
| 1 | `w` | 1.00, 1.02, 1.01 | 0.99, 0.98, 0.99 |
| 2 | None | 1.10, 1.42, 1.21 | 1.24, 1.20, 1.43 |
| 2 | `w` | 1.28, 1.41, 1.47 | 1.15, 1.49, 1.60 |
| 2 | `s` | 1.43, 1.50, 1.40 | 1.33, 1.28, 1.33 |
| 2 | `ws` | 1.42, 1.45, 1.42 | 1.37, 1.34, 1.32 |
| 4 | None | 2.05, 2.21, 1.97 | 1.43, 1.54, 1.47 |
| 4 | `wsn` | 2.22, 2.00, 1.86 | 1.60, 1.83, 1.92 |
| 8 | None | 2.96, 3.24, 3.30 | 1.62, 1.78, 1.24 |
| 8 | `w` | 3.23, 3.19, 3.09 | 2.01, 2.07, 1.56 |
| 8 | `ws` | 3.07, 3.52, 3.25 | **2.18, 2.22, 2.29** |
| 8 | `wsn` | 2.28, 2.18, 2.65 | 2.28, 2.27, 2.20 |

On an idle machine the product loses 2 to 3% on one thread, and gains on two. `ws` is the one to take up. Screening alone is slower than guessing on `standard`. `capped` and `onward` were not run.

## The limit
The reference spends about 105 ns executing a transaction, and 280 on the root. Five times that speed is 77 ns in all, and on 8 threads the root alone takes 52 to 66 on `standard`, beside 52 to 71 for executing.
On `short-maker`, 2.5 times is 154 ns. With `ws` the root takes 75 to 83, and executing 97 to 99, where it took 151 to 229.

**A wrong guess.** I expected screening to leave about 35 ns in order. It leaves nearly all of the reference's 105. The likely cause is that the time goes in fetching balances and not in the rules, but I took no profile of that.

[A forecast](452-forecasting-a-busy-account.md) has since taken `short-maker` off this path.

## Against the last release
These are the reference's time over that of eight threads, with `--seconds 15` and seeds 4102 to 4104, by turns on an idle EPYC. The later `exec` also times the undo log and the header's digests. Every result was equal.

| | `standard` | `short-maker` |
| --- | --- | --- |
| `cac8b751` | 2.8, 3.4, 3.0 | 1.6, 1.7, 1.6 |
| `a7d631b7` | 2.6, 2.6, 3.2 | 1.9, 1.9, 1.9 |

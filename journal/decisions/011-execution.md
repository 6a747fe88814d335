# Parallel execution that beats a plain loop

**State:** in force
**Area:** ledger
**Decision:** Threads execute stretches of a block optimistically, and conflicts are repaired without coordinating for each transaction.
**Cost:** Repair is serial, which limits `short-maker`. Most of the gain is hashing.

This is the first design. [What changed since, and later figures](../measurements/sixteen-threads.md). [When it guesses, and what](117-guessing-that-a-credit-covers-it.md).

## The problem

A transaction costs about 85 ns in the serial reference, which prefetches and has the same state and
hashing as the executor. That is less than one round trip between two cores here (130 to 340 ns,
measured with a ping-pong). Any scheme that coordinates for each transaction has lost before it starts,
and the design's measurements said as much of Block-STM. Its prototype of partitioned deltas knew only
plain postings. Funders, sweeps, opens and mandates make what a transaction touches depend on what ran
before it.

All figures below are my own, from `tidewater-lab exec DIR --threads N`: 20,000,000 accounts, blocks of
5,000 run back to back, ns for each transaction. The machine is a 32-core virtual Xeon with AVX-512. It
had nothing else to do, yet parallel times move by a quarter from run to run.

## Five executors

On `standard`, execution + root. The reference took about 85 + 210. Single runs but for the last.

| | Commit | 1 thread | 16 threads |
| --- | --- | --- | --- |
| Textbook Block-STM | 0cc8710 | 1,350 + 236 | 4,941 + 198 |
| Partitioned deltas on rayon, partitions are spans of accounts | 2360e0b | 125 + 219 | 292 + 173 |
| The same with workers that linger between steps | dd245fe | | 113 + 114 |
| Shards of 4,096 accounts dealt in turn | 89f9c10 | 128 + 212 | 44 + 35 |
| A debit as one version, prefetching across cores, no false sharing | kept | 110 + 204 | 39 + 31 |

**The textbook** has a task for each transaction, a shared map of versions, and the paper's scheduler.
It was 16 times slower than the loop on one thread and 57 times on 16, where it ran each transaction
1.8 times on average and one of them 16 times. Nothing bounds that number.

**What we kept** has three steps for each window of a block (`crates/executor/src/lib.rs`): speculate by
runs, validate by partition, repair in order. Two observations made the whole set of rules fit:

- No `open`, `mandate` or `funder` depends on a balance. So they run first, their old versions are kept,
  and no read of a profile is ever wrong. Only balances need validating.
- A first execution can name everything that a second could read: its debited accounts and their
  funders. With a running correction for each account, the second execution reads the true balances, so
  there is never a third.

The design proposed several parallel passes before a serial finish. I did not build that. A short market
maker is one long chain in which each changed outcome moves all the later ones, so I expected passes to
settle little; one ordered pass over just the doubted reads settles everything. The price is that repair
is serial, and it is what limits `short-maker`.

## Wrong guesses

- *That a library's fork and join would do.* With rayon, 16 threads were slower than one. Waking a
  thread here takes 30 to 55 µs and costs the waker 13, while a step lasts under 100. So the executor has
  a small crew of its own. Workers poll for 400 µs after their last task and then sleep on a condition
  variable, and a task whose worker is asleep is taken by whoever is free. It is the only hand-written
  synchronisation, and loom checks the very file (`tests/crew_model.rs`, two and three threads, bounded
  preemptions). Weakening its one `Release` makes the check fail.
- *That accounts are scattered evenly.* They are over a trace, but a batch keeps mostly to its own
  venue's accounts, which are neighbours. With spans as partitions, a log of task times showed one thread
  hashing for 500 µs while the others took 30. I had blamed the scheduler.
- *That aligning each run's struct kept threads apart.* The lengths of their lanes were small
  allocations in one cache line. Two threads took 163 ns; with padding (and fewer yields while
  polling, changed together), 80.
- *That one short window would tell whether conflicts had passed.* With nearly empty accounts it passed,
  and the long window after it was thrown away, at 3.8 times the serial time. Now eight short windows in
  a row must be calm.

## Against the targets

Medians of three, with the range. Each ratio is within one run.

| | `standard` | Target | `short-maker` | Target |
| --- | --- | --- | --- | --- |
| With the root, 16 threads | **4.34×** (4.32–4.47), **missed** | 5× | 3.26× (3.24–3.32) | 3× |
| Execution alone, 8 threads | 2.03× (1.86–2.08) | 1.5× | 1.30× (1.12–1.36) | 1× |
| Time with the root, 1 thread | 1.09 (1.07–1.11) | 1.25 | 1.14 (1.10–1.30) | 1.5 |
| Executions a transaction | 1.009 | 1.1 | 1.022 | 1.3 |
| Finished serially | 0.9% | | 2.2% | |

The miss is Amdahl's. At 16 threads a block takes about 340 µs. Making room for the outcomes, repair, and
the top of the tree are all on one thread, and were about a third of the time when I logged the steps.
Hashing the top of the tree in parallel is the next thing to try.

**Most of the gain is hashing.** Of the 230 ns that 16 threads save on `standard`, about 180 are the root
and 50 are execution. On one thread the executor is slower than the loop, by 25 ns. And speed is not
thrift: 16 threads use four to five times the CPU of one. A validator that shares its machine should
have one.

![Time against threads](../measurements/figures/exec-threads.svg)
![Time against block size](../measurements/figures/exec-blocks.svg)
![Time against the market maker's share](../measurements/figures/exec-hot.svg)

A rich market maker costs nothing, even in every transaction: its writes are deltas and its reads hold.
A short one in every transaction brings execution alone back to the speed of the loop. (The points for
block sizes other than 5,000, and for the hot share, were taken before the last two fixes above.)

## The worst blocks

Time of execution over the reference's, single runs. The limit is 3.

| | 1 thread | 8 | 16 | Finished serially |
| --- | --- | --- | --- | --- |
| One chain of dependent payments | 1.0 | 1.1 | 1.8 | 100% |
| 199 accounts, all nearly empty | 2.1 | 2.0 | 2.1 | 17% |
| Sweeps back and forth between two accounts | 1.0 | 1.1 | 1.3 | 100% |
| All opens | 1.3 | 1.0 | 1.1 | 100% |
| Mandates and payments in turn | 1.6 | 1.7 | 1.5 | 51–54% |
| No-ops with a dependent payment in every 7 | 2.3 | 1.8 | **3.8** | 13% |
| No-ops with one in every 17 | 1.5 | 1.6 | 1.0 | 6% |

The 3.8 is 46 ns against 12, in a run that lasts 20 ms, which is too short to trust. So the nearest cases
were run 15 times each, in turn, with a new one: an ambush, which is calm for 1,100 transactions and then
wastes a long window. Medians, with the range:

| | 1 thread | 8 | 16 |
| --- | --- | --- | --- |
| No-ops with a dependent payment in every 7 | 2.11 (1.16–3.64) | 2.22 (1.29–3.21) | 2.25 (1.21–3.82) |
| The same as an ambush | 1.87 (0.90–2.17) | 1.59 (0.86–2.16) | 1.87 (1.08–6.45) |
| 199 accounts, all nearly empty | 1.93 (1.54–2.06) | 2.16 (1.52–2.93) | 2.07 (1.94–2.97) |
| One chain of dependent payments | | | 1.13 (0.84–2.43) |
| No-ops with one in every 17 | | | 1.13 (0.76–3.08) |

Every median is within the limit, and the 3.8 was the top of its range: typically it is 30 ns against 13.
Single runs stray both ways, even on one thread. Twelve of these 165 were over 3, eight of them on 16
threads, so more threads may well mean a longer tail. The executor was left as it is.

## In a validator

There, blocks come with pauses in which workers sleep and caches go cold. Taken before the last two fixes:

| | Reference | Executor |
| --- | --- | --- |
| `--pause-ms 20`, 1 thread | 141 + 260 | 160 + 262 |
| `--pause-ms 20`, 8 threads | 127 + 255 | 106 + 64 |
| `--pause-ms 20`, 16 threads | 164 + 316 | 119 + 59 |
| CPU of both, 64 copies at once, 1 thread each, `--block 1000 --pause-ms 4` | 672 | 646 |
| The same with `--block 5000 --pause-ms 20` | 556 | 521 |

So from sleep the gain at 16 threads is 2.7×, not 4.3. The last two rows do not show that the executor
beats the loop: it runs second, probably when fewer of the other copies are still loading.

## To repeat it

```
cargo build --release
journal/measurements/scripts/exec_figures.py prepare && journal/measurements/scripts/exec_figures.py measure && journal/measurements/scripts/exec_figures.py plot
TIDEWATER_BLOCKS=100000 cargo test --release -p tidewater-executor --test differential
```

All 100,000 generated blocks agreed with the reference, at 1 to 32 threads; `cargo test` runs the first
4,800.

The runs behind the two tables of ratios, and the figures, are in [figures/exec.jsonl](../measurements/figures/exec.jsonl).

# Getting header signatures out

**State:** in force
**Area:** ordering
**Decision:** Signatures on headers travel on their own, and heights are not executed ahead of their commit.
**Cost:** Executing ahead might win where cores are spare, which was not measured.

## The problem

A receipt needs `f + 1` signatures on a header, and a header needs its height executed. So after the
commit a venue still waits for execution, and for one more trip across the world. We built three ways
of making that trip. All figures are our own.

| | Commit | Costs | |
| --- | --- | --- | --- |
| **Carried** in the next vertex | c597a70, 104cf70 | No message | Kept for validators at which nobody waits |
| Sent **on their own**, to those that carried the height's batches | c6b2d56 | About 10 messages a height from each validator, where all peers would be 149 | **Kept** |
| The same, made ready by executing **ahead** of the commit | 0239618 | An undo in the ledger, and a state that may be wrong | Removed |

## Carried, or on their own

With no work at each hop, `journal/measurements/scripts/latency_model.py` sees almost no difference: p99 is 747 ms carried
and 739 on their own. But the quorum that commits a height also opens the next round. Add 10 ms of work
and the signature misses that vertex and waits for another, and carried becomes 918.

One machine, 150 validators, `standard` for 35 s, the two commits in turn. This is a 32-core AMD EPYC
without AVX-512, on which the job takes 28 of the cores.

| Seed | Carried (104cf70): p50 / p99 ms | µs a transaction | On their own (c6b2d56) | µs |
| --- | --- | --- | --- | --- |
| 1 | 914 / 1,408 | 4.47 | 792 / 1,089 | 4.54 |
| 2 | 857 / 1,081 | 4.72 | 775 / 989 | 4.66 |
| 3 | 871 / 1,105 | 4.60 | 806 / 1,049 | 4.62 |
| Median | 871 / 1,105 | 4.60 | **792 / 1,049** | 4.62 |

On their own wins on every seed, at the same CPU. The ranges of p50 are apart; those of p99 just overlap.

Two earlier runs point the same way, but are on different hardware and are not a pair. Carried, on our
32-core Xeon (40 s, seed 1): 628 / 803, and with 49 validators killed a steady worst of about 1,060. On
their own, on 19 machines of 8 cores: 560 / 708, and about 930 with 49 killed.

## Ahead of the commit

Once each anchor of a round has a quorum of votes or of abstentions, the next height is nearly certain,
a round before it is decided. The validator executed it then and kept the header to itself. If the commit
had the same time, batches and ordering state, it signed at once; if not, it took the block back and ran
the real one. A read or a fetched height took it back too, so nothing tentative was ever signed, read or
put in a checkpoint.

The undo copied only the venues and profiles that a block names, and derived the balances' inverse from
the outcomes. It agreed with a state that never ran the block on 1,800 generated blocks, with snapshots
under way. In 1,000 simulated networks (`sim --seeds 0..1000`) there was no violation, and **185 of
565,351 predictions were wrong**, or one in 3,000, with liars, partitions and crashes.

On one machine all validators execute a height at the same instant, and a cycle of 32,000 transactions
takes about 17 ms each, or 80 ms of the whole machine. We hoped for 20 to 80 ms at p99. On the EPYC,
against its parent:

| Seed | On their own: p50 / p99 ms | µs | Host's delay, s | Ahead | µs | Host's delay, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 771 / 999 | 4.20 | 14 | 938 / 1,707 | 4.21 | 104 |
| 2 | 808 / 1,319 | 4.36 | 115 | 878 / 1,385 | 4.37 | 178 |
| 3 | 798 / 1,059 | 4.23 | 7 | 815 / 1,103 | 4.42 | 24 |
| Median | **798 / 1,059** | 4.23 | | 878 / 1,385 | 4.37 | |

The host's delay is how long the 32 virtual cores waited for real ones, in all. It was higher in each run
of *ahead*, and p99 follows it, so the table does not show that *ahead* is 300 ms worse. It does show no
gain, even in the calmest pair.

One more pair, on the Xeon, where the job takes 17 or 18 cores (28 s, seed 1), went the other way:
578 / 854 at 2.72 µs on their own, and **557 / 720** at 2.94 µs ahead. But about four cores were busy
with something else during the first of these, and it is one run each.

## What we chose

On their own. *Ahead* had to win beyond the other's range at about the same CPU to earn its code and a
second kind of state, and it did not. It was landed and then removed.

Our guess, not measured, is that on a full machine the work only moves. A height becomes predictable just
as the one before it commits, so executing it competes with that height's signatures and the next
proposals. With cores to spare it can save at most one height's execution, and the Xeon's pair leaves
that open. It is worth trying again on separate machines at high rates, where execution takes longest.

## To repeat it

Build each commit with `cargo build --release`, and for each seed in turn:

```sh
target/release/tidewater-lab generate standard w --seconds 35 --seed 1
target/release/tidewater-lab run w --out o
```

The EPYC's runs of *ahead* were made before it was rebased, on the protocol as of 316ddd2.

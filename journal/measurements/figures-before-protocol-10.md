# The figures before protocol 10

The figure that matters is the **cycle time**: from when a venue's netting cycle was due until the venue has verified its last
receipt. Load is open-loop, so a slow chain is not offered less. Unless a table says otherwise there are 150 validators, 60 venues,
20,000,000 accounts and 40,000 tx/s, and times are in ms. Each validator is its own process, with its own state, log, fsync, TLS and signature checks.

**Every figure but [the high rates](#high-rates-on-test-chains) is from before `34ef07c`, and so from before [the fixes of protocol 9](../bugs).** Those add a sync to each proposal, and change how rounds are paced
in a stall and how a validator catches up. These runs have not been repeated since, but [four workloads have been compared on one machine](what-the-fixes-cost.md).
With all 150 on one machine and one disk, [the last check at that size](../reviews/the-check-at-a7e4c72.md#at-150-validators) had a p99 of **1,152** for `standard` and **1,282** for `crash`, at `22717e7`. The journal has the runs of [the first design](runs-of-the-first-design.md)
and of [the second](runs-with-parcels.md), which include more kinds of liar, a real loss of power, ten minutes away, and committees of other sizes.

## A machine for each validator

150 machines of 2 cores ran the validators, each with one execution thread, and 8 machines of 4 cores ran the venues. They were in eight sites with
[the round trips between eight cloud regions](../../crates/settings/profiles/world.csv). Between sites, packets were of 1,500 bytes, 0.1% of them were lost, and there were 4 ms
of jitter. Venues used TLS over CUBIC. Processors can differ by a factor of two between such machines. Each row is one run of 40 s, of which the last 30 are timed, and its fault begins at 20 s.
`dark` and `dark-regions` were real partitions. These are all the runs that we made, and [the lab's page](../../docs/reference/lab.md) says what each workload does. **Bold misses its target.**

| Workload | Seed | Code | p50 | p99 | Target for p99 | Longest | p99, last 15 s | CPU, µs/tx | Peak MB | Duplicate share |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard` | 101 | A | 668 | **781** | 700 | 889 | 775 | 5.1 | 433 | 0.004 |
| `standard` | 102 | A | 665 | **764** | 700 | 800 | 764 | 5.1 | 426 | 0.001 |
| `standard` | 103‡ | C | 667 | **778** | 700 | 801 | 768 | 5.2 | 596 | 0.003 |
| `crash` | 101 | A | 1,020 | **1,274** | 1,200 | 1,467 | 1,232 | 4.4 | 434 | 0.049 |
| `crash` | 102 | A | 921 | 1,083 | 1,200 | 1,108 | 1,093 | 4.5 | 433 | 0.013 |
| `dark` | 101 | A | 952 | 1,480 | 1,500 | 1,975 | 1,172 | 3.7 | 433 | 0.047 |
| `dark` | 102 | A | 926 | 1,336 | 1,500 | 1,440 | 1,097 | 3.8 | 434 | 0.035 |
| `dark-regions` | 101 | A | 1,002 | **1,570** | 1,500 | 1,969 | **1,428** | 3.8 | 432 | 0.065 |
| `dark-regions` | 102 | A | 1,027 | 1,494 | 1,500 | 1,833 | **1,472** | 3.7 | 434 | 0.059 |
| `dark-regions` | 103†‡ | C | 1,022 | **1,940** | 1,500 | 2,118 | **1,478** | 3.7 | 434 | 0.051 |
| `wipe` | 101 | A | 730 | 1,179 | 1,500 | 1,255 | 1,119 | 5.8 | 435 | 0.036 |
| `wipe` | 102 | C | 788 | 1,161 | 1,500 | 1,254 | 1,184 | 6.2 | 479 | 0.019 |
| `besieged` | 101 | A | 925 | **2,178** | 1,600 | 2,544 | **1,844** | 6.3 | 443 | 0.009 |
| `besieged` | 102† | B | 987 | **1,892** | 1,600 | 2,052 | **1,778** | 6.8 | 442 | 0.018 |
| `smother` | 101 | A | 1,272 | **5,072** | 1,600 | **5,277** | **2,262** | 5.7 | 435 | 0.253 |
| `smother` | 101 | B | 1,503 | **3,436** | 1,600 | 4,462 | **3,728** | 7.3 | 434 | 0.241 |
| `pests` | 101 | A | 736 | **1,146** | 976 | 1,745 | 1,228 | 7.3 | 451 | 0.040 |
| `split` | 101 | B | 1,000 | 2,601 | 3,000 | 2,917 | 1,290 | 5.7 | 435 | 0.073 |
| `all-liars` | 103 | C | 973 | 1,900 | 2,400 | 2,096 | 1,373 | 7.5 | 435 | 0.035 |
| `spoil` | 101 | B | 2,164 | **4,649** | 2,400 | 4,969 | **4,793** | 6.8 | 435 | 0.062 |
| `leapfrog` | 101† | B | 869 | **2,404** | 2,400 | 2,634 | **2,533** | 6.3 | 439 | 0.050 |

Code A is that of `f40243a`, built just before a rebase. B adds [the mends for four halts](../reviews/halting-it-again.md) (`a76a325`, `b71fdda` and `a6fb4a5`). C is `39e42fe`, which also has
[fewer tuning numbers](../decisions/079-pruning-the-defences.md). The longest cycle has a target of 2,500 when validators go quiet, and 5,000 under liars. The last 15 s have 1,300 under `dark-regions`, and 1,600 under liars.

- No run broke a promise or left a cycle unanswered.
- † One machine was lost with its records, so these runs ended `could_not_check`. ‡ These began before the network was ready, because that machine was missing or had just been replaced.
- The slowest of 49 wiped validators was current after 12.5 s on one seed, and after **24.1 s** on the other, where all the rest took 12.1 s or less. The target is 15 s.
- The target for `pests` is 1.25 times `standard`, and it took 1.47 times. **Ten of 160 newcomers with a key** did not get a height within 3 s.
- [The journal](a-machine-for-each-validator.md) has the causes of the misses as far as we know them, and the figures of `68054f5` on the same machines.

```sh
tidewater-lab generate NAME w --seed S --seconds 40 --network world    # then set network = "none" in w/scenario.toml
tidewater-lab run w --out o --hosts HOSTS --venue-hosts 8 --regions 8 --index I --start-at T --tls --real-cuts
```

## All 150 on one machine, beside the last design

A quiet machine of 32 cores ran `68054f5` and later code in turn, on seeds 201, 202 and 203, with that network imitated. The later code is that of `b71fdda`, but without the pruning and with
an earlier form of its wait for votes. The command is `generate NAME w --seconds 36 --network internet --seed S`, and then `run w`.

| Cycle p99 | `68054f5` | `b71fdda` |
| --- | --- | --- |
| `standard` | 1,697, 957, 874 | 874, 869, 870 |
| `crash` | 1,209, 1,208, 1,344 | **1,438, 1,398, 1,407** |
| `pause`: 49 stop, and later go on | 3,188, 2,417, 2,956 | **6,975, 3,098, 3,644** |
| Peak MB under `pause` | 526, 513, 534 | **872, 846,** 764 |

The host was noisiest during the first pair. CPU for a transaction is the same within noise under `standard` and `crash`, at 3.0 to 3.7 µs. `crash` and `pause` are worse in every pair, and two runs of `pause` failed the lab's bound of
800 MB. `39e42fe` failed it in three runs of three, at 846 to 871 MB, with a p99 of 3,563 to 6,801. [Its likely causes](../bugs/catching-up/B8-catching-up.md) have since been mended, and one run of `pause` then held 585 MB.

## High rates, on test chains

These are of an earlier commit of protocol 10, with the previews `core` and `parcels`, on one quiet machine. Each validator had two cores, TLS and a real chain's signature checks.
The command is `scripts/rate_run.py target/release w 2 --tls --node-set fast_signatures=false`.

| Workload | Committed, tx/s | Cycle p99 | Target for p99 | `a7e4c72`, on a busy machine |
| --- | --- | --- | ---: | --- |
| [3,000,000 tx/s, 4 near validators](../decisions/125-three-million-a-second.md), three runs | 2.67 to 2.77 million | **4,419 to 8,467** | 2,000 | 1.55 million at most |
| 1,000,000 tx/s, 12 on `internet`, one run | 962,000 | **2,349** | 1,500 | p99 10,566, with 10 of one core |
| [200,000 tx/s, 2,000 venues, 250 million accounts](a-national-market.md), 7 on `internet`, one run | 203,000 | **1,570** | 1,000 | Not run |

## Beside other systems

These figures are not the developers' own either, but come from the internal review of `4b490fc`. All 150 validators of each system shared one Xeon of 32 cores and
128 GiB, for 25 s in the same hour, with the same regions' delays, no lost packets, and 40,000 tx/s offered. Each is a single run, so allow ±25%.
Tidewater's rows are of its first design, which is the only one that has been run beside the others.

| System | Faults | Committed tx/s | p50 | p99 | CPU for a transaction on each validator, µs |
| --- | --- | ---: | ---: | ---: | ---: |
| Tidewater at `4b490fc` | | 39,713 | 572 | 812 | 3.0 |
| Bluestreak (*) | | 36,201 | 996 | 1,700 | 5.7 |
| Mysticeti (*), for the 9 s until memory ran short | | 37,254 | 2,269 | 3,418 | 5.6 |
| Tidewater at `4b490fc` | 49 crashed in mid-run | 40,049 | 777 | 917 | 2.3 |
| Bluestreak | 49 crashed throughout | 38,652 | 816 | 1,570 | 6.5 |
| Mysticeti (*) | 49 crashed throughout | 37,746 | 1,002 | 3,648 | 7.8 |

(*) The CPUs were full. With a machine for each validator these would be quicker: at 50 validators, on a table of ten regions, the same machine
gave a p99 of 685 for Bluestreak and 707 for Mysticeti.

Both are the implementations in `iotaledger/starfish` at `69cd889`, untuned, with transactions of 32 bytes. Their time ends when a transaction is ordered,
inside a validator. They do no execution, and have no state roots, clients' signatures, receipts or fsync. Tidewater's time ends at a verified receipt for a whole cycle.

## Parts that are measured by themselves

| | |
| --- | --- |
| [Parallel execution](sixteen-threads.md) | Against the serial reference, on an idle machine and a busy one. [An earlier page](../decisions/011-execution.md) has textbook Block-STM. |
| [Overload and hostile venues](../decisions/075-one-rate-limiter.md#the-result) | The rate limiter, in the simulator and on a few real processes |
| [Checking signatures](../decisions/064-a-mature-library.md) | Validators that share a machine in the lab use quicker code that only a test chain may use. A real chain's check costs each about 0.03 of a core more. |
| [What a validator needs](../../docs/operators/running.md) | Memory, bandwidth and disk |
| [The simulator](../../docs/testing.md) | Any workload or liar in virtual time, with no cluster |

## Repeating a run

On one machine, which needs 32 cores at full size. Add `--validators 31 --rate 8000` to `generate` for a smaller one.

```sh
cargo build --release
target/release/tidewater-lab generate standard w --network internet    # or crash, dark, all-liars, ...
target/release/tidewater-lab run w --out o
```

[The lab's page](../../docs/reference/lab.md) has the flags for several machines. `scripts/performance_figures.py` adds a run's report to
[`figures/runs.jsonl`](figures/runs.jsonl), and prints a table of any series in it. The runs of the first table are its series `a machine each`.
`scripts/compare_speed.py` times the executor and a small network against an earlier commit.

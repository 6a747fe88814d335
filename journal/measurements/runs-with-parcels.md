# Runs with parcels, before bounded history

*These runs are of the second design, from `858d2e9` to `f155741`. Batches travelled in parcels and links were UDP, but liars could still
halt the chain with a hidden history. [Performance](figures-before-protocol-10.md) has today's figures.*

The wait is a cycle's: from when it was due until its venue has verified its last receipt. Unless a
table says otherwise there are 150 validators, 20,000,000 accounts, 40,000 tx/s and the `world`
delays, for 70 s of which 10 are warm-up. Each validator is its own process with its own state, log,
fsync, TLS and signature checks. Every run on this page had no violation and no unanswered line,
except where it says so. Times are in ms, µs is CPU for each transaction, and MB is the largest
validator's memory. Signatures were checked by [quicker code that only a test chain may now use](../decisions/064-a-mature-library.md). The targets are those of the time.

```sh
cargo build --release            # at the commit that the table names
target/release/tidewater-lab generate standard w --seed 41    # or crash, liars, ...
target/release/tidewater-lab run w --out o
```

The runs are kept in [`runs.jsonl`](figures/runs.jsonl), from which `scripts/performance_figures.py` makes most of the
tables. The committed rate differs from the offered one by the cycles that straddle
the ends of the timed part: the largest venue's is 1.3% of a run. The earlier runs on real machines, and those of `858d2e9`, are not in that file.

## On a realistic network, at full size

An independent measurement on 38 virtual machines of 8 cores (AMD EPYC), four or five in each region, and
one of 4 cores in each region for the venues. **Three to five validators share a machine and its uplink**: we
could not get a machine for each. The `world` round trips are the network's own, with 1,500-byte packets,
0.1% of them lost, and up to 4 ms of jitter. Kernels are untuned, with CUBIC, and venues use TLS. Traffic passes
through tunnels that use the machines' own cores. Other tenants took 2 to 5% of the median machine's time, and
13 to 32% of the worst's.

```sh
tidewater-lab generate crash w --seed 302
sed -i 's/^network = .*/network = "none"/' w/scenario.toml   # afterwards: `besieged` picks its liars by the delays
tidewater-lab run w --out o --hosts "$hosts" --venue-hosts 8 --regions 8 --index "$i" --start-at "$start" \
    --tls --linger-s 14 --patience-s 12
```

Each row is one run, and these are all that were made. 40,000 tx/s were offered. The targets for p99 are 850
for `standard` and 1,200 for `crash`; 2,500 for `equivocate`, `split` and the three mixes, with no cycle over 4,500
and 1,500 over the last 15 s; and 1,600 for any other liar, with no cycle over 3,000. **Bold is a miss.**
*Leaders* is how many of the first two leaders, 120 and 133, are faulty. The seeds of `split` and `drag` were
chosen to make that one.

| Workload | Code | Seed | Leaders | Committed | p50 | p99 | Max | p99, last 15 s | Duplicates | µs | MB | Result |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| `standard` | `6b16b92` | 301 |  | 39,464 | 672 | 779 | 858 | 781 | 0.004 | 3.7 | 422 | passed |
| `standard` | `6b16b92` | 303 |  | 40,126 | 659 | 765 | 885 | 765 | 0.001 | 3.6 | 426 | passed |
| `crash` | `6b16b92` | 302 | 1 | 40,050 | 932 | 1,151 | 1,336 | 1,153 | 0.002 | 3.4 | 434 | passed |
| `crash` | `6b16b92` | 304 | 1 | 39,579 | 899 | 1,091 | 1,417 | 1,086 | 0.007 | 3.3 | 424 | passed |
| `equivocate` | `f155741` | 312 | 0 | 39,312 | 897 | 1,103 | 1,138 | 1,123 | 0.000 | 4.8 | 426 | passed |
| `liars` | `f155741` | 313 | 1 | 39,043 | 809 | 1,308 | 1,682 | 1,013 | 0.002 | 4.7 | 435 | passed |
| `all-liars` | `6b16b92` | 305 | 2 | 40,150 | 933 | 1,756 | 2,850 | 1,217 | 0.010 | 5.6 | 435 | passed |
| `besieged` | `f155741` | 314 | 1 | 39,786 | 900 | 2,035 | 2,984 | **2,166** | 0.010 | 4.3 | 434 | could not check |
| `split` | `6b16b92` | 308 | 1 | 39,848 | 989 | **3,759** | 4,359 | 1,279 | 0.004 | 4.3 | 432 | passed |
| `withhold-parcels` | `f155741` | 315 | 0 | 39,640 | 750 | 1,319 | 1,637 | 1,398 | 0.100 | 5.1 | 467 | could not check |
| `drag` | `f155741` | 310 | 1 | 39,866 | 1,067 | **1,664** | 2,062 | 1,622 | 0.002 | 3.9 | 430 | passed |
| `burden` | `f155741` | 316 | 0 | 39,695 | 1,065 | **2,174** | 2,522 | 1,757 | 0.040 | 3.7 | 450 | passed |
| `hoard` | `6b16b92` | 309 | 0 | 39,636 | 998 | **2,568** | 2,816 | 2,285 | 0.008 | 4.2 | 467 | passed |
| `smother` | `f155741` | 311 | 1 | 39,634 | 1,016 | **2,799** | **4,394** | 2,046 | 0.130 | 3.9 | 434 | passed |
| `standard`, power cut | `f155741` | 317 |  | 39,518 | 682 | 5,107 | 5,631 | 799 |  | 4.3 | 426 | passed |

- `split` misses in its first six seconds, which hold a stall of 2.1 s. `hoard` reaches 2.8 s three times, 11 and 16 s apart.
  Neither was run on `f155741`, which has later changes to the repair of vertices and to the bench.
- `smother`, `besieged` and `burden` stay slow for as long as the liars go on. The first two lose their time before a
  batch is ordered, and in both the liars sit on batches.
- Under `withhold-parcels` venues hardly suffer, but the validators that lack the parcels do. Those that we
  sampled fetched up to 4,200 parcels and 221 heights, and ended up to 20 heights behind the others.
- In the two runs that **could not be checked** in full, one of the eight venues' machines had not read the
  whole log when the validators stopped, 14 s after the trace. So 7 receipts of 3,406 in `besieged`, and 39 of
  3,399 and 159 reads in `withhold-parcels`, were verified but not held against the replay.
- In `liars`, no `silent-anchor` liar had the chance to lie.

**Loss of power.** At 30 s all 150 validators were stopped within 90 ms of each other. Their machines then lost
their unsynced writes, and the commands were run again 2 s after the stop. No receipt came for 3.7 s. All 3,483
receipts, from before and after, were in the chain that came back, and every line was answered. The lab cannot count
duplicates across a restart that is not in its scenario.

## On a realistic network, earlier and on fewer machines

Eight machines of 8 cores (AMD EPYC), one in each region, and four of 2 cores for the venues, in the
first four regions. The `world` round trips are the network's own, with 1,500-byte packets, 0.1% of
them lost, and up to 4 ms of jitter. Kernels are untuned, with CUBIC. Each row is one run of 40 s.
Where there is a fault, a third of the validators have it.

```sh
tidewater-lab generate crash w --network none --validators 100 --rate 20000 --seed 72 --seconds 40
tidewater-lab run w --out o --hosts "$twelve_hosts" --venue-hosts 4 --regions 8 --index "$i" --start-at "$start"
```

| Workload | Code | Validators | Seed | Committed of offered | p50 | p99 | Max | p99, last 15 s | Duplicates | µs | MB |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard` | just before it | 100 | 71 | 19,885 of 20,000 | 673 | 823 | 959 | 797 | 0.01 | 4.8 | 364 |
| `standard` | `858d2e9` | 100 | 72 | 20,191 of 20,000 | 642 | 758 | 867 | 763 | 0.01 | 4.5 | 363 |
| `crash` | just before it | 100 | 71 | 19,698 of 20,000 | 869 | 1,117 | 1,189 | 1,021 | 0.01 | 4.4 | 363 |
| `crash` | `858d2e9` | 100 | 72 (*) | 19,888 of 20,000 | 877 | 1,141 | 1,266 | 1,141 | 0.00 | 4.3 | 365 |
| `crash` | `4b490fc` | 100 | 71 (*) | 14,898 of 20,000 | 7,077 | 9,548 | 10,435 |  |  | 5.4 | 468 |
| `liars` | `858d2e9` | 100 | 72 | 19,851 of 20,000 | 846 | 1,906 | 2,226 | 1,250 | 0.03 | 7.0 | 367 |
| `liars` | `4b490fc` | 100 | 72 (*) | 16,474 of 20,000 | 2,058 | 8,420 | 9,842 |  |  | 6.2 | 469 |
| `equivocate` | `858d2e9` | 100 | 72 | 19,888 of 20,000 | 930 | 1,587 | 1,691 | 1,619 | 0.01 | 7.2 | 363 |
| `besieged` | `858d2e9` | 100 | 72 | 19,892 of 20,000 | 852 | 2,342 | 2,749 | 1,378 | 0.04 | 6.9 | 384 |
| `split` | `858d2e9` | 100 | 72 | 19,719 of 20,000 | 916 | 2,497 | 2,910 | 1,577 | 0.05 | 5.0 | 364 |
| `withhold-parcels` | `858d2e9` | 100 | 72 | 19,731 of 20,000 | 806 | 2,978 | 4,413 | 2,448 | 0.15 | 5.8 | 463 |
| `hoard` | `858d2e9` | 100 | 72 | 19,800 of 20,000 | 839 | 3,160 | 3,375 | 1,440 | 0.02 | 5.4 | 363 |
| `all-liars` | `858d2e9` | 100 | 72 | 19,875 of 20,000 | 949 | 3,254 | 3,656 | 1,788 | 0.08 | 6.9 | 365 |
| `standard` | `858d2e9` | 150 | 72 (*) | 40,193 of 40,000 | 846 | 1,382 | 1,827 | 1,382 | 0.16 | 3.5 | 430 |
| `crash` | `858d2e9` | 150 | 72 (*) | 39,905 of 40,000 | 989 | 2,179 | 2,860 | 1,738 | 0.36 | 3.3 | 431 |

(*) The lab warned that the network was not ready when the warm-up began, which may overstate the wait.
A run of `standard` on `4b490fc` gave no report: its final checks outlasted our time limit. So did a
first run of its `crash`.

At 150 validators, 19 shared one machine and its uplink. We believe that this is what those two rows
show. The runs above agree, but their code differs too.

**Loss of power.** In a run of `standard` at 100 validators (seed 73, 60 s), all eight machines were cut
off at once and then lost their unsynced writes. The chain stalled for 6.5 s, restart included. The 1,925
receipts that were checked all held, and every line was answered.

## All 150 on one machine

A virtual machine of 32 cores (AMD EPYC, no AVX-512) that ran nothing else, at full size on `internet`. The
targets for p99 are 900 for `standard`, at 4 µs and 600 MB, 1,300 for `crash`, and 1,100 with uplinks of
200 Mbit/s. Runs with the same seed were made in turn. `3eb5436` is from before
[signatures were checked from tables](../decisions/050-tables-of-multiples.md).

```sh
tidewater-lab generate standard w --network internet --seed 254   # add uplink_mbit = 200 to scenario.toml
tidewater-lab run w --out o
```

| Workload | Code | Seed | Committed | p50 | p99 | Max | Duplicates | µs | MB | Stolen |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard` | `3eb5436` | 271 | 40,018 | 1,454 | 2,836 | 3,437 | 0.068 | 4.11 | 431 | 385 |
| `standard` | `79007e8` | 271 | 39,929 | 823 | 1,467 | 1,805 | 0.000 | 3.41 | 500 | 166 |
| `standard` | just before it | 251 | 40,331 | 767 | 1,341 | 1,492 | 0.001 | 3.41 | 500 | 94 |
| `standard` | just before it | 254 | 40,004 | 729 | 896 | 993 | 0.000 | 3.29 | 500 | 1 |
| `standard` | `6635495` | 282 | 40,295 | 748 | 1,567 | 1,820 | 0.000 | 3.40 | 499 | 9 |
| `standard` | `6635495` | 284 | 39,935 | 739 | 932 | 1,014 | 0.000 | 3.39 | 498 | 5 |
| `standard` | `6635495` | 285 | 40,317 | 730 | 879 | 927 | 0.000 | 3.30 | 500 | 2 |
| `crash` | `3eb5436` | 272 | 39,515 | 996 | 1,312 | 1,689 | 0.001 | 4.08 | 430 | 2 |
| `crash` | `79007e8` | 272 | 39,577 | 917 | 1,145 | 1,707 | 0.002 | 3.02 | 500 | 2 |
| `crash` | just before it | 253 | 40,186 | 928 | 1,116 | 1,204 | 0.000 | 3.35 | 499 | 5 |
| `crash` | `6635495` | 281 | 39,563 | 922 | 1,134 | 1,336 | 0.000 | 3.24 | 499 | 47 |
| `standard`, 200 Mbit/s | `3eb5436` | 273 | 39,623 | 1,088 | 1,543 | 1,715 | 0.091 | 4.60 | 430 | 30 |
| `standard`, 200 Mbit/s | `79007e8` | 273 | 39,621 | 864 | 1,367 | 1,534 | 0.008 | 3.63 | 499 | 174 |
| `standard`, 200 Mbit/s | just before it | 252 | 40,695 | 810 | 1,087 | 1,756 | 0.046 | 3.47 | 500 | 17 |
| `standard`, 200 Mbit/s | just before it | 255 | 40,264 | 783 | 998 | 1,100 | 0.006 | 3.28 | 500 | 1 |
| `standard`, 200 Mbit/s | `6635495` | 283 | 40,037 | 814 | 1,039 | 1,176 | 0.003 | 3.54 | 500 | 3 |

*Stolen* is the core-seconds, of about 2,700, for which the machine waited for its host's other tenants.
A third of the machine is idle on average, but every validator does the same work at the same moment, so
a few per cent less shows at once.

**`standard` met its target in two of those six runs with tables, the two with the least stolen.** Each of the three
worst had a stall of 706 to 740 ms. We have not found its cause, and in seed 282 little was stolen.
Two runs of 9 s, made only to warm a new machine's memory, had duplicate shares of 0.22 and 0.24.
[The journal](one-machine.md) has shorter runs, and where the wait goes.

A new client's first cycle took 828 to 1,092 ms from the eight regions, and 889 to 1,168 with one validator
stopped. The target is 1,500. That chain had no other load.
```sh
cargo run --release --example first_cycle target/release/tidewater 150
```

## On a kind network, against the first design

The same kind of machine. `standard` at full size on `world`, for 40 s, two commits in turn. Parcels were
at first a fifth slower than the first design, with the machine nearly full. With cheaper signatures they
are quicker. The first design would gain from those too, and has not been given them.

| Seed | `4b490fc`: p50 / p99 | µs | Against | p50 / p99 | µs |
| ---: | ---: | ---: | --- | ---: | ---: |
| 81 | 735 / 954 | 4.23 | `858d2e9` | 898 / 1,377 | 4.44 |
| 82 | 730 / 939 | 3.97 | `858d2e9` | 893 / 1,138 | 4.26 |
| 83 | 714 / 911 | 4.04 | `858d2e9` | 871 / 1,070 | 4.36 |
| 261 | 786 / 1,004 | 4.01 | just before `79007e8` | 693 / 931 | 3.26 |
| 262 | 709 / 903 | 4.05 | the same | 703 / 849 | 3.28 |
| 263 | 730 / 936 | 4.11 | the same | 701 / 844 | 3.22 |

Other tenants took 44 core-seconds from the first design's run of seed 261, and at most 6 from the five after it.

## Pests and overload

[Each kind of pest](../decisions/060-shares-of-the-api.md#the-result) at 7 validators leaves the other venues' p99 within 1.14 times
that of `standard`. [All together at 150](../decisions/058-a-pace-for-each-venue.md#what-went-wrong-first), on one machine, they
make it 1.54 times, against a target of 1.25. [Overload](../decisions/025-overload.md#with-parcels) has been run at 7 only.

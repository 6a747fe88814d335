# Which pest costs what

**The problem.** On real machines `pests` took 1.47 times as long as `standard`, where the target is 1.25, and 10 of 160 newcomers with a key timed out.
[We suspected the lab](../decisions/075-one-rate-limiter.md#pests-on-real-machines), and had not shown it.

## What was wrong with the lab

- **The pests left by the venues' own machines.** Each machine's pests may send 4 MiB/s of each of four kinds to each of 19 validators, which is several times what it could
  carry. So venues' uploads and newcomers' handshakes queued behind them, and no attacker of a validator can do that. `--pest-hosts` now gives the pests machines of their own (e04c3d0).
  They are as many and as quick as before, their receipts are still checked against the log, and they go on until every venues' machine has its answers.
- **With `--tls` the strangers were only refused.** They now shake hands, and so reach the pools that they are meant to fill.
- **A newcomer did not say how far it got.** It now does, and those that were admitted and `still_downloading` are counted. Its 3 s are unchanged.

## Each pest alone

Our own figures, at 0618acc in a debug build, one run each on a busy machine. There are 16 validators on `internet`, with `--tls` and 8,000 transactions a second for 16 s. The pest begins
at 2 s, and cycles are timed from 4 s.

```sh
tidewater-lab generate standard w --validators 16 --accounts 200000 --seconds 16 --rate 8000 --network internet --seed 13
# Set warmup_s = 4 in w/scenario.toml, and add one [[pests]] entry.
tidewater-lab run w --out o --tls --patience-s 5 --node-set execution_threads=1
```

| | Cycle p50 | p99 | Cores of the mean validator | Peak MB |
| --- | ---: | ---: | ---: | ---: |
| None | 707 | 806 | 0.075 | 67 |
| `bodies` | 704 | 820 | 0.083 | 85 |
| `forged` | 721 | 833 | 0.089 | 83 |
| `pages` | 709 | 827 | 0.096 | 79 |
| `idle` | 698 | 821 | 0.078 | 71 |
| `slow-log` | 753 | 978 | 0.094 | 69 |
| `noops` | 776 | 931 | 0.094 | 92 |
| `wide` | 770 | **2,262** | 0.098 | 153 |

A second run with no pest gave 772 and 945, so only `wide` is beyond the noise. No newcomer failed, but here they have no delay.

**`wide` costs an onset.** Three more runs gave a p99 of 5,853 (while the machine was at its busiest), 2,497 and 1,483. In the last, cycles took up to 2.1 s for three seconds, and then never over 932 ms.
We think that the cause is the rate limiter's first burst. It lets a quiet venue have its whole window of 8 MiB at once, which is 512 KiB for each of 16 carriers. An honest parcel then waits behind that on
links whose windows start at 128 KiB, and so does a standby's copy. At 150 validators the same burst is one batch of 80 kB for each carrier.

The simulator has no such windows, but does have the carriers' uplinks. `measure NAME --validators 100 --scaled --rate 26000 --seconds 14 --fault-at-s 3`, at 74e2ac3 with `ROUTING=wr`, gave:

| Cycle p99 | `standard` | `pests` |
| --- | ---: | ---: |
| 1 Gbit/s | 738, at 34ef07c | 753 |
| `--uplink-mbit 300`, which is nearer to what the real machines sent | 795 | 894 |

That is 1.12 times. The slowest cycles had a carrier that was busy with a wide batch, and were carried after 120 to 220 ms.

## What is left

- **The onset of `wide` is not mended.** A smaller first burst for a venue that has a backlog at every carrier would do it, and needs measuring against `open-bell`.
- **A newcomer at the far side of the world needs about eight round trips,** which is 2.5 of its 3 s, so one lost packet in slow start can still fail it. BBR on the validators should help. We could not measure
  that on one machine, so the API does not ask for it.

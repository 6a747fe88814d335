# Where a start goes

On 150 machines, a validator that was killed for 2 s [took 7.6 s to vote again](why-the-national-auction-collapsed.md), and 10.6 s at 90%. The aim was 3 and 5.

## Before any change
```sh
scripts/where_a_start_goes.py PROGRAMS 25 100 --seed 7201
```
That is 25 validators on `internet`, a private chain, 20 million accounts and 40,000 tx/s, with one validator dead. Three others had two cores each, and were restarted 16 times in all. It is one run, of a build with assertions, on a busy machine.

| Part | Median, s | Worst, s | On 150 machines, s | Limit, s | What it does |
| --- | ---: | ---: | --- | ---: | --- |
| Settings, and a survey of the folder | 0.08 | 0.18 | | 0.05 | Computes, and reads the last segment twice |
| The state | 0.12 | 0.5 | 1.7 in the first minute, with the row above | 0.1 | Touches 200 MB, and hashes it |
| The log | 0.74 | 1.6 | 2.7 more after 9 million transactions | 0.1 for a million | One thread reads, decodes twice and executes: 0.3 s for a million |
| Links and answers | 0.49 | 0.6 | About 2 | 0.25 | Waits. Nothing begins until the log is replayed. |
| Heights, the graph and clocks | 0 | 0 | 0 | 0 | They end within 0.5 s, under the next row. |
| Stragglers | 2.0 | 2.0 | 2.0 | 0.3 | Waits for the dead validator |
| The first vertex | 0.01 | 0.01 | | 0.01 | One sync |
| **Until it votes** | **3.5** | **4.9** | **6.9** | **About 1** | |

- **The last 0.7 s of the 7.6 were not a wait.** They ran until the log's line `phase=Running`, and the phase is looked at once a second. The first vertex leaves within 10 ms of `cleared to sign`.
- **Links take longer on real machines,** since the emulation does not delay TCP. By arithmetic a link takes four round trips, and a peer with a lower number dials again only after up to 0.7 s. With the challenge that is 1.5 s where the hundredth peer is 230 ms away.
- The limit for answers is one round trip, if the links are made meanwhile. That for stragglers is the two or three rounds that show a quorum going on.

## 250 million accounts
```sh
tidewater-lab generate standard w --validators 4 --accounts 250000000 --rate 200000 --seconds 40 --private --seed 7203
cargo build --release --example long_log
long_log write w data 87 && long_log open w data 1
```
This is the worst point between two checkpoints of grouped accounts: 1.27 GB of checkpoint, and 87 million transactions in 1.9 GB of log. One run as above, with nothing in the page cache. All of it ran on one thread.

| Part | s |
| --- | ---: |
| The checkpoint: fresh memory 4, decoding 2, hashing 1.5, reading 2 | 9.4 |
| Reading the log, and decoding each batch to check it | 9 |
| Decoding each batch again | 3 |
| Executing, half of it waiting for balances to come from memory | 19 |
| **In all** | **40.8** |

# Generating workloads

**State:** in force
**Area:** tools
**Decision:** The generator keeps each workload's stated shares of failures and of busy accounts at any length of run.
**Cost:** The page gives none.

## The problem
`standard` is given as shares and distributions, and must keep them for 29 million transactions or
at 200,000 a second. Three of them pull against the ledger's rules or against each other.

**About 1% fail.** Giving every account a modest balance makes the share of failures depend on the
length of the run: busy accounts wander to zero, and quiet ones never do. Overdrafts of absurd size
would be steady, but would fail whatever the state, and so test nothing in an executor. Instead
customers are too rich to run dry, and 1 transaction in 100 is paid from a *thin* account, which
opens with 3 and is never credited. The smallest of those payments succeed until it is empty.

**Zipf(0.9) over all the accounts** cannot be literal, since a venue may debit only what it keeps.
One global distribution would need a mandate for every venue on every account. So each venue's
accounts of each kind are Zipf(0.9), and payees' venues are drawn by volume. The head is flatter
than one distribution's would be. That is less contention outside the market maker, and more
distinct accounts to hash, which is nine tenths of the work in the design's measurements.

**Half of a short maker's debits fail.** With like amounts in and out, its balance is a random walk
that leaves zero behind, and failures die away. So its credits are drawn from the lowest 2.8 of the
six orders of magnitude, which holds its balance near the median debit.

The offered rate has a trap too. The largest venue is 21% of the volume, so one cycle more or less
in a minute is 1% of it, and the target allows 3% in all. Sizes are scaled to the cycles that really
fall in the timed part.

## Figures
My own, seed 1, 20,000,000 accounts, by the serial reference. Ranges are over the four quarters of
the trace. `crates/lab/tests/generate.rs` checks the same shares at a smaller size.

| `generate` | Transactions | Fail | Draw on a funder | Maker's debits that fail | Distinct accounts in 5,000 |
| --- | --- | --- | --- | --- | --- |
| `outage` | 28,825,371 | 0.92 to 0.95% | 3.4% | 0 | 10,499 |
| `standard --rate 200000` | 14,142,354 | 0.93 to 0.94% | 3.6 to 3.7% | 0 | 9,973 |
| `short-maker` | 2,828,471 | 8.6 to 8.7% | 3.3 to 3.4% | 51.3 to 51.7% | 10,474 |

On a busy machine, `outage` (1.6 GB) took 4.6 s to write and 1.8 s to read. It is held in the wire
encoding, in 600 MB, and a line is expanded 100 ms before it is due.

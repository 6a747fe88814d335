# The baseline

Commit **c597a70** is the first that does the whole job. Later versions are
measured against it, with its own `generate` and `run`; see [the runs of the first design](runs-of-the-first-design.md#against-the-baseline).

All figures are our own, on one Xeon of 32 cores with AVX-512 and 128 GiB, at 20,000,000 accounts and
40,000 tx/s with the `world` delays.
```sh
tidewater-lab generate standard w --validators N --seconds S --seed SEED
tidewater-lab run w --out o --export
```

| Validators | Run | Committed tx/s | Cycle p50 / p99 ms | µs a transaction | MB |
| --- | --- | --- | --- | --- | --- |
| 10 | 70 s, seed 11, beside a build | 40,209 | 509 / 692 | 1.59 | 311 |
| 150 | 40 s, seed 1 (*) | 40,401 | 628 / 803 | 3.21 | 331 |
| 150, `crash` | 40 s, seed 1 (*) | 40,332 | 942 / 1,653 | 3.35 | 434 |
| 150, `liars` | 40 s, seed 1 (*) | the machine ran out of memory | | | over 800 |

(*) Measured at 33b8462, shortly before, when the tests and documents were not yet complete.

The 10-validator run had no violation and no unanswered line. Its exported log of 2,791,233
transactions was replayed by a separate script, which agreed on every outcome and all 20 million
balances.

At 150 validators it sustains the full 40,000 tx/s. We did not look for its limit above that.

Of its 282 tests, two of the API's failed once when their validators could not start, while other
copies of the same tests were using the machine's ports. They passed alone.

## What surprised us
We expected to report a low rate here and spend the rest of the work on CPU. Parents as bitmaps,
batched signature checks and one write a peer a round were enough from the first run. The work went
into faults instead: see `the-first-second-of-a-fault.md`.

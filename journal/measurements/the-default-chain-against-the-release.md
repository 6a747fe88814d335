# The default chain against the first release

150 validators ran on one quiet machine of 32 cores, with 20 million accounts and 40,000 tx/s. The two commits took turns, on new seeds.

```sh
tidewater-lab generate standard w --network internet --seconds 40 --seed S
tidewater-lab run w --out o
```

| Seeds | Commit | Cycle p99, ms | CPU for a transaction, µs |
| --- | --- | --- | --- |
| 9501 to 9503 | `a7e4c72` | 1,455, 1,054, 1,155 | 3.58 to 3.61 |
| | `3f1f50e0`, with protocol 10 | 1,032, 1,091, 1,226 | 3.58 to 3.79 |
| 9701 to 9703 | `a7e4c72` | 1,277, 1,072, 996 | 3.40 to 3.65 |
| | `cf35f1df`, with [two syncs in a round](../decisions/112-fuses.md) | 971, 952, 903 | 3.49 to 3.79 |

The run of 1,226 waited 61 s in all for its host's CPUs. On each of the last three seeds, the later commit used 3 to 8% more CPU. We have not found why.

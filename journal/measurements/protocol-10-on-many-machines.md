# Protocol 10 with a machine for each validator

## The question
With all 150 validators on one machine, each has a fifth of a core and they share one disk. The simulator gives the next core 0.79 s, and that machine 1.0 s.
Is the difference the machine's, and what do both cores take with 49 faulty when each validator has its own CPUs? One machine also cannot hold 150 states of 250 million accounts.
The smallest cluster that answers this has 150 machines for validators, and one for the venues of each of the eight regions.

## The runs
These are all the runs, of `00e8ccd7`, by [the manual's method](../../docs/performance.md). A name that ends in `-p` had the previews `core`, `parcels` and `pipeline`.
Later commits changed private chains, clients' messages and files, and a full queue.

| Workload | Seed | Result | Committed, tx/s | p50 | p99 | Longest | Unanswered | CPU, µs/tx | Peak MB | Sent, kB/s |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard` | 9201 | passed | 39,810 | 677 | 781 | 865 | 0 | 4.982 | 438 | 1,644 |
| `standard-p` | 9201 | passed | 39,906 | 826 | 958 | 1,025 | 0 | 7.915 | 468 | 4,691 |
| `crash` | 9201 | passed | 39,498 | 964 | 1,166 | 1,315 | 0 | 4.33 | 438 | 1,896 |
| `spoil` | 9201 | passed | 37,959 | 2,178 | 3,833 | 4,317 | 0 | 5.91 | 444 | 5,295 |
| `all-liars-p` | 9201 | passed | 39,482 | 1,005 | 2,161 | 2,481 | 0 | 8.797 | 470 | 7,071 |

## The answer
For the default core, the difference is the machine's: with its own CPUs it takes 0.78 s, as [it did before the release's third sync](figures-before-protocol-10.md).

**A wrong guess.** We expected the three previews to beat that, since a sketch had given 0.69 s. With all well they are slower, and send nearly three times as much.
We made no profile there, and did not run `core` or `parcels` alone, so we do not know which part costs it. No run chose a lying leader, which the lab can do only on one machine.

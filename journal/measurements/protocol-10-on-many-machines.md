# Protocol 10 with a machine for each validator

## The question
With all 150 validators on one machine, each has a fifth of a core and they share one disk. The simulator gives the next core 0.79 s, and that machine 1.0 s.
Is the difference the machine's, and what do both cores take with 49 faulty when each validator has its own CPUs? One machine also cannot hold 150 states of 250 million accounts.
The smallest cluster that answers this has 150 machines for validators, and one for the venues of each of the eight regions.

## The runs
These are all the runs, of `00e8ccd7`, by [the manual's method](../../docs/performance.md). A name that ends in `-p` had the previews `core`, `parcels` and `pipeline`.
Later commits changed private chains, clients and a full queue.

| Workload | Seed | Result | Committed, tx/s | p50 | p99 | Longest | Unanswered | CPU, µs/tx | Peak MB | Sent, kB/s |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard` | 9201 | passed | 39,810 | 677 | 781 | 865 | 0 | 4.982 | 438 | 1,644 |
| `standard-p` | 9201 | passed | 39,906 | 826 | 958 | 1,025 | 0 | 7.915 | 468 | 4,691 |
| `crash` | 9201 | passed | 39,498 | 964 | 1,166 | 1,315 | 0 | 4.33 | 438 | 1,896 |
| `spoil` | 9201 | passed | 37,959 | 2,178 | 3,833 | 4,317 | 0 | 5.91 | 444 | 5,295 |
| `all-liars-p` | 9201 | passed | 39,482 | 1,005 | 2,161 | 2,481 | 0 | 8.797 | 470 | 7,071 |
| `crash-p` | 9201 | passed | 39,616 | 999 | 2,200 | 2,339 | 0 | 6.158 | 468 | 3,531 |
| `all-liars` | 9201 | passed | 39,424 | 1,027 | 1,784 | 2,090 | 0 | 7.216 | 455 | 6,206 |
| `standard` | 9202 | passed | 39,587 | 669 | 772 | 792 | 0 | 5.109 | 437 | 1,677 |
| `dark-regions` | 9201 | passed | 39,406 | 1,067 | 1,594 | 1,695 | 0 | 3.511 | 440 | 1,433 |
| `dark-regions-p` | 9201 | passed | 39,357 | 1,194 | 2,529 | 2,786 | 0 | 4.915 | 466 | 2,886 |
| `standard` | 9203 | passed | 40,390 | 676 | 771 | 784 | 0 | 4.963 | 436 | 1,670 |
| `epochs` | 9201 | passed | 39,742 | 783 | 1,771 | 2,287 | 0 | 3.914 | 472 | 2,186 |
| `national` | 9201 | passed | 202,508 | 739 | 1,033 | 1,310 | 0 | 1.908 | 2,954 | 6,285 |

## The answer
For the default core, the difference is the machine's: with its own CPUs it takes 0.78 s, as [it did before the release's third sync](figures-before-protocol-10.md).

**A wrong guess.** We expected the three previews to beat that, since a sketch had given 0.69 s. With all well they are slower, and send nearly three times as much.
We made no profile there, and did not run `core` or `parcels` alone, so we do not know which part costs it. No run chose a lying leader, which the lab can do only on one machine.

The previews were slower in every row with faults too. Under `crash` and `dark-regions` their leader changed once. The two `all-liars` are different sets of liars.
`national` is `standard` with `--accounts 250000000 --venues 900 --rate 200000 --seconds 30`, since a limit of 20,000 descriptors ruled out 2,000 venues.
`epochs` ran for 70 s with the preview `core`, and its 49 newcomers shared machines. The cuts of `dark-regions` were the lab's imitation.

# A national market

The aim was 250 million accounts, 2,000 venues that are mostly idle, an auction of 2 million transactions, and 300 validators.

## 2,000 venues
```sh
tidewater-lab generate standard w --validators 4 --venues 2000 --rate 20000 --accounts 1000000 --network internet --preview core
tidewater-lab run w --out o --tls
```
One run each, on a machine that was overloaded. Each row adds to those above it.

| | Committed, tx/s | Lines unanswered, of 3,806 |
| --- | ---: | ---: |
| As it was | 47 | 3,762 |
| Four more connections for each venue, where all had 1,024 | 1,437 | 3,748 |
| Places for their handshakes, and fewer health checks | 8,074 | 0 |

We had expected the first mend to be enough. But venues are strangers until their handshakes end, and 2,000 that dialled from one address evicted each other from 256 places.
And each client made ten health checks a second, which by arithmetic is all the time that one of four validators gives its members. The last two mends were not run apart.
With them, 2 requests found a validator unreachable, where 72,609 had. That run had a p99 of 79 s. In a repeat, the machine gave the API's thread a tenth of a core, so checks timed out, and it spent that on new handshakes.
It also broke the lab's bound on memory, 206 MB for 187, which now counts the venues' connections.

On a quiet machine, seven validators of two cores then ran **2,000 venues, 250 million accounts in ranges and 200,000 tx/s** for 55 s, on `internet` with `--preview core,parcels`, TLS and a real chain's signature checks.
That one run passed, and committed 203,000 a second in 2.9 GB. Its cycles had a p50 of 736 ms and a **p99 of 1,570, where the target is 1,000.** Small venues' p99 was 803.

The lab holds a socket for each venue and validator, and our limit was 20,000. So 2,000 venues with 150 validators were not run.

## 250 million distinct balances
Four validators of a real chain, from a file of accounts, in a build with assertions. The machine had 80 runnable threads for 32 cores, so CPU time is the better guide. One run each.

| Until it is healthy | Time, s | CPU, s | Target |
| --- | ---: | ---: | --- |
| A first start, which reads the file | 271 | 99 | |
| A restart, with a checkpoint of 1.27 GB | 11.2 | 8.9 | 10 s, missed on this machine |
| The same with 7.6 million transactions to replay | 15.8 | 19.5, on 8 threads | Missed |
| A wiped validator, with no load | **12.7** | 8.7 | 2 minutes |

Each held 2.7 GB. A wiped validator used to make a first start before all else. It now reads the file only if it must execute height 1.
A restart is one thread's work: 2.9 s decoding the pieces, 1 s hashing, and 2 to 5 s in the kernel for fresh memory. Pieces are independent, so threads would divide that. It was not built.

## `auction`, and a million a second
Twelve validators of two cores on `internet`, on a quiet machine, with `--preview core,parcels`, TLS and a real chain's signature checks. One run each.

| | Result | Target |
| --- | --- | --- |
| `auction`, for 24 s | All final in 3.8 s, and small venues' cycles in 1.25 s | 10 s and 1.5 s, but at 150 validators, which was not run |
| `standard` at 1,000,000 tx/s, for 15 s | 962,000 committed, with a p99 of 2.35 s | 1.5 s, missed |

## 300 validators
A set of validators is a bitmap in memory, so the limit rose by one word, to 320, and no encoding changed.
`tidewater-lab measure standard --validators 300 --preview core --seconds 6 --seeds 8001..8002` gave a p99 of **794 ms**, where [150 gave 790](the-next-core-at-its-gate.md#the-simulator).
A validator sent 24 Mbit/s and 5,774 messages a second, and the busiest used 0.21 of a core. No liars and no real processes were run at that size.

# What stands in the way of five targets

All five are **missed**. These were measured on 10 January 2027, on a virtual EPYC of 32 cores under a load of 90 to 450 from other work. Shares and counts mean something, and times little.

| Target | Reached | Why |
| --- | --- | --- |
| 2.5 µs of CPU for a transaction at 150 | About 4, not measured again | The cost is in each message, and has no large part |
| No slide when cores are a little too few | [One more loop is cut](../decisions/520-fewer-packets.md), with no gain shown at 150 | The slow path and the API still grow as rounds slow down |
| An idle validator writes 0.5 GB a day | 7 among four | Only slower rounds help, and they break a promise of the books |
| 1.5 million a second on two cores, and 3 on six | [1.4, and at most 1.8](what-one-machine-serves.md#rates) | One parcel of 1 MiB for each carrier in a round of 50 ms. [Quicker rounds](../set-aside/quicker-rounds-for-a-backlog.md) lift that, and stay set aside. |
| `index` enters 300,000 a second | [195,000](../decisions/470-a-quicker-indexer.md) | The index of references |

## The committee's fixed cost
`perf record -F 2999` for 7 s, on 24 of 64 validators of a release build, in `standard` at 17,000 a second. The chain had slid to 19 s, so this is the profile of a collapse.
No healthy one could be had, but [one at 100 validators](../set-aside/heads/422-the-committees-fixed-cost.md) is much like it.

| | Share of a validator's CPU |
| --- | ---: |
| Ordering: the kernel, which is mostly sending, receiving and waking | 18% |
| Ordering: signatures | 8% |
| Ordering: the links and their cipher | 7% |
| Ordering: hashing and checking batches | 6% |
| Ordering: allocation and copies | 4% |
| Ordering: all else, in which no function has 0.5% | 12% |
| The API's two threads | 33% |
| Execution | 7% |
| The log and its syncs | 5% |

The target needs a cut of 37%, which is all of the first four rows. What we looked at, and did not build:

| Idea | At most |
| --- | ---: |
| `recvmmsg`, in place of the read that finds a socket empty | 1% |
| Inlining the operations on sets of validators across crates | 0.5% |
| Working out the clocks' interval once in a step, and not for each answer | 0.5% |
| One sync for a vertex, which [the fuses](../decisions/112-fuses.md) forbid | 2% |

What does cut it is waiting: [gathering messages for 11 ms](../decisions/007-each-message-or-in-bulk.md) saved 14%, and a longer `min_round_ms` saves in proportion. A venue pays for both at every hop.
In a collapse, the place to look next is the API. A third of its time is the kernel's, and the rest is spread over HTTP/2, the runtime and the quotas.

## Idle writes
A round is one sync, and a sync writes at least 4 KiB. So 0.5 GB a day allows 1.4 rounds a second, and fewer at 150, where a round logs every peer's vertex.
[Resting](../set-aside/heads/421-an-idle-chain-rests-again.md) reached 365 MB among four, and was not ported:

- A height that is stamped after a given moment needs about four rounds, which is then 2.9 s or more. The indexer takes up to 0.5 s to commit it.
- `books` promises to answer for `now` within 3 s, and reads only its database, so it cannot wake the chain. The patch waits 7 s.
- Four quick rounds every 3 s have the same worst case.
- A chain could stay awake while anyone follows its log. That keeps the promise, but a chain in use always has an indexer.

These are by arithmetic. An operator who accepts slower rounds can raise `min_round_ms`.

## The indexer
A profile of `scripts/time_index.sh`, built with `--profile checked`:

| | Share of its CPU |
| --- | ---: |
| SQLite, with the C library and binding values | 69% |
| The kernel | 14% |
| Making rows | 11% |
| Sorting entries and fetching heights, on other threads | 6% |

**A wrong guess** was that making rows takes nearly a third. On a thread of their own they would give about 220,000 a second, and save no CPU, so that was not built.

A small program in C, which was not kept, then entered a million such transactions with SQLite alone. These are µs of CPU for each, in one run unless several are given.

| | Its row and reference | Its three entries | The commit |
| --- | ---: | ---: | ---: |
| As the books do | 3.9, 3.0, 2.7, 2.6 | 1.0 to 1.4 | 0.6 |
| Pages of 4 KiB, or of 8 | 3.8; 3.8 | 1.4 | 1.1; 0.8 |
| Rows in the order of their references, within lots of 1,024, 8,192 or 65,536 | 3.3; 2.4; 3.7 | | |
| References that happen to rise | 1.3 | | |
| No index of references | 0.8 | | |

So about two fifths of SQLite's time goes to putting random references in their index, and a venue whose references rise is spared most of that.
A table of references of its own, written in order as the entries are, would make that so for all. With rows on another thread it might just reach the target.
It needs a new version of the books, and users' own queries by `transactions.reference` would lose their index, so it was not built.

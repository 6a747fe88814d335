# Adding up the memory

## The problem
The target is 800 MB at 150 validators, whatever 49 liars do. Every stock had a limit, and nobody had added them up. **The sum was about 3.2 GB. It is now about 1.4, so the target is missed.**
[The table](../../docs/design/protocol.md) has today's rows. All of this is arithmetic from the limits, and no liar of ours comes near it, since they all use the real transport.
The new limits on links are `c2d1349`. They have direct tests, and the simulator does not model them.

| What changed | Before, MB | Now | How |
| --- | ---: | ---: | --- |
| Answers that a peer does not acknowledge | 822 | 132 | A peer has a share of 48 MiB, and at least one largest answer. What does not fit is dropped. |
| Messages that a peer leaves unfinished | 437 | 152 | A link's four lanes share the room for one large message. Each has a little of its own, so a vertex or an ordinary parcel never waits for an answer. |
| Messages that it finishes all at once, while it begins the next | 450 | 8 | Links are read in turn, and no more are read once 4 MiB have come in whole. |
| Catching up | 455 | 34 | [One window](fewer-rules-for-catching-up.md) in place of four limits. |

With 15 validators or fewer, a link's lanes have as much room as before.

## Why not one pool
The obvious way to fit is one pool for all peers, and to end the link of whoever holds the most when it is full. We worked it through, and did not build it.

An honest peer must be able to hold one largest message, and a validator that is catching up has 16 such peers. So 49 liars that each hold a little less than that fill any pool under 65 messages, and it is then the **honest** links
that are ended, just when they are needed. Ending the oldest holder fails too, since the liars can begin a moment after the honest peer has. A pool that is safe is no smaller than a fixed share for each peer, and it gives the liars a way to cut links.

## What it would take
The sum is 49 times the largest thing that an honest peer may send, times the number of places where that can wait. Five rows are of that kind, and they are 592 MB. Only smaller things would shrink them.

| If no message were over 256 KiB | MB |
| --- | ---: |
| Unfinished, unacknowledged, relayed, and parcels that wait | about 110, where they are 438 |
| Parcels that are not ordered, at one window and not two | about 60, where they are 154 |
| Parked vertices, at half the share | about 30, where they are 65 |

That is about 460 MB less, which comes within about 130 MB of the target. But the bound on a round counts on 612 kB coming in one answer, and nearly every height would need several slices, each after a round trip. So answers would first have to become streams
of small messages, which the link pulls as it has room. That is a change to the protocol between validators, and we would not make it without a run of 150.

## Huge pages
[`pests` at four validators](../decisions/075-one-rate-limiter.md#memory-and-execution-threads) could pass the lab's bound with seven threads of execution. mimalloc asks for huge pages, which make all of each thread's blocks resident.

| Option | |
| --- | --- |
| `MIMALLOC_ALLOW_THP=0`, or the crate's `no_thp` | It turns them off for the whole process, so the balances lose them too. |
| **Advise against them once the heap is warm** | The balances keep them, and so do the 150 MiB that a validator among 150 touches at its start. |

The second is `415e0a9`. These are our own figures, for the largest of four validators with seven threads, in alternating runs of a build with assertions on, on a busy machine. The lab's bound is 187.5 MB.

```sh
tidewater-lab generate pests w --validators 4 --accounts 1000000 --seconds 24 --seed 13   # or standard, for 14 s
tidewater-lab run w --out o --patience-s 5 --tls --node-set execution_threads=7
```
| | `34ef07c` | `58e2466` |
| --- | --- | --- |
| `pests`, MB | **195**, 186 | 157, 152 |
| `pests`, µs a transaction | 6.8, 6.4 | 7.6, 7.5 |
| `standard`, MB | 120, 121, 124 | 83, 84, 82 |
| `standard`, µs a transaction | 4.4, 4.2, 4.4 | 4.5, 4.5, 4.4 |

So it may cost 3% of the processor time, and 14% under `pests`, though other changes lie between those commits too. A committee of four is the worst case, since almost none of its heap is touched at the start. We have not measured it at 150.

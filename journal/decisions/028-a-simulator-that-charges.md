# A simulator that charges for bytes, packets and signatures

**State:** in force
**Area:** tools
**Decision:** The simulator charges a fixed price for counted work, and counts memory at the allocator.
**Cost:** The prices must follow the code by hand. A run of 12 s at 150 validators takes gigabytes.

## The problem
The simulator had passed 20,000 seeds on a protocol that the [internal review](../README.md#reviews) of 4b490fc then halted in
several ways. Bytes and signatures were free in it, no packet was lost on a link that stayed up, and it
asked for progress only once, within 60 s of the last fault. A chain that takes ten seconds over every
batch passed. We also needed to compare designs at 150 validators without taking the whole machine.

## The choices
**Time is counted work at a fixed price.** Timing the real code would follow the code for nothing, and
no seed would replay. So signatures are counted where `Claim` checks them, transactions where the
executor runs them, and messages and bytes where they arrive. The prices are not new measurements:

| Work | Price | From |
| --- | --- | --- |
| A signature alone, and among others | 24 and 10 µs | The measurements taken before the project: 24, and 7 to 10 |
| A message, sent and received | 8 and 12 µs | [Our profile](007-each-message-or-in-bulk.md): about 24 µs for both ends |
| A transaction, with its share of the root | 0.55 µs | The review's latency model |
| A byte, sent and received; a step | 1 and 4 ns; 10 µs | Guesses |

With them an ordering thread at 150 takes 0.09 cores. We had measured 0.10 on real processes.

**Memory is counted at the allocator.** A figure in `Status` was the easy way, but the review's 744 MiB
for a height of 15 was memory that nobody had thought to count. A tag on each allocation would be exact,
and would slow the lab's real liars and venues, which share the program. So each thread keeps one running
sum, and it is read around a validator's turns. The price is a rule: nothing may be allocated by one
owner and freed by another. Messages are copied at each host's edge, the judge keeps its own copy of the
log, and the simulated disk is set aside. A test runs for a minute to see that the count levels off.

**The uplink is arithmetic, not a queue of packets.** An event for each packet would cost too much
under load. A message is given its time of leaving when it is queued, behind its own lane and
those above it. A parcel that is already queued is not delayed by a later vertex, which flatters it a
little; the rate is right.

**The bound on a wait is the target, scaled by the longest delay**: 3 s on `internet`, or 4.5 s against
the worst liars. It runs only in a calm, and a run now goes on for two such waits after it has recovered.
Our first version rounded it to 19 delays, which is 11 ms over the target. A test of the bound caught that.

**A refusal is judged from outside**: three requests from one honest validator to another, over longer
than that wait, with no answer of any kind. Reading a validator's own opinion of its peers would have
tied the demand to one design.

## Against real networks
Cycle p50 / p99 in ms, at 40,000 tx/s. The simulator's are our own, one run each, at dd17297:
`tidewater-lab measure standard crash --validators 150`. The real ones are the review's, on TCP.

| | Simulator | Real machines, 0.1% loss | The review's model |
| --- | --- | --- | --- |
| `standard`, 150 | 585 / 770 | 642 / 908 | p99 990 |
| `crash`, 150 | 1,477 / 4,301 | 2,174 / 3,229 | p99 3,568 |
| `standard`, 31 | 594 / 768 | | |
| `crash`, 31 | 1,034 / 3,643 | | |

It shows the collapse under crashes, which the old simulator could not. But it models the links that
replaced TCP, and the protocol at that commit was written for TCP, so the two differ both ways. There is
no slow start here. And that protocol took a vertex that came out of order for a withheld one. We think
that this is why `crash` has rounds of 1.5 s in some seeds: at 10 validators seed 1 has a p99 of 3,376,
and 948 without loss and jitter.

## What the new demands catch
`sim --seeds 0..222 --rigour full` at dd17297 fails 7 seeds: 3 by `bounded_wait`, 3 by `no_refusal` and 1
by `bounded_memory`. None of those had broken an older demand when it was stopped. That is few, because a
plot needs numbers, and most seeds have few traitors or mixed ones. [The search](029-searching-for-attacks.md)
is the better tool for that.

The seeds that the tests run have the same incidents and traitors as before, though a few put the
incidents off by 8 s, and the scripts are unchanged. Their timing is not, since everything now takes time.
All passed on the first run.

## What it costs
| Profile `sim`, a machine with twice as many runnable threads as cores | CPU | Memory |
| --- | --- | --- |
| `standard`, 31 validators, 20 s | 17 s | 1.8 GB |
| `crash`, 150 validators, 12 s | 77 s | 7 GB |
| `standard`, 150 validators, 12 s | 136 s | 8 GB |

We had hoped for a minute at 150. We expected the queue of events to be the cost, and it is about a tenth.
The profile is flat: it is the real code of 150 validators, half of it parsing and executing the same
transactions 150 times. Sharing that work would hide what we want to see, so `--rate` is the way to save it.

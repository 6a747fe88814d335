# The simulator, and what it found

**State:** in force
**Area:** tools
**Decision:** A deterministic simulator runs the real code, and makes seeds cheap by remembering signatures' verdicts behind a feature.
**Cost:** A seed at 150 validators takes about a minute of CPU.

## Making a seed cheap
The target is 20,000 seeds, on a machine that others are using. Ten validators check about 20,000
signatures in ten simulated seconds, and every one of them checks the same ones.

| Option | |
| --- | --- |
| Fake signatures in the simulator | The forging liars would then test nothing. |
| Remember verdicts, switched on at run time | The switch would be in the product. |
| A feature that the lab always enables | Cargo unifies features, so `cargo build --release` would put it in `tidewater`. |
| **A feature that is off unless asked for, and that `tidewater` refuses to compile with** | The default build is slower, and gives the same results. |

Seeds 0 to 51 take 24.9 s of CPU with every signature checked and 8.6 s with verdicts remembered, and
print the same bytes (`sim --seeds 0..52 --threads 2`, profile `sim`, a busy machine). Signing is
never skipped, and a signature that was not made in the same thread is checked for real.

A run ends as soon as it has recovered, which is usually a second or two after its last fault. Each
seed draws from only a few kinds of fault, so that it can pile one kind up.

## Bugs that it found
It first ran a few minutes after the validator first compiled. It has found no fork, no wrong commit
and no read that went back. Each bug below has a script in `regressions.rs`. Seeds are named as they
ran then: a seed's run changes with the code.

**1. A validator behind pruned peers never asked for a checkpoint** (15 of the first 1,500 seeds).
It has one request to a peer at a time, and it asked for heights first. There were always enough
ranges to keep every peer busy saying "not held". The checkpoint is now asked for first.

**2. It asked the same peer for the next height for ever** (seed 6165, one in 7,000). Peers are taken
in turn, and a full turn of requests brought the first range round to the same peer each time. It
needed three peers to say "not held" before it would believe in pruning, and heard only one. In a
moving chain other requests shift the turn, so this took a chain that was stalled for want of that
very validator. A liar in that seat could have done the same on purpose. Now, once a peer lacks the
next height, it alone is asked for, and of others first. My first script for this passed on the old
code: the lockstep needs all the answers to come back within one step.

**3. A power cut could lose receipts on every validator** (seed 1797). The log is synced when a vertex
is proposed. In a stall nobody proposes, but the last heights are still certified, and one of them may
be a checkpoint, which is synced by itself. After a power cut everyone started from the checkpoint,
and nobody held the heights just under it, or would derive them again. The state was right, and the
receipts in venues' hands were true, but a venue that had not yet fetched its receipt never could.
The checkpoint now waits for a sync of the log.

This one was my own blind spot: I had reasoned that a checkpoint carries its own height, and so needs
nothing from the log. It got through 7,000 seeds because "not held" is a lawful answer. It showed only
when archives stopped catching up by checkpoint, and one of them needed the missing height. The judge
now demands that a sound archive has no gap, and on the old code that fails 10 of 300 seeds.

**4. Heights that were ordered and could never be certified** (seed 737 at 13 validators, after the
repair of the graph was reworked). A validator with a damaged log started at height 19 and ordered up
to 74 from its own vertices, with no signatures for any of them. Its peers had pruned those heights,
and it refused their checkpoint at 72 as not being ahead. It now takes that checkpoint's certificate,
which certifies all below it by the hash chain. The script needs no damage: slow execution will do.

## Where the simulator was wrong
Three times a seed failed and the fault was in the demand. No seed, load or fault was taken away.

- **Batches that could not expire** (7 of the first 1,500 seeds). After most clocks have been an hour
  fast, the chain's time stands still for an hour, as it must. A batch that waits for a nonce that
  will never be used then has no final answer. The demand stands, and the venue now does what the
  ledger provides: it cancels the batch with a `noop`, which must itself commit in time.
- **A validator that was shunned for 60 s had 60 s to come back** (seed 1062). Its disk had been rolled
  back, its lost vertex had reached none of those who answered it, and it signed a twin. The design
  counts it among the `f`. One that the judge has seen sign twins now has those 60 s on top, and must
  still come back. That one did after 60.8 s. Everyone else keeps the 60 s. My first replacement
  allowed the longest sentence, an hour, and a reviewer rightly found that too lax.
- **Its own injected failure was taken for a bug** (seed 3138), when two incidents ended in the same
  instant. A disk error was excused at any time before the calm. It is now excused only while an
  incident is breaking that very disk.

## Planted bugs
`SEEDS=0..300 scripts/mutants.sh`, sizes 4 to 16. The patches are in `crates/lab/mutants`. They
ran one at a time over half an hour in which the code was still changing, so the counts will differ.

| Bug | Seeds that fail | By which check |
| --- | --- | --- |
| A quorum one below the safe size | 39 of 300 | `right_commits` 28, `one_log` 8, `no_halt` 3 |
| Sending before the sync | 115 of 300 | `no_twins` |
| No indirect rule | 15 of 26 (stalled seeds are slow) | `progress` |
| No nonce check, in the reference too | 300 of 300 | `right_commits` |
| No read validation | 281 of 300 | `serial_state` |
| A read served before catching up | 111 of 300 | `monotonic_reads` |
| A receipt accepted on `f` signatures | 300 of 300 | `final_receipts` |
| The store never syncs | 126 of 300 | `no_twins` |
| The indirect rule always skips | 6 of 500 | `no_halt` 4, `one_log` 2 |
| After forgetting, a floor one round too low | 7 of 300 | `no_twins` |
| After forgetting, `f + 1` answers | 6 of 300 | `no_twins` |

The first seven were asked for. The last four are subtler, and **the last was missed at first**, in 500
seeds. A validator that is cleared too early nearly always meets its own vertices while catching up,
and forgets again in time. It takes a last vertex that was lost on its way, a wipe, and answers only
from peers that are behind, all together. That is now a kind of incident of its own, and the judge
demands that an honest validator's rounds rise, not only that it signs no twin. The lesson is that
random faults seldom line up three deep, and other such corners may remain.

The forged receipt is tried once at the end of every run, so its 300 is one check and not 300.

## Sweeps
At 54c9c48, in slices, each on 8 threads of a busy machine at the lowest priority:

```sh
cargo build --profile sim -p tidewater-lab --features remember-verdicts
target/sim/tidewater-lab sim --validators 4..=16 --seeds 0..20000
target/sim/tidewater-lab sim --validators 150 --seeds 0..20
```

| | 4 to 16 validators | 150 |
| --- | --- | --- |
| Seeds | 20,000 | 20 |
| Violations | 0 | 0 |
| Simulated seconds | 201,239 | 136 |
| Heights | 1,421,027 | 958 |
| Crashes / power cuts | 168,717 / 132,206 | 1,224 / 745 |
| Disks damaged, rolled back or wiped | 32,847 | 285 |
| Checkpoints taken from peers | 1,905 | 1 |
| Lies | 16,296,959 | 16,656,064 |
| Slowest recovery | 61.4 s, after a twin | 4.7 s |
| Time taken, waits for the machine included | about 10 minutes | about 9 |

Both sweeps passed again at 1b6885e, after a further change to repair; the 20,000 took under three
minutes on 16 threads. That change raised the messages in them from 445 to 512 million, and at 150
from 103 to 141 million. I have not looked into why.

A seed at 150 costs about a minute of CPU, so its faults get only four seconds, and pruning hardly
happens. The test suite runs seeds 0 to 51 and the scripts, with every signature checked.

## What it could not see
Much of this has [since changed](028-a-simulator-that-charges.md).

CPU, bandwidth and memory are free in it, so it says nothing of latency or of overload, and it runs
neither the transport nor the API nor the client. Its ledger is one shard, so a checkpoint has two
pieces, and the executor runs on one thread. Its faults are random: it has no adversary that reads
the graph and schedules messages against the commit rule.

Both sweeps passed once more on the final code, 7af88b2: seeds 0 to 20,006 at 4 to 16 validators, and
0 to 19 at 150.

# Liars that write their own vertices, and pests

**State:** in force
**Area:** tools
**Decision:** Liars may choose their own parents and recipients, and pests misuse the API.
**Cost:** Such liars depend on the vertex's format.

## The problem
[The first eight liars](008-liars-that-bite.md) are honest validators underneath: they drop, delay or
double what one says. The published figure for 49 of them was a p99 of 1,754 ms. The [internal review](../README.md#reviews)
of 4b490fc wrote liars that choose their own parents and recipients, and halted the chain without
leaving evidence. It also slowed every venue from one stranger's process. The lab could show neither,
so the next design would have been measured against the same flattering enemies.

## The liars
**Who holds the pen.** A liar needs the graph, the schedule and the certified heights, and only a
validator works those out. A second implementation would have to follow every change of the protocol,
and a hook in the proposer would put code that lies into `tidewater`. We took the review's way round
both: a validator signs nothing until its last vertex is synced, so the liar keeps that one request
for a sync, and writes in the validator's place. The review's liars could never stop. Ours give the
request back, so any behaviour can follow any other.

**One toolkit.** A behaviour is a `Plot` of a few dozen lines that speaks of rounds, authors and
amounts. One file knows what a vertex looks like. Four things differ from the review's liars:

- The pen counts lies, and not the plot. A vertex that an honest validator would have written too is
  no lie, so a plot that has stopped biting shows as a low count.
- Delays are learnt from vertices' timestamps, and not read from the `world` table. `drag` and
  `split` can then be aimed on any network, the simulator's included.
- A plot's crew is its own `[[liars]]` entry. With all liars as the crew, a mix would give the one
  special part of `hoard` to a validator that is playing something else.
- They choose their links. On real processes a liar does that with a timetable of partitions that
  only it reads, so the node gained no code.

Accomplices share no channel. Each derives the same victim and the same leader from the round. A
channel would make them stronger, and would be I/O that the simulator and several machines must carry.

**Two ways to be a `burden`.** The review's sends a full vertex to one of its peers every 16 rounds,
and then to all, so as not to be sentenced. One of the review's deterministic tests suggested a
liar with no link to the other honest validators, who then never judge it. We built both, and ran them
at 31 validators as below.

| `burden` | Cycle p50 / p99, ms | Unanswered of 841 |
| --- | --- | --- |
| Linked to all, a full vertex now and then (15418fd) | 1,322 / 4,631 | 0 |
| Linked to one, a full vertex every round (fbaf8be, kept) | 1,714 / never | 94, with 5 s of patience |

With 20 s of patience the second let a receipt through often enough that we stopped the run after 170 s.

## The pests
Our first plan was tasks inside the lab. But `idle` at 150 validators is 157,500 connections, and a
process here may have 20,000. It would have starved the lab's own venues and blamed the chain. So
pests are processes, as many as the limit calls for. On loopback each stranger has its own address, or
a defence by address could not tell it from a venue.

**A wrong guess:** that pests could simply go on until the other venues had their answers, as liars
do. Under `bodies` an answer slipped through now and then, and we stopped that run too after 170 s.
Pests now stop `--patience-s` after the trace, with a warning, so a p99 of that size is a lower bound.

## Before
These are our own runs of the validator of 4b490fc, with the lab's changes of 15418fd, fbaf8be and
1a2a171 put on top. The nearest commit on the main line is 1a2a171, but its validator already has
the cure for `poison` (e47e1ba). Each is one run with seed 1 on `world`, with 1,000,000 accounts.
Times are cycle p50 / p99 in ms, and "never" means that lines were unanswered when the run gave up.
**No run that reported broke a promise of safety.**

The runs are short, and trouble lasts about two thirds of the timed part. That hides how far a growing
backlog would go.

```sh
tidewater-lab generate NAME dir --validators 31 --accounts 1000000 --seconds 40
tidewater-lab run dir --out out --patience-s 10 --node-set retention_mb=256
```

**31 validators, 40,000 tx/s, 40 s.** The machine's 32 cores were shared with builds, at a load
average of 35 to 100, and up to 230 for `stuff-signatures`. `crash` shows what that alone cost. The
figures for the two that stuff are overstated, as the review's were. Patience was 20 s for `crash`,
`hoard`, `drag` and `split`.

| Workload | Ours | The review's p99 | Also |
| --- | --- | --- | --- |
| `crash` | 849 / 1,089 | 946 | |
| `hoard` | 1,144 / **never** | halt | No receipt in the last 30 s; 240 of 841 lines unanswered |
| `poison` | 4,247 / **never** | 54,464 | 46 unanswered |
| `burden` | 1,714 / **never** | 2,989 | Theirs is the weaker kind, for which we had 4,631 |
| `clique` | 744 / 1,037 | 926 | Harmless by itself |
| `drag` | 1,193 / 2,003 | 1,702 | |
| `split` | 1,330 / 4,919 | 3,772 to 22,245 | |
| `smother` | 3,904 / 14,084 | 6,922 | |
| `orphan` | 849 / 2,058 | 1,376 | |
| `stuff-bytes` | 2,856 / 16,296 | 4,683 | 623 MB, against 119 |
| `stuff-signatures` | 14,170 / 96,132 | 15,786 | One line unanswered |
| `besieged` | 1,324 / 5,495 | | |
| `all-liars` | 1,339 / 4,102 | | Ten liars, so only the first ten behaviours, one liar each |

**150 validators, 20,000 tx/s, 36 s**, with the other work on the machine stopped, `retention_mb=64`
and 8 s of patience. The rate is halved to fit the disk. Our `crash` is half as slow again as the
review's, and we did not find out why.

| Workload | Ours | The review's | Also |
| --- | --- | --- | --- |
| `crash` | 844 / 1,399 | 917 | |
| `hoard` | 2,384 / **never** | halt | No receipt in the last 16 s; 214 of 753 unanswered; 1,463 MB, against 227 |
| `poison` | **never** / **never** | no receipt for 32 s | No receipt in the last 25 s; 367 unanswered |
| `drag` | 1,331 / 2,783 | 1,691 | |
| `split` | 2,694 / 8,803 | 6,593 | 5.8 s without a receipt |
| `besieged` | 2,588 / **never** | 17 s for three cycles | 103 unanswered after 8 s without a receipt |

We did not repeat the review's finding that `hoard` outlasts a restart of everyone.

**Pests: 7 validators, 10,000 tx/s, 24 s**, one pest from 10 s on, with 20 s of patience, on the
shared machine. Where there are two figures, the second is a run at a load average of 105 to 295.

| Pest | The other venues' p99 | The review's | Also |
| --- | --- | --- | --- |
| None | 644 | 662 | 87 MB |
| `bodies` | 36,174, when it was stopped | 16,036 | |
| `forged` | 30,540 | 7,164 | Run before pests were ever stopped |
| `pages` | 1,944 | 2,973 | 245 kB of requests drew 3.5 GB |
| `idle` | 846 | 769 | Venues were connected already |
| `slow-log` | 779; 2,435 | 777 | It was granted all 64 places of every validator |
| `wide` | 1,559; 4,641 | 2,276 | 298 MB |
| `noops` | 4,762; 6,215 | 2,355 | 461 MB |
| All seven | 24,962, when they were stopped | | |

**Together they are milder than `bodies` alone.** `idle` takes every connection and `slow-log` every
place to read the log, so `pages` was granted none of its 244 requests. A mix flatters, as it does with
liars: a defence has to be measured against each kind by itself. And a p99 does not show the harm of
`idle` and `slow-log`, which is to newcomers and readers.

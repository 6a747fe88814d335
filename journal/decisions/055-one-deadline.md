# One deadline, which nothing puts off

**State:** partly superseded by [077](077-bounded-history.md)
**Area:** ordering
**Decision:** A round has one deadline, which no missing history puts off.
**Cost:** An honest anchor to which a liar showed a hidden vertex can miss it.

## The problem
A round waited 240 ms, and as long again for a vertex that had come and lacked its history. That was for honest
anchors to which a liar had shown a vertex that others lack. We believed that a liar had to spend an accomplice each time
to get the same. An independent attacker got it for nothing, for ever: its anchor lacked only its own vertex of the round
before, and that one lacked a scapegoat's. Every round that a liar led took 430 to 460 ms.

The longer wait did not even do its job. A validator that used it voted late, and the others, who had nothing under
repair, did not wait for that vote. We traced an honest leader losing its seat in just that way.

## Options
We looked for a test that tells a liar from an honest anchor under repair, and found none. A liar can be as late, as far
away and as slow to answer as the unluckiest honest validator. So the choice is only how long to wait.

Our own figures, from the simulator, with the liars aimed at the longer wait where there is one. Each is the longest cycle of
a run in ms, as the mean of seeds 1 to 8.

| Wait, and for a repair | `drag` | `split` | `unseat` | `equivocate` | `hoard` | `burden` | `silent` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 240 and 240 | 3,365 | 4,244 | 3,610 | 1,740 | 2,044 | 1,981 | 1,521 |
| 320 and 120 | 2,823 | 3,842 | 2,944 | 1,690 | 2,069 | 2,059 | 1,529 |
| 400 | 2,299 | 2,712 | 2,280 | 1,901 | 2,068 | 2,027 | 1,569 |
| **340** | **1,947** | **2,246** | **1,997** | **1,594** | **2,021** | **2,010** | **1,546** |

```sh
tidewater-lab measure drag split unseat --validators 31 --seeds 1..9 --rate 1000 --seconds 20 --fault-at-s 4 --scaled \
  --tuning waits.round=340
```

So the longer wait is gone, with the three sets that kept account of it. `6b7748d` still has it. We had
[added it](044-the-bench.md#wrong-guesses) when a flat 240 ms failed, and never tried a flat 340.

## What that uncovered
The search for attacks then found waits of 11.9 s, from the simplest liar of all: everyone signs twins in every round.
Three things met. A validator that doubted one honest peer, for a lost packet, gave up hope of it and cited a proved liar
at once. That brought in eight rounds of twins. And twins were repaired one round for each round trip, which made the honest
late, so that the liars were cited again.

The first was our own shortcut of an hour before, and is gone. For the rest, the mean p99 of seeds 0 to 5:

| An answer brings the twins beneath | Further wait against citing a liar | ms |
| --- | --- | --- |
| No | 400 | 3,936 |
| Yes | none | 3,906 |
| **Yes** | **400** | **2,241** |
| Yes | 660 | 2,241 |

```sh
tidewater-lab measure crates/lab/attacks/twins-13-1.toml --validators 31 --seeds 0..6 --rate 1300 --seconds 15 \
  --fault-at-s 3 --scaled
```

So we had been wrong to shorten the old 800 ms for everything. It is needed against liars' own vertices, and was harmful only
when an honest vertex had already brought those in.

## Is the rest needed?
We switched off each other defence in turn, before this change. The same measure, on seeds 1 to 6 and 16 s.

| Without | `burden` | `withhold` | `hoard` | `equivocate` |
| --- | --- | --- | --- | --- |
| Nothing | 2,080 | 1,007 | 2,048 | 1,825 |
| Sending to everyone a parent that two have asked for | **2,462** | 1,051 | 2,048 | 1,796 |
| Sending a peer the authors that it keeps lacking | 2,046 | **1,255** | 2,125 | 1,591 |
| Not waiting again for a leader that has been skipped | **2,535** | 1,007 | 2,023 | 1,825 |
| Sending a few private vertices along | 2,097 | 1,007 | 2,051 | 1,718 |
| The longer wait against many private vertices | 2,080 | 1,007 | 2,040 | 1,731 |
| An author's share of a proposal | 2,080 | 1,007 | 1,991 | 1,557 |

The first three earn their place. The last three show nothing at 31 validators. Two of them bound bytes, which grow with
the cube of the committee, so we kept them, on arithmetic and not on measurement.

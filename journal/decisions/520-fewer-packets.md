# Fewer packets, above all when CPU is short

**State:** in force
**Area:** links
**Decision:** While the committee lags by over 40 ms, the slow path's words are sent once, and few votes no longer make every vertex critical. A clock's answer is acknowledged by the next vertex.
**Cost:** Under such lag a lost word, or a lost vertex among liars that abstain, waits for the link to notice. A lost answer of a clock is sent again up to 250 ms later. No target is reached by this.

## The problem
Runs that [slid to several seconds](323-other-loops-when-cpu-is-short.md) sent twice a healthy run's bytes, and nobody had counted their messages. We counted them, with [this patch](../set-aside/counting-packets.patch).

Each run below is `standard` among 32 real validators on `internet`, at 8,500 a second for 16 s, with no faults. Other work kept the 32 cores at a load of 120 to 160, so an ordering thread waited for a core
70 to 95% of the time. That is the state in question, but it makes **times mere noise**. The two programs of a pair ran at once.

| Packets a second from one validator, before | First run | Second |
| --- | ---: | ---: |
| Vertices | 70 | 122 |
| Words | 71 | 291 |
| **Second and third copies,** nearly all of words | **124** | **587** |
| Answers of the clock, each of which asks for a packet in return | 29 | 30 |
| All writes, of which some hold several of those | 316 | 887 |

So there was one more loop. A shortage of CPU starts the slow path, with no liar, and each word goes to every peer three times. It also makes votes few, and then so does each vertex: 84% of them in one run.
Those copies were made for a round that waits for a lost packet, and here it waits for the processors that they use.

## The options
| Option | Result |
| --- | --- |
| The link drops a copy that is 4 ms overdue | 35 copies a second in place of 160. But it cannot tell why a message is critical. With 49 of 150 down on one busy machine, a round would then lose about ten vertices. Not kept. |
| **The validator asks for no copies while the committee lags** | Kept. Liars [cannot make lag](320-standbys-wait-for-a-busy-committee.md). A leader's vertex keeps its copies, and so do all when few peers are active. The 40 ms are four times the usual lag, and were not tuned. |
| Gathering messages for up to 24 ms, and at lower rates | 19 turns a second against 18. Waiting for a core had already gathered them. A milder shortage could not be staged. Not kept. |
| The clock's answers on the round lane | It saves the same packet, but lets answers overtake each other, and would change the draws of the simulator's seeds. Used only in the trials. |
| **The clock's answers stay on their lane, and ask for no prompt acknowledgement** | Kept |

## What they gain
With the counting patch, before and after both changes:

| Seed | Rounds a second | Words a second | Copies | Writes | The ordering thread, ms a second | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 5202 | 4.0 and 4.2 | 291 and 98 | 587 and 42 | 887 and 340 | 35.7 and 27.5 | 2,698 and 1,877 |
| 5203 | 5.1 and 4.9 | 84 and 0 | 178 and 9 | 500 and 260 | 34.9 and 29.3 | 1,503 and 1,551 |
| 5204 | 4.2 and 4.4 | 0 and 66 | 8 and 10 | 265 and 287 | 27.0 and 27.6 | 2,095 and 1,975 |

**Whether the slow path runs is chance,** and explains much of each difference. What the change shows is that a word costs about one packet, where it cost three.

The programs themselves, built with `--profile checked` and run with `fast_signatures=false`:

| Seed | Packets a second | Rounds a second | CPU, µs a transaction | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 5203 | 326 and 360 | Not counted | 6.3 and 6.9 | 1,688 and 1,568 | 2,835 and 2,011 |
| 5205 | 245 and 359 | Not counted | 5.4 and 6.9 | 1,798 and 1,444 | 2,992 and 1,925 |
| 5204 | 341 and 299 | 2.5 and 3.0 | 5.8 and 6.5 | 2,522 and 2,117 | 3,344 and 3,453 |

**The new program used more CPU in all three, and sent more packets in two.** Its rounds were probably quicker in each, as they were where we counted them, and a starved validator uses what it is given.
In that last pair a round took 135 packets before and 101 after.

The clock's change alone shows among eight idle validators, in three spans of 8 s. Beside its 20 vertices, a link carried 5.0, 5.6 and 5.3 packets a second before, and 4.5, 4.5 and 4.6 after.
At 150 validators and ten rounds a second, that is about one packet in thirteen, by arithmetic.

## At 150 validators
Release builds before and after both changes, on one machine of 32 cores. [The measurement](../measurements/protocol-12-on-one-machine.md#fewer-packets) has the commands and every figure.

| Seed | `standard` on 24 cores: p99, ms | `spoil --without-leader`: p99, ms | Sent in `spoil`, kB/s | The cores waited for their host, s |
| --- | --- | --- | --- | --- |
| 12100 | 22,937 and 5,138 | 7,495 and 11,768 | 4,316 and 3,493 | 720 and 120 |
| 12101 | 15,489 and 1,401 | 7,484 and 7,342 | 5,292 and 3,591 | 185 and 99 |
| 12102 | 1,188 and 1,168 | 4,813 and 5,638 | 4,955 and 4,170 | 1 and 0 |

**This shows fewer bytes under `spoil`, and no gain in the wait.** The host starved the old program more, which may explain all of the gap in `standard`.
Under `spoil` the new one was slower in two pairs of three, by 17% in the only quiet one. That may be the cost of sending a word once, or chance: three pairs cannot tell.

[Three later pairs](../measurements/beside-liars-that-abstain.md#150-processes-on-one-machine), on a quiet host, can: without the first change p99 was 25 to 63% higher under `spoil`.

## What is left
**Whether the slide ends is not known.** The new program still reached 5 s on a busy host. Each word still takes a sync, so the slow path doubles a validator's syncs.
[The other targets' page](../measurements/what-stands-in-the-way.md) has the profile.

# Coming back quietly

## The problem
Two figures had no known cause. When 49 paused validators came back, with all 150 on one machine, [memory reached 900 MB and p99 was 3 to 7 s](../measurements/a-machine-for-each-validator.md). And on real machines
one of 49 wiped validators took 24 s to be current, where the target is 15. They turned out to share their causes.

## How we looked
The simulator shows neither. We gave it a `pause`, and at 150 validators all were current in 0.6 s and none held over 21 MB (`measure pause --validators 150 --rate 10000 --seconds 22 --fault-at-s 7`).
It has no congestion window, and no validator in it is ever short of a processor.

So we ran 64 real processes on a busy machine, which left them about five cores, and that failed the lab's bound on memory too. A wrapper around the allocator kept a backtrace for every 512 KiB. All
figures here are our own, and each is one run of a build with assertions on. **The machine's load was not steady, so only large differences mean anything.**

```sh
tidewater-lab generate pause w --validators 64 --accounts 2000000 --seconds 36 --network internet --seed 201
TIDEWATER_LOG=info,tidewater_validator=debug tidewater-lab run w --out o --patience-s 15 --keep-logs
```
| Live at the peak, in the largest validator at `34ef07c` | MB |
| --- | ---: |
| Messages as they came, which the logs show to be parcels and heights | 79 |
| Decoded vertices, where the whole graph is about 5 | 59 |
| Decoded batches | 31 |
| All, where it had been 16 before the pause | 188 |

The largest were those that had been paused. Their logs showed one validator catching up in every way at once.

## Five causes
| What it did | Why that fed on itself | Now |
| --- | --- | --- |
| It signed its way through the old rounds that it found in its sockets. | The others that had been paused fetched those vertices from each other. Each answer also brought the later vertices of every author, up to 1.5 MiB, and each copy was checked. | More than 16 rounds behind, it signs nothing. A peer that lacks more than `f` authors gets no later vertices. |
| It fetched parcels, 1,700 times in 10 s, beside the heights that held them. | They share a lane, so the heights came late. | It fetches no parcel while it is behind. |
| It gave a request for heights up after 1.5 s, and threw the late answer away. | One validator certified nothing for 7 s. | An answer is welcome for 5 s. |
| Whenever its graph stood still, it asked every peer for the next two heights. | That rule is for a stalled chain, and here it brought 50 copies. | It asks twice as many after each wait, and the wait is short only if the chain has stalled. |
| An answer's copy of a vertex that was already parked was parked again, in the answering peer's share. | The share holds 120, so the rest of the answer was dropped, and that peer's own newer vertices with it. A validator gained about six rounds for each answer, and the chain made as many. | Such a copy takes its turn with the rest of the answer. |

The last is the slow wiped validator, as far as we can tell without the logs of that run: here it kept some validators 25 s behind, with every height in hand. Its cure still leaves a race between fetching and the chain. So
a validator now also **keeps what is broadcast while it catches up**: the horizon is counted from the round that `f + 1` peers have reached. What it lacks is then a fixed gap, which the collection round
passes within 32 rounds even if no peer serves a single vertex. That costs no new limit, since the parking and the inbox are already bounded for each peer.

The other way to win that race is to ask several peers for different rounds. We did not build it: an answer can be checked only after those before it, and it would still be a race.

## Figures
The mend is `341aa3e`. Each of its parts but the two about requests for heights has a test in `returning.rs`, which was seen to fail without that part. Those two have tests beside `catch_up`.

**It has not been run at 150 validators,** since the machine never had more than a few cores to spare. These are all the pairs that we ran of the old code and the new. Those at 64 validators had 20,000 tx/s, ran one after the other, and the new code was
`a98cf81`, which has other changes too. Those at 40 had 10,000 tx/s and 200,000 accounts, and ran side by side.

| `34ef07c` / new | Worst second before the fault, s | Cycle p99, ms | Slowest to be current, s | Peak MB |
| --- | --- | --- | --- | --- |
| 64, `pause`, seed 201 | 1.0 / 0.8 | 6,129 / 1,720 | 15.7 / 4.1 | 193 / 146 |
| 40, `pause`, seed 201, a draft | 1.7 / 1.8 | 3,507 / 2,552 | 12.6 / 5.3 | 110 / 95 |
| 64, `wipe`, seed 101 | **7.9** / 1.4 | 7,644 / 4,014 | 21.7 / 16.2 | 178 / 164 |
| 40, `wipe`, seed 101 | **6.4 / 6.3** | 6,533 / 5,871 | 18.5 / 20.7 | 127 / 111 |
| 40, `pause`, seed 202 | **3.8 / 8.7** | 5,383 / 8,578 | 8.8 / 13.8 | 110 / 111 |

Only the first two pairs say anything about the fault, and in the first the machine was busier for the old code. In the rest it had about 200 runnable threads, and a chain was far too slow before the fault began. **So the target of 15 s has not been seen to hold.**
The validator that took 16.2 s spent 9 s on heights, 2 s on the graph, and 4 s until a vertex of its own was ordered. It never fell back.

Two drafts of the mend were starved in the same way at 64 validators and 40,000 tx/s, so we asked whether the new code is worse when starved. The one log that we read for this shows rounds of 0.7 s with none of the changed rules at work, and
[the simulator finds no difference in overload](fewer-rules-for-catching-up.md#how-we-judged). That is not proof.

## Wrong guesses and wrong turns
- **That keeping the broadcasts would be enough.** By itself it made the slowest slower, at 27 s, because more of every answer was then already parked. That is how we found the fifth cause.
- **That a validator which is left behind need never ask for single vertices.** Under the liar `stack` whole rounds did not get one past its blockage, since each peer may send only its stock of twins. It asks again once its graph has stalled.
- **That relayed vertices could have the wider horizon too.** A long answer was then read at one vertex a step, and the simulator caught the validator spinning.

## What is left
- **The slow path runs for some seconds after the return.** Those who come back are suspects for a while, a quorum of votes often includes theirs, and every validator then sent 10 to 20 messages of words a second. It is new
  since `68054f5`, and is our guess at the rest of the regression in p99. We did not switch it off to see, but after the mend and `7d3c3c3`, the first pair above had a sixth as many words.
- **Memory also grows with no pause at all, when the processors are far too few.** Twice the machine left 64 validators so little that rounds took over a second from the start. Parcels were then asked for up to 2,000 times a second, and
  the largest stock was the answers that waited to be sent: 112 MB. [Those now have a limit](adding-up-the-memory.md), with which it was 47 MB in another such run, but both runs passed the lab's bound.

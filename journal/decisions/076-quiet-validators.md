# Quiet validators, and a cycle's first carrier

**State:** in force
**Area:** clients
**Decision:** A venue stays connected to every validator, and checks them all when any is two round trips late.
**Cost:** Up to 85 checks a second. Parcels that the venue signs were quicker under most faults.

**The problem.** A killed process closes its sockets, but a machine that loses its network just goes quiet. An outside
review of 68054f5 cut off whole regions on 150 machines, and measured a cycle p99 of 2,583 ms that did not recover. It
also measured 2,035 under `besieged` and 2,799 under `smother`. Those three figures are not ours, and the rest are.

`measure --slowest` shows where a slow cycle's time went. A venue went on using dead validators, since it suspected one
only when a cycle came back late, and it learned nothing about that one's neighbours. Under liars the time goes in
waiting for a standby to find out that the carrier has done nothing.

## Two designs

**Quick detection** (c0d24ff, chosen). A venue stays connected to every validator, checks each one that it sends to, and
checks them all when any is two round trips late. [One rule](../../docs/venues/settling.md)
gives every hold. It replaces three strategies, four separate holds, their stretching, the widening and its stagger.
Validators can make a venue send at most 85 checks a second, beside one for each request.

**Parcels that the venue signs** (34a9316, removed in 799c7e9). The venue hands one parcel to five validators, and each relays it
to everyone at once. The copies have one name, so they are ordered once, and a liar can make no decoy. There are no
holds at all. The prototype runs only in the simulator and has no budgets, so its figures are a best case.

```sh
tidewater-lab measure standard crash dark dark-regions besieged smother --validators 31 --scaled --rate 1000 --seconds 20 --fault-at-s 4 --seeds 0..4
tidewater-lab measure standard crash dark-regions besieged smother --validators 100 --scaled --rate 26000 --seconds 12 --fault-at-s 3
```

For the second design, build the lab with `--features venue-parcels`. The figures are from drafts of the two commits, from
before 5326105 changed the consensus. They are cycle p99 in ms: the mean of four seeds at 31 validators, and one seed at 100.

| | `standard` | `crash` | `dark` | `dark-regions` | `besieged` | `smother` | Healthy Mbit/s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 31: before (7354587) | 725 | 1,198 | 1,473 | 1,814 | | | |
| 31: detection | 756 | 1,325 | 1,340 | 1,456 | 1,375 | 2,735 | 1.2 |
| 31: venues' parcels | 724 | 1,162 | 1,299 | 1,335 | 1,051 | 1,777 | 2.1 |
| 100: detection | 847 | 1,063 | | 1,554 | 1,797 | 1,986 | 7.7 |
| 100: venues' parcels | 872 | 1,129 | | 1,318 | 2,590 | 1,692 | 26.6 |
| 100: the same with three relays | 851 | | | | 4,404 | | 17.1 |

Detection's `standard` and `crash` at 31 each include one slow seed (846 and 1,838). After 5326105 they were 725 and 1,239.

**The loser is the quicker under most faults.** Under `smother` it takes exactly as long as under `drag`, so the carrier no
longer matters. But every batch crosses every link five times on a healthy day. With `--uplink-mbit 200` that made
`standard` 1,121 ms against 950, and it would divide the highest rate by five wherever bandwidth is the limit. It also needs
slots and budgets for venues in the consensus. And at 100 validators it was slower under `besieged`, where a part waited over
a second to be carried, probably because all its relays lied. We did not build coded pieces, which would cut the five
copies to three and double the messages.

## On real processes

150 validators on `internet`, on a quiet machine of 32 cores, one run each. The validators use about 20 of its cores.

```sh
tidewater-lab generate dark-regions W --accounts 2000000 --seconds 34 --network internet --seed 5
tidewater-lab run W --out OUT
```

| p99 / longest / p99 of the last 15 s | Before (783cb51) | Detection |
| --- | --- | --- |
| `standard` | 1,519 / 1,560 / 1,534, which we did not trace | 866 / 911 / 858 † |
| `dark-regions` | 4,359 / 14,725 / 14,511 | 1,964 / 2,152 / 1,401 † |
| `smother` | 3,062 / 3,227 / 3,111 | 2,461 / 2,792 / 2,478 † |
| `besieged` | 2,584 / 2,663 / 2,588 | 2,374 / 2,926 / 2,265 (c0d24ff) |

† c4017d9 with the quicker standbys' clock of the next section, and `--step-ms 130`. `duplicate_share` was 0.001, 0.04 and 0.20.

None of the three faults met its target here. And on c4017d9 and 191a39f, `besieged` filled the machine and did not finish,
with either clock. It does finish at c0d24ff, so routing alone is not the cause.

## What is left of `smother`

A standby's clock runs for at most 110 ms in a round, so one that has seen a decoy waits four rounds, however slow liars make them.
With `--tuning standby_round=225` it waits two. At 31 validators, after 5326105:

| `standby_round`, `--step-ms` | `smother` | Its duplicates | `besieged` | Healthy duplicates at 100 validators |
| --- | ---: | ---: | ---: | ---: |
| 110, 100 (the default until then) | 2,666 | 0.15 | 1,387 | 0.004 |
| 225, 100 | 2,116 | 0.20 | 1,302 | 0.018 |
| 225, 130 | 2,143 | 0.23 | 1,405 | 0.008 |
| 225, 200 | 2,184 | 0.28 | 1,469 | 0.002 |

The third row looks best, and has been the default since `f40243a`. We hesitated, because [slow rounds once fed themselves on standbys' copies](042-parcels.md#three-collapses)
and we have not run it in overload. No row reaches 1,600, since `drag` alone takes 1,690.

**A wrong guess.** We took the healthy duplicates of the second row for standbys that gave up on acknowledgements too soon.
Waiting 540 ms for those changed nothing. They come from the hold, most likely when a far standby's copy of the parcel loses a packet.

## A withheld parcel

In `sim --validators 31 --seeds 1018611` a validator asked liars first for every withheld parcel. A peer ranks by its oldest
unanswered request. The one honest holder had two that were lost, and one for a parcel that it had collected, so for four
seconds at a time it ranked among the liars, though it answered everything else in 30 ms. Now a new link forgets the requests that were lost
with the old one, and a true answer excuses silence about parcels that are no longer wanted (95d41bb). That seed's longest wait
fell from just over its bound to 0.80 of it, and that of 30/1013402 from 0.99 to 0.83. Seed 10/1011310 stayed at 0.97.

## Python

The package follows the same rules. It encodes each transaction once and not four times, verifies each header once, and lets one
request or answer through in each pass of the event loop. It reads standbys' answers to their ends, since with HTTP/1.1 an
abandoned request closes its connection.

```sh
tidewater localnet --validators 150 --network world --dir N &
cargo run --release --example cycle_time N
python sdk/python/examples/cycle_time.py N
```

| A cycle of 25,000, median of nine, on the quiet machine (a draft of 47e6eb5) | Rust | Python | Longest block of the loop |
| --- | ---: | ---: | ---: |
| 150 validators on `world` | 789 ms | 982 | 72 |
| 4 validators with no delay | 201 | 442 | 70 |

Neither client's own links were delayed. Python adds about 200 ms, and its first cycle at 150 took 2.9 s against 1.3. The aim of 50 ms for a block is
missed. In one trace the two long blocks were at the first request, and in a full garbage collection while a repeated id was read from the journal.

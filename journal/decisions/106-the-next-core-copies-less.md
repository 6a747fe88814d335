# The next core sends copies only where they can help

**State:** superseded by [230](230-one-core.md)
**Area:** ordering
**Decision:** A vertex goes three times only in a narrow quorum, a standby waits for as long as the commits lag, and each peer is served from its share of one allowance.
**Cost:** By arithmetic, a lying carrier can hold a batch back for 0.9 s with ease and 1.8 s with care, where it had 0.45 and 1.1.

## The problem
On 150 real processes the next core had [twice the traffic of the released one, and a p99 of 3 to 14 s among liars](../measurements/both-cores-on-one-machine.md).
The simulator gave 1.2 s for the same liars. It gives each validator a core, and the real machine gives each a fifth of one.

## The profile
`journal/measurements/scripts/profile_run.py target/release NAME SEED --seconds 30 --preview core`, on 32 idle cores. Seconds of CPU on all the ordering threads, the liars' included.

| | In all | Kernel | Cipher | Signatures | Decoding batches | Batches copied | Sent, kB/s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard`, released core | 279 | 59 | 6 | 63 | 5 | 1% | 1,450 |
| `standard` | 349 | **122** | 14 | 68 | 5 | 1% | 3,020 |
| `liars` | 512 | 142 | 36 | 60 | 16 | **91%** | **8,900** |
| `hide` | 366 | 99 | 20 | 49 | 14 | **104%** | 5,980 |
| `lead-censor` | 314 | 101 | 16 | 51 | 12 | **140%** | 5,820 |

The core's own logic was about a tenth. There were three causes, and none was in its rules.
1. **Every vertex was sent three times.** The design says twice, but the links know only once and thrice. The released core does that only in a narrow quorum.
2. **Standbys copied whatever was slow.** They gave a parcel 450 ms to be common. When liars are present and acknowledge nothing, that takes every honest
   validator, although 67 would order it. Then they gave it three rounds to be ordered, and a censoring leader takes ten. On a full machine each copy makes more of them.
3. **Answers to `flood`.** In the simulator `liars` sent 69 Mbit/s with no batch copied. [That bug](../bugs/ordering/requests-fill-the-uplink.md) was thought to need `drain`.

## What each change gains
The commit "Put trials of the next core's rules behind the variable TRY" has every option. On real processes, one run each. A star marks runs in which the machine waited for its host's CPUs for 35 to 65 s in all, so their waits are too high.

| | Cycle p50 / p99, ms | Ordering threads, s | Copied | Sent, kB/s |
| --- | --- | ---: | ---: | ---: |
| `standard`, before | 836 / 1,140 | 349 | 1% | 3,020 |
| Vertices copied only in a narrow quorum | 876 / 1,037 | 243 | 0% | 1,650 |
| `liars`, before | 2,156 / 3,967 | 512 | 91% | 8,900 |
| Every change but the standbys'* | 2,548 / 5,582 | 451 | 63% | 5,060 |
| Patient standbys too* | 1,288 / 1,841 | 328 | 4% | 3,640 |
| `hide`, before | 1,975 / 2,849 | 366 | 104% | 5,980 |
| Every change, with hastier standbys* | 1,495 / 1,992 | 274 | 30% | 3,590 |
| With patient ones | 1,361 / 1,668 | 234 | 1% | 2,980 |
| `lead-censor`, before | 1,715 / 2,767 | 314 | 140% | 5,820 |
| Every change, with hastier standbys | 1,796 / 2,996 | 150 | 23% | 1,930 |
| With patient ones | 1,724 / 2,866 | 167 | 5% | 1,690 |

*Patient* standbys wait three rounds more than the commits lag, once `f + 1` acknowledge. *Hastier* ones wait one round more, once 67 do. The simulator separates the two halves.
These are the batches copied in `measure hide lead-censor --seconds 10 --fault-at-s 2 --seeds 1..3 --rate 20000`, at 31 validators:

| | `hide` | `lead-censor` |
| --- | --- | --- |
| Neither | 16 to 30% | 268 to 269% |
| Wait one round more than the lag | 16 to 18% | 186 to 187% |
| Wait three rounds more | 16 to 18% | 19 to 22% |
| Begin that wait at `f + 1` | 1 to 2% | 238 to 267% |
| Both | 0 to 2% | 5% |

Liars can have any parcel attested by showing it to one honest validator, and patient standbys would then wait 1.8 s. So we chose a middle way:
an attested parcel gets two more rounds, and one that could be ordered gets the long wait. [The final runs](../measurements/the-next-core-at-its-gate.md) are of that.
Liars still get the long wait by showing their acknowledgements to the standbys alone. No liar in the lab does so yet. The cure is a data plane with no standbys.

## Wrong guesses
- That standbys were the whole cause. With all well they copy nothing.
- That anyone who votes is spare. Riding liars vote 450 ms late, so the quorum looked wide, and the slowest rounds under `lead-censor` went from 200 ms to 310. Only prompt votes count now.
- That checking vertices in larger batches would save CPU: 217 s against 222. It cost no time either, so the inbox's timer is gone.

## What is left
Under `hide`, about a tenth of the ordering threads' time goes to maps of invented acknowledgements. Signatures are a quarter, and are at their floor for one check of each vertex.

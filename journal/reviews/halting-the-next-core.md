# Trying to halt the next core

An independent attack, with no part in writing the core. It began at `cb689f8e` and ended at `3f1f50e0`, which has the first finding's mend. It took an hour, builds included.

**The gate's demand is not met:** it found three things beyond [the design's](../designs/core.md) "Not met". Nothing forked, and no venue was shut out.

| Finding | At 64 validators | State |
| --- | --- | --- |
| [One lying leader crashes the honest validators](../bugs/ordering/an-anchor-that-follows-a-stranger.md) | A panic | Mended. The same liar now costs one term. |
| [A restart forgets the timeout](../bugs/ordering/a-restart-forgets-the-timeout.md) | No height for 37, 65 and 312 s after an outage ended | Mended since |
| [Early voters spoil an honest winner's term](../bugs/ordering/early-voters-spoil-a-lot.md) | 6.5 s, where a stalling leader costs 1.5 | Mended since |

[The patch](halting-the-next-core.patch) has the liars and three tests, and applies to `3f1f50e0`. Its new behaviours change what every seed of `sim --preview core` draws, and other tests were not run with it.
All but `debt` are now in the lab, without the variables.

## Trials
Each is `tidewater-lab measure NAME --preview core --validators 64 --rate 100 --fault-at-s 2`, with the changes shown. Words in capitals are variables of the environment. Times are simulated.

| Trial | Command | Longest cycle, and result |
| --- | --- | --- |
| A first anchor follows a stranger's | `stranger --faulty 1 --fault-at-s 0 --seconds 3 --seeds 1` | **A panic,** and 1.7 s after the mend |
| Wishes go to one region alone | `forestall --seconds 4 --seeds 2` | **6.5 s** |
| Anchors lie ready for a restarted validator | `waylay+outage`, as on its page | **Up to 312 s with no height** |
| A leader pins saved-up twins that two hold, and sends the rest bare heads | `lead-hoard --seconds 8`, seeds 1, 2 and 5 | 3.1, 1.8 and 1.8 s. **In the first, the next honest winner lost its term.** |
| The same at 150 | `--seconds 9`, seeds 1 and 2 | 2.8 s in both, where the target is 2.6 |
| Two parcels in each slot, each for half of the honest | `KINDS=2 scatter --validators 150 --rate 10000 --fault-at-s 3 --seconds 5 --seeds 3` | 2.0 s under an honest leader, where the target is 1.6 |
| The same under a lying leader | `scatter+leader --fault-at-s 1 --seconds 8` | 3.2 s |
| All liars show some rounds to the leader alone | `volley --seconds 14 --seeds 1..4`; `PERIOD=40 LEN=4 BOAST=1`, `--seconds 7 --seeds 3..6` | 1.4 s at most, and no term ended |
| The same with twins, or hidden from the six furthest | `PERIOD=30 VTWINS=1 LEN=6 BOAST=1`, and `FAR=6`, `--seconds 5 --seeds 3..6` | 1.3 s, and no term ended |
| The leader owes many slots that few hold | `debt --seconds 14 --seeds 1..4` | 1.2 s. We did not check that they were ever owed. |
| A few are kept awake while the leader rests | `IDLE=1 rouse --validators 31 --rate 0 --fault-at-s 6 --seconds 20 --seeds 0..9` | No term ended |
| Odd values in every field | `garble+leader --seconds 7 --seeds 1`, and 40 seeds at 10 validators | No panic or broken promise |

`ONLY=1 tidewater-lab sim --preview core --validators 7..=16` mixes these liars with restarts, lost disks and stalls. Seeds 700000 to 700058, with the earlier liars, broke nothing.
Of 701000 to 701205, two broke `bounded_wait`: 701053 among `forestall` liars, and 701084, which we did not trace. With `--preview core,parcels`, 703000 to 703074 broke nothing.

## Not tried
- Real processes, a liar aimed at coded parcels, hand-overs, drafts, full load, or a depth above 1.
- Any new liar aimed at a fork. We read the voter, the certificates and rule 19 against the proof, and found no gap to aim at.
- A liar aimed at one venue. `scatter` attacks the counting of everyone's acknowledgements.
- One honest validator that is far from the rest, beyond what the sweeps draw.
- Feeding a new leader ever higher proofs that liars have kept secret, so that it never finishes fetching.

# Attacking bounded history

## The problem
Bounded history (5326105) replaced the rules that `smuggle` and `leapfrog` halted. Those liars offer more than the new limit
allows, so they say little about it. The dangerous ones stay just inside the limit, or use the slow path to get round it.
Several existed in a prototype with other messages, and an independent check of that prototype had two more ideas.
Commit 64bad4a adds eleven, which [lab.md](../../docs/reference/lab.md) describes.

All figures here are our own, from the simulator, in ms unless they say otherwise.

## A harmless liar passes every test
That happened three times in an hour, and no bound noticed.

| What | Why | Now |
| --- | --- | --- |
| Every liar that writes its own vertices was convicted in its second round, and so was only a crash. | It kept its real validator from signing by never answering a sync. The validator had rightly learnt to give that sync up. | The liar drops whatever its validator signs. |
| `bare-quorum` had no chain echoed at 100 validators, though it did at 31. | Liars who hide for 30 rounds are suspects, so nobody is held up for want of them, and nobody echoes. | Two of the crew stay in good standing, and make one round slow. |
| Those two were not cited either. | Their vertices rested on the others' hidden chains. | They cite only the honest. Fetched cargo went from 37 MB to 1,122. |

So the simulator now counts the bytes and the twins of liars that honest validators fetch from each other, and the tests in
`bounded_history.rs` demand that a liar which should be cited was cited, beside the bounds. They run at 31 validators, and so
would not have caught the second row.

One of those tests first demanded that under 100 shares be fetched under `smuggle-twins`, and 282 were. A front's own vertices may
rightly be cited, so bytes were the wrong measure. It now demands that no twin at all is fetched, and none is.

## Where these liars go in the sweep
Drawing them among the other liars would have changed the plan of many seeds that tests and earlier entries name, and most draws
would have been wasted, since they need all of `f` and 32 rounds. So they have a sweep of their own, `--rigour cargo`.

`sim --rigour cargo --validators 4..=31 --seeds 0..280` broke no promise of safety or recovery, and **one seed passed `bounded_wait`**: at 17
validators, seed 181 had waited 3.8 s where 3.79 is allowed, and the run stops there. That is not mended. The sweep ran on a draft of 64bad4a, with the
validator of 5326105, earlier venues and no baits in `bare-quorum`, so the seed may run differently now.

## The search finds a halt by itself
```sh
tidewater-lab attack --validators 31 --means cargo --seed 0 --population 96 --generations 4   # 120 trials
```
| Rules | The longest wait | |
| --- | ---: | --- |
| c917a78, before the bound | 13,306 | Found among the first 96. One round had lasted 12 s when the run ended, with 240 cycles and batches unanswered. It took 28 minutes of CPU. |
| 5326105, with the choices of 64bad4a | 2,997 | Its longest round, once cut down, is 508. |

The halt is three rules, kept as `crates/sim/attacks/cargo-31-0.toml`: all but one of the liars relay a full tree of twins to the same
victim, all cite their trees, and one in turn stays silent. It needs none of the preparation that `smuggle-twins` was given by hand.
It does need luck. At c917a78, `measure FILE --validators 31 --scaled --rate 200 --seconds 30 --fault-at-s 3 --seeds 0..4` gives longest
rounds of 1.0, 31.2, 16.4 and 31.8 s, and the two longest had not ended.

The second row is one seed and 120 trials, which is little evidence. The search has not put together anything like `bare-quorum`.

## Every liar at 31 validators
These two tables are of the validator of 5326105 with the liars of 64bad4a, on one seed. Every cycle was answered, and no bound on
memory or disk was passed. The load is low, so that the time goes to the liars' bytes.

```sh
tidewater-lab measure NAME --validators 31 --scaled --rate 500 --seconds 20 --fault-at-s 3
```
| | Cycle p50 | p99 | Longest | Longest round | Most MB held | p99, last 10 s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `standard` | 627 | 726 | 735 | 189 | 3 | 724 |
| `crash` | 896 | 1,170 | 1,248 | 382 | 2 | 1,014 |
| `silent` | 927 | 1,358 | 2,143 | 415 | 3 | 1,233 |
| `silent-anchor` | 698 | 1,385 | 1,426 | 340 | 3 | 1,002 |
| `slow` | 1,127 | 1,625 | 1,692 | 339 | 4 | 1,456 |
| `equivocate` | 885 | 1,539 | 1,599 | 819 | 3 | 1,030 |
| `withhold` | 863 | 2,231 | 2,296 | 493 | 3 | 1,050 |
| `censor` | 645 | 841 | 895 | 192 | 3 | 821 |
| `forge` | 873 | 1,268 | 1,557 | 438 | 4 | 1,268 |
| `flood` | 848 | 1,369 | 1,483 | 433 | 6 | 1,002 |
| `hoard` | 900 | 2,295 | 2,332 | 602 | 4 | 1,212 |
| `burden` | 1,040 | 2,515 | 2,623 | 597 | 4 | 1,408 |
| `poison` | 933 | 1,422 | 2,194 | 343 | 4 | 1,217 |
| `clique` | 745 | 966 | 1,028 | 250 | 3 | 952 |
| `drag` | 1,355 | 1,823 | 1,974 | 340 | 3 | 1,758 |
| `split` | 1,028 | 3,013 | 3,142 | 599 | 3 | 1,234 |
| `smother` | 1,355 | 2,933 | 3,008 | 340 | 4 | 2,794 |
| `orphan` | 839 | 1,384 | 1,526 | 315 | 5 | 1,211 |
| `stuff-bytes` | 648 | 842 | 903 | 228 | 8 | 852 |
| `stuff-signatures` | 648 | 859 | 900 | 271 | 8 | 823 |
| `false-parcels` | 909 | 1,284 | 2,154 | 224 | 4 | 1,202 |
| `withhold-parcels` | 709 | 1,039 | 1,259 | 302 | 5 | 930 |
| `twin-parcels` | 693 | 1,229 | 1,780 | 230 | 3 | 1,149 |
| `endless-parcels` | 1,101 | 1,490 | 2,486 | 339 | 9 | 1,440 |
| `false-acks` | 692 | 863 | 1,001 | 205 | 7 | 850 |
| `slander` | 650 | 836 | 877 | 302 | 3 | 844 |
| `unseat` | 1,174 | 7,932 | 8,225 | 599 | 4 | 2,185 |
| `smuggle` | 894 | 1,241 | 1,302 | 385 | 5 | 1,241 |
| `smuggle-twins` | 868 | 1,358 | 1,523 | 604 | 10 | 1,353 |
| `leapfrog` | 879 | 1,369 | 1,525 | 604 | 10 | 1,353 |
| `far-ahead` | 897 | 1,250 | 1,290 | 342 | 8 | 1,053 |
| `brim` | 886 | 1,828 | 1,876 | 565 | 4 | 1,353 |
| `brim-twins` | 909 | 2,073 | 2,097 | 946 | 4 | 1,210 |
| `trickle` | 1,015 | 2,168 | 2,623 | 839 | 4 | 1,926 |
| `bare-quorum` | 936 | 2,080 | 2,388 | 411 | 5 | 1,259 |
| `bare-quorum-twins` | 908 | 1,516 | 1,806 | 857 | 4 | 1,516 |
| `bare-quorum-trees` | 877 | 1,619 | 1,834 | 781 | 14 | 1,665 |
| `whisper` | 891 | 1,677 | 2,185 | 765 | 4 | 1,674 |
| `decoy` | 901 | 1,832 | 2,259 | 760 | 3 | 1,828 |
| `stack` | 939 | 1,951 | 2,068 | 825 | 4 | 1,644 |
| `launder` | 950 | 2,026 | 2,239 | 866 | 20 | 1,379 |
| `babble` | 921 | 1,816 | 1,899 | 854 | 6 | 1,241 |

**`unseat` misses the target of 5 s.** No round is long, so history is not the cause, and c917a78 gives 8,464 on the same seed. Seeds 1 to 4
give 4,529, 4,028, 1,904 and 2,719. `split`, `smother` and `burden` are over their targets for p99, as they were at c917a78
(3,199, 3,172 and 2,699). One seed is noisy: a change to the venues alone took `withhold` from 3,121 to 2,231.

## Those that depend on bytes, at 100
```sh
tidewater-lab measure NAME --validators 100 --scaled --rate 200 --seconds 9 --fault-at-s 1   # 16 s for the smugglers and leapfrog
```
| | Cycle p50 | p99 | Longest | Longest round | Most MB held | MB of cargo fetched, by all |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `hoard` | 946 | 1,493 | 1,744 | 370 | 10 | 37 |
| `smuggle` | 892 | 1,208 | 1,284 | 231 | 28 | 3 |
| `smuggle-twins` | 853 | 1,554 | 1,569 | 976 | 41 | 17 |
| `leapfrog` | 848 | 1,537 | 1,569 | 976 | 41 | 16 |
| `far-ahead` | 919 | 1,075 | 1,075 | 193 | 11 | 0 |
| `brim` | 934 | 1,625 | 1,983 | 494 | 9 | 167 |
| `brim-twins` | 978 | 2,844 | 3,166 | 1,902 | 25 | 978 |
| `trickle` | 1,431 | 2,280 | 2,528 | 869 | 11 | 222 |
| `bare-quorum` | 988 | 1,540 | 1,549 | 431 | 35 | 1,122 |
| `bare-quorum-twins` | 950 | 2,001 | 2,012 | 996 | 21 | 1,675 |
| `bare-quorum-trees` | 905 | 1,646 | 1,711 | 610 | 23 | 1 |
| `whisper` | 957 | 2,202 | 2,230 | 886 | 20 | 1,396 |
| `decoy` | 937 | 1,569 | 1,572 | 610 | 12 | 125 |
| `stack` | 963 | 1,959 | 2,436 | 686 | 15 | 1,228 |
| `launder` | 975 | 1,442 | 1,525 | 407 | 73 | 991 |
| `babble` | 951 | 1,201 | 1,320 | 1,156 | 39 | 0 |

The worst is `brim-twins`, which can strike once for each conviction. `trickle` spends the same convictions slowly, and so has the worst median.

### Babble's long round
An independent check traced it at `dfe03fc`, with `--fault-at-s 3 --trace`. It comes once, when all 33 liars convict themselves together.
One honest validator had the proofs before it signed, and so could not cite the honest vertices that had just cited liars. A quorum needed it. It echoed those vertices, the others joined in when they
were 340 ms late, and then came the vouches and its own vertex: three trips across the world. That is [rule 3](../../docs/design/protocol.md) at work.

On seeds 0 to 3 the longest round took 565 to 971 ms, and the longest cycle 1.9 s. With the same validators only dark, the longest round took 278 to 456.

## Left open
- No liar here was run at 150 validators, or on real processes.
- The cargo is fetched many times over. Under `bare-quorum-twins` it is about 2.6 MB, which 33 validators lack, and 1,675 MB were sent. The argument for the bound assumes
  that answers seldom overlap.
- The simulator prices a message by its bytes, so it does not show what `babble` costs in lookups.

# An hour at halting the rules of heads

This is about [heads](../heads.md), which are not in the product.

An independent test tried to halt, stall or exhaust the ordering of `ef421323` with at most `f` faults. It read the code first, and then wrote a liar for each suspicion.
**It found two halts for good and one stall of over a minute.** All three rest on one change: a vertex now counts for its round without being rooted, so a round can have a quorum and no rooted quorum.
Crashes, pauses, cuts and lost disks alone halted nothing.

## Finds

Simulated runs are `tidewater-lab measure NAME --with-leader --scaled`, with the options given. A gap is the longest time between two heights.

| | What the liars do | What happened | State |
| --- | --- | --- | --- |
| 1 | `swamp`: a lying primary has one honest validator claim an anchor on more twins than a stock holds. | No height to the end of the run: 100 s at 16 validators with a small stock, and 62 s at 106 with the defaults. With room for the twins the gap was 1 s. The first mend failed against liars that send late: 42 s at 52, to the end. | See its page, and below |
| 2 | `uproot`: they vote and claim in vertices that cannot be rooted, while one honest validator has yet to sign in the epoch. | No height to the end, in six seeds of six. It needs no lying leader. | Mended |
| 3 | `maroon`: in lockstep, the winner of a lot has one honest validator claim on a vote that nobody else has. | Gaps of 77, 47 and 46 s in 12 seeds (`--validators 16 --rate 10 --seconds 70 --fault-at-s 3 --jitter-ms 400`). In lockstep no leader fetched roots. | Mended by `bd8b3602` |
| 4 | `litter`: they relay twins that are never rooted, with 15 kB of hints each. | Ten real validators broke their bound on memory, wrote 19 times as much and used four times the CPU, as against `launder`. | See its page. A draft of its mend took the cost away. |
| 5 | `purge`: one liar tells only one honest validator that a lying primary has failed. | That one blamed each backup in turn. All then blamed four honest backups within 20 rounds, of which none failed (`--validators 16 --rate 20 --fault-at-s 10 --seconds 30 --trace`). | After `811ac324` that run blames nobody. The liar was not aimed afresh. |
| 6 | `motley`, which draws its heads at random, had both primaries fail, and one honest backup. | All were pardoned, so the liars led every round until lockstep. The gap was 10.8 s at seven validators, with no fault in the network. | Mended by `811ac324`. The four worst seeds went from gaps of 9 to 16 s to 1.3 s at most. |
| 7 | They relay an omitted author's old excerpts one by one, so that it seems to be heard. | Its `ready` note and questions would wait without bound. This was only read. | A draft of its mend was read, and not run. |

**1 is not closed at scale.** With a draft of its second mend, in which stocks grow with the root of the rounds in lockstep, `swamp` halts nothing. But one lying primary still stops the heights
for 10 s at 16 validators (`twins.burst=40000`), and for 26 s at 52 (`twins.burst=250000`). One witnessed slot makes all beneath it weigh nothing, so the first lone claim has no bound but what the claimer accepts.
By calculation that is minutes at 150, and a halt for good if every liar fills its stock there. No liar does that yet, and one run at 100 showed no stall, perhaps since it ended before the strike.

The liars are new, so the released rules could not be run against them. Each needs a vertex that is accepted without its history, or a head.

## What held

**Real processes.** Three private chains ran under uneven load from Python, the commands and the gateway. A serial replay that shares no code with the product judged every answer.
The scripts are those of [the last storms](../../reviews/storms-on-bursts-and-issuers.md), and so was the Python package.

| Programs | Validators | Faults | Epochs | Heights | Transactions | Receipts | Verdict |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| `ef421323` | 7 | 45 | 4 | 3,527 | 179,970 | 1,470 | Held |
| `ef421323` | 10 | 45 | 0 | 4,386 | 151,829 | 1,427 | Held |
| `bd8b3602`, with the mend of 2 | 7 | 31 | 7 | 3,055 | 151,014 | 1,164 | Held |

The faults were drawn from kills and pauses of some and of all, staggered starts, wipes, cuts in one or both directions, loss, thin links, slow disks and changes of epoch.

**Simulated, at 4 to 13 validators.** `motley` played 818 seeds on four commits, with and without lying leaders, storms, cuts, pauses and power cuts. Another 147 had only those faults, and deaths or
lost disks. None broke safety, and every cycle was answered. With liars after a storm of up to 14 s, the longest gap was 39 s. The program that drew them is not in the repository.
`motley` found none of 1 to 4, so its passing says little against aimed liars.

**The old liars** as both primaries of seven, on three seeds, as the longest cycle in seconds:

| | `split` | `drag` | `hollow` | `usurp` | `equivocate` | `slander` |
| --- | --- | --- | --- | --- | --- | --- |
| Before heads | 1.8 to 2.6 | 1.8 to 2.1 | 1.3 to 1.4 | 1.9 to 3.9 | 1.7 to 1.9 | 0.8 to 0.9 |
| Heads | 1.9 to 3.0 | 1.9 to 2.4 | 1.8 to 2.0 | 2.0 to 2.3 | 1.1 | 0.9 to 1.0 |

## Wrong guesses
- `crowd` was to bring more parcels than can be seconded. It did no more than `narrow`, since too few carriers were busy. Another test then showed that censorship, with a parcel from everyone in every round.
  Both liars hold p99 at 1.8 to 3.0 s, and have each transaction carried about three times, for as long as they lead. Nothing replaces them.
- Liars' stamps that are doubted can keep a leader from signing, but every doubt ends by itself.
- Two lone claims in lockstep were to halt the chain for good. The one run that was followed resumed after 77 s, and we did not find out why.

## Not tried
- More than 106 validators, and more than 16 for any liar but `swamp`, `crowd` and `narrow`.
- The new liars across a change of epoch, and on real processes but for `litter`.
- Power cuts on real disks, wrong clocks, and stalls of over five minutes.
- The CPU that choosing parents takes after hundreds of rounds of a stall.
- `lone_claims_on_hidden_votes_halt_nothing_in_lockstep` was not run before the mend of 3, so it may not guard it. `purge` has no test here.

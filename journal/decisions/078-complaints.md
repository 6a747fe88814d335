# Complaints in place of three judgements

**State:** in force
**Area:** ordering
**Decision:** A leader is replaced when its slot is skipped, or when a majority complain of it in their vertices.
**Cost:** It gains a fifth under liars, and is no cure.

## The problem
Under `split` and `unseat` a cycle's p99 was 3.6 s at 150 validators. Liars abstain, so an honest anchor needs the vote and the certificate of every honest validator. They then make some of those late, by having a far validator
cite a vertex that the rest must fetch. The slot stays undecided, the honest leader is replaced, and a liar gets its turn.

The schedule also had more rules than anyone could hold in mind. A leader was banned for a skip, banned if later vertices did not show enough certificates, and retired if the heights' timestamps were slow. Bans doubled, and a further rule
found a second leader when too many were banned. The slow pace, 210 ms, was a constant of the protocol that was fitted to one map.

We allowed ourselves one change of structure, which had to leave fewer rules.

## Options that we argued and did not build
- **A vote may come a round late.** It cures a late honest vote. But a lying leader can split the late votes as well, and the slot's indirect decision is then a round further off. Validators must still wait for votes, since liars can hurry the
  rounds past any fixed window. So it adds a rule and removes none.
- **Abstain only after a quorum has timed out,** as in Sailfish. That is one more hop for every dead leader, and works out much like a longer timer, which we measured below.

## What we built
The protocol replaces a primary when its slot is skipped, or when a majority complain of it in their vertices. What is worth a complaint is up to each validator, so the pace is now an operator's timer. A validator can also act on its own
complaint at once, while no height is being committed, which is just when the old judgements could not act.

That removed the judgement by certificates, the wait for certificates that it had needed, the timing by timestamps, bans and their doubling, and the rule for a second leader. Five constants left the protocol, and a validator has two more.

The open question was what to do with a leader that has just failed, in the rounds that are already scheduled for it. Cycle p99 in ms, as the mean and the worst of seeds 0 to 5. All figures are our own.

```sh
tidewater-lab measure split clique drag --validators 31 --scaled --rate 1000 --seconds 14 --fault-at-s 4 --seeds 0..6
```
| A leader that has failed is | Commit | `split` | `clique` | `drag` |
| --- | --- | --- | --- | --- |
| (the old rules) | 5326105 | 3,195 and 3,874 | 1,083 | 1,684 |
| still waited for | not kept | 3,254 and 4,404 | 1,034 | 1,624 |
| not waited for, and not cited | 19c46c7 | 4,887, and **one seed halted** | 1,034 | 1,625 |
| **not waited for** | df2e8a4 | **2,596 and 3,302** | 1,034 | 1,628 |

The last three rows were measured on one draft with switches, just before those commits, and so with the venues and liars of 5326105.

Leaving the leader uncited looked best on paper, since its slot would be skipped at once. But when the leader is honest, its vertex is also a vote that the previous anchor needs. Some validators cite it for that and some do not,
which splits the slot again. By our reading the halt was a plain bug in that variant, which refused the vertex even once it was public. It had lost on the other seeds too, so we did not mend it.

## Other timers, on the winner
| `--tuning` | `split` | `drag` | `burden` |
| --- | --- | --- | --- |
| `waits.round=220` | 2,759 | 1,245 | 1,957 |
| `waits.round=280` | 2,572 | 1,444 | 1,859 |
| **the defaults: 340, and a grace of 150** | 2,596 | 1,628 | 1,828 |
| `waits.round=480` | 3,186 | 2,354 | |
| `waits.grace=300` | 2,971 | 1,636 | |

A shorter wait helps only against `drag`, and starts the slow path more often, so we left it.

## Dead leaders
Two small rules came with it, for regions that go dark. A member of the leader set that is absent from the history is replaced, so that dead backups are not found out one at a time. And a peer that has been silent for a round and a whole
wait is not waited for. With the same command, the second took `dark-regions` from 1,429 to 1,300, and `hoard` from 1,944 to 1,799.

## Wrong guesses
- **That a longer wait would save honest leaders.** Liars use up whatever wait there is.
- **That certificates would be in one round after they were due.** Nobody waits for them any more, so under `clique` honest leaders were complained of. They now have two rounds.

## Left
It is a gain of a fifth, and not a cure. While a round needs a fetch from a far validator, some honest votes are late whatever the rule. That ends when the liars become suspects, after several seconds. We stop tuning against these liars here.

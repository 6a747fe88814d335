# Doubts in place of complaints

**State:** partly superseded by [077](077-bounded-history.md)
**Area:** ordering
**Decision:** Vertices carry accusations of peers that hide vertices, in place of evidence, fines and sentences.
**Cost:** A liar may deceive up to 61 validators for ever, and `hoard` still cost 2,784 ms.

## The problem
Against liars the first version had evidence that was passed on, messages of complaint, a throttle,
fines and sentences. A review of `4b490fc` got past all of them: none of its liars left evidence or
earned a sentence. Three of its attacks halted the chain or nearly so. The figures are the review's.
- Liars linked to one honest validator only made a round last 56 s, and nobody shunned them.
- Liars had one validator park 12,544 dangling vertices, and left. It asked its honest peers for the
  parents, used up its budget with them, and was refused for good.
- `hoard` made repair livelock, since answers came latest first and were cut at the budget.

## Repair that cannot be turned against the asker
A validator asks for a vertex's history only from a peer that sent that vertex. An honest peer has that
history, so liars cannot make anyone ask an honest peer for what does not exist. The request says what
the asker holds, and the answer comes oldest first, so every answer can be used. A request over its
budget waits and is never refused. That removes the cause of the last two halts. Raising the budget
would only have raised their price.

## One opinion, written in the graph
Each vertex has a bitmap of the validators that its author doubts: those that are idle, late or
convicted, or that talk nonsense. An author that 62 of 150 doubt is a suspect, and is cited only when
needed. So is anyone whose vertex would bring in a suspect's, or a run of old ones. Evidence, complaints,
forwarding, the throttle and fines are gone, with their messages. An author that has no link to us is
idle, so it is judged like any other.

The threshold is `f + 1 + f/4`. At `f + 1`, the liars and one honest validator that has lost a packet
could make a suspect of anyone. The price is that a liar may deceive up to 61 for ever.

## What we tried against that
Our own figures: the simulator's p99 in ms at 31 validators, from
[the runs of the liars](037-aiming-the-liars-again.md). Each column adds to the one before, and the liars
were aimed again between them.

| | Doubts alone | A peer that keeps lacking an author is sent its vertices | A parent that two have asked for is sent to all |
| --- | --- | --- | --- |
| `withhold` | 2,667 | 1,849 | 939 |
| `burden` | 2,865 | 3,417 | 1,834 |
| `hoard` | 3,061 | 2,077 | 2,102 |

Other mends went in with each, so the columns do not isolate them. `burden` got worse before it got
better, since it took a fresh liar and a fresh mule for every round.

## Wrong guesses
- **That a false doubt could only cost its author.** A liar that doubted everyone was sent everything
  by everyone, at 2.8 times the CPU. A peer that doubts more than `f + f/4` now gets nothing unasked.
  One that doubts just that many still does.
- **That relays were too small to matter.** On machines where 19 validators shared an uplink, lateness
  caused doubts, doubts caused relays, and relays caused lateness: 4,400 a second from each validator.
- **That only liars would be doubted for lateness.** Test liars with no delay at all cited honest vertices
  before those had arrived, and so had their authors doubted. It needs links 75 ms quicker than the
  honest ones, and costs only time. It is not mended.

## Left
`hoard` no longer halts the chain, but at 100 validators it still costs 2,784 ms. This part has more
rules than we would like, and is the first place to look for a cause that can be removed.

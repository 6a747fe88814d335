# Tickets travel alone, leaders always ping, laggards vote, and links are signed

**State:** superseded by [230](230-one-core.md)
**Area:** ordering
**Decision:** The next core sends a ticket outside the rounds, and signs a proof's links. It loses its exceptions for a resting leader, a validator that is left behind, and a padded proof.
**Cost:** One more kind of message, 12 pings a second to each peer of an idle leader, and 64 bytes for each link.

## The problem
[The third attack](../reviews/padding-the-next-cores-proofs.md) left three ways to cost an honest leader its term. Two of the five faults before them had come from mends, so we attacked each candidate before keeping it.

Runs are of 43 real cores beside 21 liars, in simulated time, with that review's commands. The mends were built together, and each plot aims at one of them.

## Stranded tickets
| Option | Honest winners lost to `tickets::` | To `opens_sooner`, which is new |
| --- | --- | --- |
| As it was | 3 of 24 | Not run |
| Wait for first parents only once the lot is drawn | 0 of 24 | **7 of 24**, and 1 of 60 at 16 validators |
| **Send the ticket on entering the term** | 0 of 56, at three settings | 0 of 24, and 0 of 60 |

The second was the bug page's own proposal, and passed the test that had been written for it. Liars can open a term a round trip sooner for half of the validators than for the winner. A winner that may not wait until its own lot is drawn has no parents by then, so its first anchor is late for that half.
The whole of it was one more reason to sign a plain vertex in `take_turn`: `previous.term < term && !self.is_drawn(self.config.id)`.

The cause was that a ticket needed a round, and a round needed the rival. With the message, the liveness argument no longer mentions rounds.

## A resting leader
The proposal was to ping whenever rounds come faster than the idle beat. That is one more condition on which a leader and its followers can disagree. A leader now always pings.
In 32 runs of 20 s, with leaders in four regions, no honest validator wished. Before, 5 leaders of 24 fell.

## A secret decision
The proposal was to spread the decision faster, which leaves a race. Votes stopped only to bound a laggard's memory, and rule 10 already bounds how far anyone follows. So a laggard now votes and holds within that reach, and stops holding only beyond it.
No winner lost in 24 runs at three timings, and the next commit took 0.58 to 0.83 s, as without the trick. Before, 9 of 56 lost.

## Padded proofs
Our first idea was that a proof must end at its highest vote. That is no defence, since one liar in the proof can vote for the last false link, as the plot now does. Signed links leave only the leader able to pad, and it could stall its own term anyway.
In six runs of 10 s no term ended. A lying leader's padded proof still goes into the next first anchor. We did not measure that on a narrow uplink.

## Sweeps and pace
No promise broke in any of these. The first two ran just before the last change to how long coded parcels keep a chain awake.

| Run | Seeds |
| --- | --- |
| `sim --preview core --validators 4..=31` | 1,200 from 100000 |
| The crate's `small_committees` | 1,500 from 1000 |
| `sim --preview core --epochs` | 123 from 110000 |
| `sim --preview core --rigour returns` | 158 from 111000 |
| `sim --preview core,parcels,pipeline --rigour stalls` | 60 from 112000 |
| `sim`, on the default core | 228 from 113000 |

That is too few to meet [the open bug](../bugs/ordering/a-lying-leader-outlasts-the-bound.md) that shows in one seed of 2,500. The simulator's runs had the new promise `right_convictions`, which caught a planted false conviction at once.

In `measure standard dark-leader away+drip --validators 16 --rate 1000 --seconds 20 --seeds 1..4 --preview core`, simulated cycle p99 was at worst 719, 1,321 and 728 ms, where it had been 716, 1,312 and 729. Memory was the same.

## Wrong guesses
- The first version of `opens_sooner` found nothing in 60 seeds. Its liars showed the winner term 0, as one that rejoins does, so the winner waited for no ticket of theirs and drew the lot at once.
- We took the life of a logged stripe for `Order::HORIZON`, and [the test of draining](../bugs/ordering/a-resting-chain-drains-slowly.md) failed until the spare rounds were counted.

## A test that had passed by luck
`epochs::the_committee_changes_under_every_liar` failed under `scatter` once the new messages had redrawn its seed. Each of the council's few decrees asks for a change at odds of one in two, and none had.
The test now demands the change in the first seed whose council asks for one.

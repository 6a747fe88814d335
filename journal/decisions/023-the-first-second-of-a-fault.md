# The first second of a fault

**State:** superseded by [038](038-doubts.md)
**Area:** ordering
**Decision:** Validators shun peers that make them fetch, to shorten the first second of a fault.
**Cost:** A sentence that expires is a second onset.

## The problem
With everything working, p99 was 0.8 s. With 49 killed it was 1.65 s, and with 49 lying it was 4 s
on 19 machines and ran one machine out of memory. The per-second timeline put the crash's whole
excess in the second of the kill. We added a debug line at each quorum, proposal and commit
(`TIDEWATER_LOG=tidewater_validator=debug`) and read them region by region.

All figures are our own, at 150 validators on 19 machines of 8 cores, one run each, seed 1. The runs
are short, so the fault weighs more in their p99 than in a run of 70 s.

## A crash
The trace showed two things. The dead had sent their last vertices to near regions only, so far ones
spent a round trip fetching them. And with exactly 101 left, a slot needs every one of them to agree:
one validator that gave up on a vote after 75 ms left its anchor undecided, for 770 ms.

- When a link goes, each holder **forwards** that author's last two vertices to 24 peers (6 if large).
- A **long grace** applies where giving up would leave a slot in the balance: an anchor that others
  are seen to cite, or votes that could still make a certificate.

| `crash` | p99 ms | Longest stall ms | Slots decided indirectly |
| --- | --- | --- | --- |
| Before (25 s) | 1,621 | 767 | some |
| After (22 s, on a slower build) | 1,056 | 368 | none |

The moment of the kill now stands at most about 150 ms above the steady state after it.

## Liars
| `liars` | p50 / p99 ms | Stall ms | Sent kB/s |
| --- | --- | --- | --- |
| 1. As first written (40 s) | 1,568 / 3,957 | 2,106 | 6,807 |
| 2. Muting keeps vertices; complain after one fetch (40 s, slower build) | 795 / 2,677 | 1,318 | 3,822 |
| 3. Whole histories in one answer; complain of the idle (40 s) | 694 / 1,452 | 630 | 3,398 |
| 4. Also sentence accomplices (45 s) | did not finish; 400 to 800 ms a round | 3,219 | |
| 5. Without 4; chase all but the sentenced (45 s) | 672 / 1,427 | 673 | 2,942 |
| 5 again, seed 2 | 665 / 1,395 | 559 | 3,020 |

1. **We were inducing our own pulls.** A peer that sent one malformed message was ignored for 5 s,
   vertices included. Others went on citing those vertices, so we fetched them, every round. Now a
   muted peer's vertices are still taken.
2. **A sentence that expires is a second onset.** Withholders were shunned for 10 s, and 10 s later
   the worst stall came. An author is now shunned for as long as it owes us a vertex.
3. **Depth cost a round trip a level.** The liars keep citing each other, and build a private graph
   30 rounds deep. When one honest validator accepted a piece of it, everyone had to walk down it. A
   request now says which slots the asker holds, and the answer brings the rest. Also, a withholder
   whose vertices were never fetched with success was never complained of, so three rounds without a
   usable vertex is now a complaint by itself.
4. **The loser.** Eighteen well-behaved liars go on citing the shunned, which costs everyone a fetch
   a round. We sentenced any author that did so four rounds running, unless more than `f` did (in
   4a7f5e3, removed in 4ff4011). But an honest validator cites the shunned when it has no quorum
   without them. Once a few honest ones were sentenced, more had no quorum, and it fed on itself: the
   logs name over 60 honest validators. The simulator found the same in 1,500 seeds. The lesson is
   that with `f` liars there is no room for one false conviction, so only proof, or an author's own
   omission, may earn a sentence.

## Forty-nine equivocators
The mixed workload has six. With all 49 equivocating the chain stopped: 107 lines unanswered after
12 s on one machine, at 16 MB/s a validator. The simulator had passed this at 150, since it charges
nothing for bytes.

It was a circle. A vertex that cites twins must be repaired by each peer, so it is accepted late.
After 250 ms without an honest quorum, validators fell back on citing everything they held, which was
mostly equivocators. And each of 100 answers to "which twins?" carried the same twinned history, until
the budgets that bound liars starved the honest.

Now the fallback takes only as many of the shunned as it needs, and waits 1.5 s first while an honest
quorum is seen to be under repair. Those answers leave out twins' twins, and no more than three peers
are asked about one vertex. The same run then answers every line: p99 3.3 s, a stall of 1.4 s, and
rounds back to 165 ms after four seconds.

## A second try at the accomplices
If they cannot be sentenced, perhaps their vertices can be passed over one at a time, with no memory
to feed on itself: a vertex that cites an outcast is cited only if the quorum needs it (4c95fb3, removed
in bbff3a9). It lost everywhere.

| `liars`, p50 / p99 ms | As it was | Passing them over |
| --- | --- | --- |
| 19 machines, 45 s, seed 22 | 673 / 1,426 | 788 / 1,589 |
| 19 machines, 45 s, seed 2 (the first figure is from an earlier build) | 665 / 1,395 | 775 / 1,843 |
| One machine, 70 s, seed 21 | 679 / 1,458 | 769 / 4,134 |

We had guessed that the fetches were what slowed the rounds. They did fall, by a quarter. But without
those eighteen, every round must wait for the very last honest validator, and that costs more.

## What is left
An equivocator that is an anchor when it starts splits its votes, and nothing can decide that slot
in under three more rounds. Until the schedule drops them, shunned anchors must still be cited, which
the design demands for liveness and which we kept. And the accomplices' fetches remain: about 35 a
second at each validator, and rounds of 130 ms in place of 108.

# Copies after a stall

**State:** in force
**Area:** mempool
**Decision:** A standby starts its hold again after a stall, and the client no longer forces a late batch to be proposed.
**Cost:** A batch that meets both a stall and a censor waits one more hold.

## The problem
The first `partition` run at full size (150 validators, 20,000,000 accounts, 40,000 tx/s) never
recovered from cutting off 50 validators for 3.3 s. Validators grew to between 660 and 1,000 MB, and
the kernel killed the lab for lack of memory. The same scenario passed at 7 validators and 1,000
tx/s, which is why the tests had missed it.

A venue escapes a validator that sits on its batch by giving it to standbys, who propose it unless
they see it in the graph in time, and then to more and more validators. During a stall nothing is
seen in the graph. So every hold ran out, every overdue batch was sent on with orders to propose it
regardless, and at the heal they all did, in one round. I take the rest to be a loop: the swollen
vertices slowed the rounds, which made more batches overdue.

To see it, the report now counts transactions that were ordered only to be dropped.

## The fix
- A standby starts its hold again when its own proposals are more than 500 ms apart. It does so
  three times at most, or a network whose every round is that slow would never escape a censor.
- The client no longer orders an overdue batch proposed regardless. A standby already proposes one
  that it saw and that was not ordered within three rounds.
- Each further validator stands by 100 ms longer than the one before.

The alternative was to run holds on a clock that only proposals advance, by at most about a round
each. It needs no threshold for a stall, but it also lengthens every escape when rounds are merely
slow, as they are under liars. It was not built. The price of the choice is that a batch that meets
both a stall and a censor waits one more hold.

## Figures
My own, one run each. `generate partition --seconds 30`, which has two cuts of 3.3 s.

| | Committed | Ordered and dropped | Largest validator | First receipt after each heal |
| --- | --- | --- | --- | --- |
| 40 validators, 100,000 accounts, 20,000 tx/s, busy machine: before | 609,518 | 789,391 | 184 MB | 939 and 332 ms |
| after | 609,518 | 16,604 | 92 MB | 126 and 43 ms |
| Full size: before | | | out of memory | |
| after | 1,219,035 | 62,818 | 379 MB | 428 and 165 ms |

I expected `restart-all` to gain as much, and it gained nothing: 37,652 copies before and 36,583
after, at 40 validators. Dead validators collect no batches, so there was no storm to prevent.

`crates/validator/tests/validator/standing_by.rs` has the case: five copies before, one after.

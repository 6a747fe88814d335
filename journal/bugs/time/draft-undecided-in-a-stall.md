# A draft that came in time stays undecided through a stall

**State:** open
**Cost:** none yet

## How it showed
The design admits it, and a review listed it as a broken promise. A co-signed trade reaches the validators just before a stall. It can settle when the stall ends, long after its deadline, and liars can choose whether it does.

## The cause
The first height after a stall may have an anchor, and so a time, from before it.

## What is left
All of it. That anchor may have been committed, and its receipt given, by validators that are now cut off. The others cannot tell that run from one in which nobody committed it, so they must decide it from the graph alone, whatever their clocks now say.

No rule can do better. Take a run in which one validator gives the receipt in time, on the last signature that it needs, and is then cut off while the rest stall. Take the same run with that one message lost, so that the draft is open everywhere at its deadline.
The rest are a quorum and must go on. They see the same in both runs, and must keep the first run's receipt. A further round of votes only moves the last message. A liar that holds such a message chooses the run.

What is kept: the draft was with an honest validator by its deadline, and its height's time is before it. [A batch that came later](stall-revives-a-lapsed-pledge.md) never runs at that time.
[Refusing every open draft after a stall](../../decisions/097-a-time-that-heals.md) only narrowed the moment, and ended good trades.

## The test
`a_draft_that_is_open_at_its_deadline_does_not_settle_after_a_stall`, in `crates/validator/tests/validator/drafts.rs`, is expected to fail.

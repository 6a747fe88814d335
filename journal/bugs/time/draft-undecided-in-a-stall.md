# A draft that came in time stays undecided through a stall

**State:** open
**Cost:** none yet

## How it showed
The design admits it, and a review listed it as a broken promise. A co-signed trade reaches the validators just before a stall. It can settle when the stall ends, long after its deadline, and liars can choose whether it does.

## The cause
The first height after a stall may have an anchor, and so a time, from before it.

## What is left
All of it. That anchor may have been committed, and its receipt given, by validators that are now cut off. The others cannot tell that run from one in which nobody committed it, so they must decide it from the graph alone, whatever their clocks now say.
[Refusing every open draft after a stall](../../decisions/097-a-time-that-heals.md) only narrowed the moment, and ended good trades.

## The test
`a_draft_that_is_open_at_its_deadline_does_not_settle_after_a_stall`, in `crates/validator/tests/validator/drafts.rs`, is expected to fail.

# A draft that came in time stays undecided through a stall

**State:** limit. What is left of it is among [the limits](../../../docs/known-issues.md#limits)
**Cost:** none yet

## How it showed
The design admits it, and a review listed it as a broken promise. A co-signed trade reaches the validators just before a stall. It can settle when the stall ends, long after its deadline, and liars can choose whether it does.

## The cause
The first height after a stall may have an anchor, and so a time, from before it.

## What is left
All of it. That anchor may have been committed, and its receipt given, by validators that are now cut off. The others cannot tell that run from one in which nobody committed it, so they must decide it from the graph alone, whatever their clocks now say.

**No rule can decide it by its deadline.** Take a run in which one validator gives the receipt in time, on the last signature that it needs, and is then cut off while the rest stall. Take the same run with that one message lost, so that the draft is open everywhere at its deadline.
The rest are a quorum and must go on. They see the same in both runs, and must keep the first run's receipt. A further round of votes only moves the last message.

**Nor can any rule deny liars the choice.** Take the first run one step at a time, from before the draft is sent until its receipt. A step is one validator taking one message or timer.
After each step, imagine a stall until past the deadline, and then the same fair schedule with everyone honest. A stall before the first step must end with the draft expired, since no validator held it in time. One after the last must end with it settled.
So there is a step before which it expires, and after which it settles. That step changes one validator's state, and what that validator sends. If it lies, it takes the step in private, and sends nothing.
When the stall ends it goes on from either state, as an honest validator would. Nobody can tell either run from the honest one, so it has chosen the outcome after the deadline.
Drawing lots does not help: the chance of settling goes from 0 to 1 over those steps, so some step changes it.

What is kept: the draft was with an honest validator by its deadline, and its height's time is before it. [A batch that came later](stall-revives-a-lapsed-pledge.md) never runs at that time.
[Refusing every open draft after a stall](../../decisions/097-a-time-that-heals.md) only narrowed the moment, and ended good trades.

## The test
`a_draft_that_is_open_at_its_deadline_does_not_settle_after_a_stall`, in `crates/validator/tests/validator/drafts.rs`, is expected to fail.
So is `a_liar_cannot_choose_after_a_stall_whether_a_draft_is_in_time`, in `crates/consensus`, where the step is a liar's acknowledgement.

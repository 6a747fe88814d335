# A private chain answered almost no read while its heights were slow

**State:** unconfirmed
**Cost:** none yet

## How it showed

In one recorded storm on an overloaded machine, with about one height a second, almost no read of an account was answered for four minutes, while payments went on. Most refusals said that too many questions were waiting. It was not reproduced by itself.

## The likely cause

The API gives a question up after 3 s and leaves it in the validator's queue, where a repeat goes behind it. Once that queue is 3 s long, every answer comes after its caller has gone. Or a question took over 3 s to be ordered even with no queue.

## What is left to try

Slow a chain to that pace, and tell the two apart. Serving an asker's newest question first would mend the first. The second needs a wait that follows the chain's pace.

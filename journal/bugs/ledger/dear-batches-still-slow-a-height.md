# A height of dear batches may still take eight times as long as a plain one

**State:** unconfirmed
**Cost:** none yet

## How it showed

After [heights began to ration dear batches](../../decisions/628-a-height-rations-dear-batches.md), the worst full height took 1.1 s and a plain one 0.13 s. That was one run on an overloaded machine, and the plain trades mostly failed, so hashed little.

## What is left to try

Measure both on a quiet machine, and then the waits of honest venues beside lying carriers that send such batches. If the gap is real, make a wide `settle` read its profiles as a `net` does.

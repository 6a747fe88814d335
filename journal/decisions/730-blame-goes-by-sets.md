# Blame for late vertices goes by sets of authors

**State:** in force
**Area:** catching-up
**Decision:** The search for the late vertices beneath one that has waited works on sets of authors, and stops once more than `f` are late.
**Cost:** Of several twins in a late slot, only the first that is met has its history searched.

## The problem
A validator accuses the author of a vertex that came long after one that cites it. For each vertex that had waited, it walked every late vertex
beneath, and looked up each of their parents in a tree. After an absence, a thousand vertices have waited on a thousand late ones with a hundred parents each.
The result was then thrown away, since more than `f` were late.

A real validator's ordering thread computed for [2.4 s of its first 4](../measurements/where-a-returns-time-goes.md). `perf` on five returning validators of 110 put 28% of
all their samples in two functions of that tree. Afterwards the largest entry was the check of signatures.

## The options
- **Sets, and an early end.** Taken. It accuses the same authors. Alone it took [the median return from a pause](../measurements/returns-at-150-on-one-machine.md) from 4.1 to 5.9 s down to 1.3 to 1.7.
- **Accuse nobody for a while after a return.** Not built. A returning validator does accuse honest peers whose links came up later than others, once 28 of 100. But in the simulator's
  `churn` the suspects were no more than those that were away or lying, and a validator from which liars hide vertices needs its accusations to be sent them.

## A wrong guess
We took a return for a matter of round trips, built two changes for that, and wrote that the thread had mostly waited. Checking that sentence against
the timeline found this. The simulator charges nothing for the walk, so it showed returns from a pause of 0.8 s where real ones took 4. For the same reason no test counts this work.

# In a long stall, a few quick rounds follow each new link

**State:** in force
**Area:** ordering
**Decision:** After a link comes up, 12 rounds pause for 2.7 s at most. No round is hurried before the stall is as old as the pauses of all but its last 24 rounds.
**Cost:** A round can take a seventh of the stall's length, where it took a fourteenth. No format changes, and any `f + 1` validators with the rule draw the others along.

## The problem

[A long stall ended slowly](../bugs/ordering/a-long-stall-ends-slowly.md) unless operators restarted a quorum with a setting. Quick rounds cannot be had freely, since the graph holds only 848 undecided ones, and 950 among 150.

## The options

None but the last was built.

- **Quick rounds while later slots commit.** Liars spoil every third round, and the first slow round must still be waited out.
- **A count: 24 quick rounds after 64 slow ones.** A restart forgets the count. One validator in a crash loop and `f` liars are `f + 1`, and would use up the graph.
- **A signal from the operator.** It needs people, who have the setting.
- **A limit by the stall's age.** Taken. The age is the validator's stamp, which a majority's clocks bound, less the last certified header's time. So it outlasts a restart, and time with no quorum counts too.

However often liars link, the graph lasts for over a century, and the pause still grows without end, as liveness needs. Tests add up the pauses for both, and for the seventh.

## What is left

Liars can spend the quick rounds just before the cause goes. Two links in a row do the same by chance, if the stall outlasts both. Each slow round earns two thirds of a quick one back. `hurry_after_start` stays for that case.

If a majority's clocks are decades fast, the age sets no limit, and liars that keep linking could use up the graph in an hour.

## A wrong guess

The first test of spent rounds froze time for 12 hours between rounds, and found hundreds of quick ones. That time had paid for them.

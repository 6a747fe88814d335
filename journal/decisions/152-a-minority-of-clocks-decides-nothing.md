# A minority of clocks decides nothing

**State:** partly superseded by [174](174-confirmations.md)
**Area:** ordering
**Decision:** A batch with a deadline needs timely acknowledgements from a majority. A validator keeps its peers' clock readings until better ones come.
**Cost:** Such a batch needs 76 acknowledgements of 150, and not 52 to 67. It waits whenever no majority is near with clocks that are not fast.

## The problem
A majority said what time it was, but `f + 1` could say that a batch [had come in time](../bugs/time/late-slow-clocks.md). And a lost link [took a wrong clock's correction away](../bugs/time/minority-clocks-leap-after-a-pause.md).

## The options
| Option | Verdict |
| --- | --- |
| The client withdraws a cycle that is late by its own clock | It leaves co-signed drafts open, since anyone may send those. |
| **A majority of timely acknowledgements** | Chosen. Any majority has a right clock, whoever hears whom. |
| The time rises only to a stamp that a majority of all have reached | An anchor may have only a quorum of parents, so `f` liars could then stop the time, and every deadline with it. |
| A validator that hears no majority takes the lowest clocks that it hears | Right clocks would then follow a slow minority, and make up the timely majority. |
| Sign nothing until a majority agrees | Clocks that all differ would stop every payment. |
| **Keep old readings, and wait up to 2 s for each new link** | Chosen. |
| **The earlier of two middle stamps** | Chosen. With the majority rule a time that is behind only delays. At five validators no minority can now raise the time, even unheard. |

## What cannot be had
Among four, with one dead, two slow clocks beside a right one are the same run as two right clocks beside a fast one. The batch is late in the first and good in the second, so one of the two must give. [It waits in both](../bugs/time/one-fast-clock-stops-deadlines.md).

Among seven, three fast validators that start while two right ones are out of reach see three clocks against two. That is the same run as three right clocks, two liars and two that are slow to answer, in which the time must follow the three.
So a wrong clock that has never heard the right majority still counts. The setback that follows ends open deadlines early, and lets nothing commit late.

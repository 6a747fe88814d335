# Books have a time that never falls

**State:** in force
**Area:** clients
**Decision:** A height is booked at the highest time so far. After a leap of over a minute the indexer waits until its own clock gets there, or until a setback undoes the leap, and then books those heights at the setback's time.
**Cost:** While the validators' clocks are far ahead, the books stand still. An indexer with a slow clock waits that long after each stop of the chain. In three rare cases books that are made again get other times.

## The problem
The chain's time can now be set back, and a statement is a span of time over rows that never change. Booking each height at its own time puts a later payment in an earlier day, which may be closed.
Booking at the highest time so far leaves the books a year ahead after a minute of clocks that were. [The design](../designs/time.md) has the rule, as T6, and a model of it.

## Where the design broke
Its model has one spell of wrong clocks, which ends exactly right. We found three other cases by reading, and the first two have tests of their own.

| Case | The design's rule | Now |
| --- | --- | --- |
| The setback lands a little before the leap began | It is not inside, so the indexer waits a year. | It counts if the indexer's clock has not reached the leap. The heights get the last booking time. |
| The clocks are put half right, and then right | The books go half a year ahead for good. | The first setback's time is a leap too, and waits in the same way. |
| The chain's first height leaps from 1970 | Any later setback to before the chain began lands inside it, and books made again put all history there. | That leap counts only if the clock has not reached it. |

Counting every setback that lands before a leap would be simpler. But then one later spell of slow clocks would, on re-indexing, flatten everything since the chain's first real stop.

## Looking ahead
Holding the heights in memory has no bound, and reading the whole log twice doubles the time to index. `setbacks` never falls, so the indexer compares the latest header's with the leap's, and
finds each setback by bisection: about 30 headers in a billion. After an ordinary stop that is one read of the latest header. Exported history is searched in the same way.

## Tests
The mutants `booking-time-falls` and `leap-booked-at-once` each fail a test of `crates/books`.

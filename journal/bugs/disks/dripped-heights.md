# A liar that alone holds certified heights can stretch a start by 30 s for each

**State:** no bug: to wait for a certified height is the only safe course
**Cost:** none

## How it showed
In memory, with four validators. Three went back to images. The fourth showed a far certificate, and served one height every 20 s. After five minutes the three had signed nothing.

## The cause
[A start waits for a far certificate](images-contradict-a-peer-without-vertices.md) until no height has come for 30 s.

## Why no rule can mend it
An honest peer on a bad link sends the same messages at the same times. A rule that gives up on the liar gives up on that peer too, and contradicts receipts that it was still handing over.
A limit on the whole wait, or on the last heights, would do just that.

The liar must hold heights that the honest can neither fetch nor order from their own disks. By reading that takes more than `f` faults, or is one of the last 64 heights before a crash, whose deciding vertices were never synced.
Operators can end it by a hand-over that gives up those heights.

## The test
In `crates/validator/tests/validator/images.rs`, `a_start_waits_for_as_long_as_a_lone_peers_heights_come` demands the wait. An expected failure once demanded the opposite of the same run. A review of the design had it removed: the heights are certified, whoever holds them, so to sign would [contradict receipts](images-halt.md).
`heights_that_the_honest_can_order…` shows that a liar which merely holds far certificates alone delays a restart by under 3 s.

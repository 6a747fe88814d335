# A venue that had lately used the API's workers much got none while others kept them busy

**State:** mended
**Cost:** while the API's workers are all busy, one job in four goes by arrival, so a light user may wait for one more job

## How it showed
An honest venue read a large height from one real validator for 8 s. Then sixty hostile venues began to ask for it, within their rates, and the honest one handed in 8,000 payments.
That cycle took 22.6 s, where it usually takes 0.2.

## The cause
[The fix for crowded workers](venues-crowd-the-workers.md) always served the party that had had least. So a large venue waited until every hostile party had had as much as it, and its other requests waited behind that job.

## The fix
One place in four goes to whoever has waited longest. Each party has one job at a time, so nobody waits for over four jobs for each party.

In the same case the median cycle was 1.1 s, and the slowest 1.4. A venue that had read nothing had a median of 0.2 s beside thirty, before and after. Each figure is from one run, on a busy machine.

## The test
`a_large_venue_is_not_starved_by_thirty_that_have_each_had_less_from_the_workers`, in `crates/api/src/quota/tests.rs`.

## What is left
That 1.1 s is far past the aim of 1.5 times the usual wait, and is part of [an open bug](reads-wait-beside-hostile-venues.md). A read key is a party of its own, so read old heights with one.

# Twelve venues that asked for large heights made another's cycles wait over four times as long

**State:** mended
**Cost:** while the API's workers are all busy, a party that has lately used them much, such as a reader of old heights, goes last, three times in four

## How it showed
Hostile venues made a height of 15 MB in JSON, on 13 real validators. They and their readers then asked one validator for it again and again, within their rates.
An honest venue handed that validator cycles of 5,000 payments. Each figure is from one run, on a busy machine.

| Hostile venues | Median cycle, ms: before | After |
| --- | ---: | ---: |
| None | 203 | 201 |
| 3 | 211 | not run |
| 12 | 908 | 305 |
| 30 | not run | 260 |

## The cause
A submission of over 32 KiB is parsed by one of three workers, which took jobs in order of arrival. Each party has one job at a time, but nothing limited how many parties were ahead.

## The fix
[The party that has lately had least](../../../crates/api/src/quota/line.rs) from the workers goes first. Past work fades by half in 20 s. That [starved large venues](small-users-starve-a-large-venue.md), so one job in four now goes by arrival.

## The test
`a_venues_job_goes_ahead_of_those_of_thirty_that_keep_the_workers_busy`, in `crates/api/src/quota/tests.rs`.

## What is left
A job still waits for one that is running to end. And a party's first large job looks like anyone's: beside 30 venues the slowest cycle took 2.6 s. Both are part of [an open bug](reads-wait-beside-hostile-venues.md).

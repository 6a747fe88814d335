# A client that started in an outage missed the validators' restart

**State:** mended
**Cost:** none

## How it showed

In an independent check, a gateway was started while the validators were down. Three seconds after they were back, it answered a given-up id as `repeated`, and paid nothing.

## The cause

A canvass that reaches nobody confirms the epoch for ten seconds, or until `f + 1` connections end or are made again. A first connection did not count.

## The fix

It counts if a dial has failed before it. Until the client has dialled again, it still answers from its journal.

## The test

`test_a_gateway_that_starts_in_the_outage_learns_what_was_given_up` in `check/migration/test_venues.py`.

# A submit with a replaced key waited out its timeout

**State:** mended
**Cost:** none

## How it showed

In [an independent check](../../reviews/the-check-at-97e22ac3.md) it ended as `unanswered`, with the advice to run it
again. A later test of the clients found the same for a `Venue` whose client had a read key.

## The cause

A delivery took no refusal of the key as final.

## The fix

It now ends when a quorum refuses the caller. That alone had been tried, and failed, because a test chain serves
strangers. So a refused signature also has the client ask for hand-overs, and hold its key against the newest charter.

## The test

`a_venue_whose_key_has_been_replaced_is_told_so` in `crates/cli/tests/venue`, and `test_venues.py` in `check/guards`.

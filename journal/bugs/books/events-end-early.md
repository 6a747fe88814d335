# `/events` said that a reader had caught up when it had not

**State:** mended
**Cost:** each request takes one commit longer, and 6 s on a stalled chain

## How it showed

An independent test of the clients found it by reading. With the nearest validators behind, a page said `more: false` and lacked a committed payment. The cursor was right, so the next page had it.

## The cause

The end was the highest height of `f + 1` validators, who may all be behind.

## The fix

The end is the present, as for every other read. If the chain does not commit, nothing can show the present, and the page says `"current": false`.

## The test

`the_nearest_validators_cannot_end_the_events_early_by_being_behind`, in `crates/cli/tests/following`.

# Stalled cycles held up a finished id, and a reader kept a stuck Python call waiting

**State:** mended
**Cost:** none

## How it showed

Independent tests found both by reading. With 1,024 cycles stalled, a repeat that needed only the journal waited for room. A Python call never lost patience while its client also read the chain.

## The cause

All calls shared one limit, and any verified height counted as progress.

## The fix

Finished ids have a limit of their own. Heights count as progress only while a draft is being watched. Other cycles' receipts still count, since a call may be queued behind them.

## The test

`a_finished_id_is_answered_however_many_cycles_are_stalled` in `crates/cli/tests/following`, and `test_a_call_that_gets_nowhere_loses_patience_beside_a_reader` in `sdk/python/tests`.

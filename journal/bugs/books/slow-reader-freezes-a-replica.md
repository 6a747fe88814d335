# A paused `books statement` stopped a replica

**State:** mended
**Cost:** none

## How it showed

An independent test of [the fix for failovers](failover-misstates-balances.md) piped a statement to a reader that paused. The replica fell 31 s behind, and then ended the session.

## The cause

That fix wrote the lines while it held its snapshot.

## The fix

Lines are read 4,096 at a time, each part in a checked snapshot of its own, and written between those.

## The test

`a_long_statement_is_whole_and_holds_no_snapshot_of_postgresql_while_it_is_written`.

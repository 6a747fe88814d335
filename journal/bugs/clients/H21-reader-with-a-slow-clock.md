# H21: One liar keeps a reader of the log as far behind as its clock is slow

**State:** no bug
**Cost:** none

## How it showed
By reading, in [the page on slow liars](../../decisions/073-a-liar-that-serves-the-truth-slowly.md). The Rust reader stays with a validator while its heights are at most 3 s old by the reader's own clock.

## Why it is no bug
Every height that the reader gets is true and in order, and nothing promises how soon. A stream of the log is never taken for [the present](../../../docs/promises.md).
The lag cannot grow past the clock's error and those 3 s, and setting the clock ends it.

## The test
`a_liar_keeps_a_reader_behind_by_no_more_than_its_clock_is_slow`, in `crates/client/src/log/rotation.rs`, pins that bound.

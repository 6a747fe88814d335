# Cursors and `verify` believed a hand-over that had lost payments

**State:** partly mended
**Cost:** None.

## How it showed

A review of the design found it. Old images went through a plain hand-over. A cursor that had read a later payment went on in silence, and a receipt of the lost side below the base verified.

## The cause

Nobody checked a hand-over's claim to give nothing up.

## The fix

`Chain::fate` holds a header against the base: its digest, its parent's and its position. One that contradicts a plain hand-over is a fork, for `verify` once its certificate holds. A cursor also compares its marks with the chain's own headers.

Offline, a lost receipt still verifies if it is two or more heights below the base, and the kept side has reached its position. [Decision 160](../../decisions/160-a-reader-keeps-marks.md) says why.

## The tests

`crates/cli/tests/following/cursors.rs`. The last is expected to fail.

# An abandoned net kept the next net out, past its cut-off

**State:** mended
**Cost:** none

## How it showed

Two independent tests each killed a `submit --net` during its upload. The next large net, of that venue or another, waited 25 s on an idle chain, and with a cut-off ended as `too_late`.

## The cause

One slice reserved places for its whole net, and an idle net kept them for 512 heights.

## The fix

Nothing is reserved, and [the room goes to the nets that should end soonest](../../decisions/179-the-net-that-ends-soonest-goes-first.md).

## The test

`abandoned_nets_give_way_to_the_next_of_any_venue`, in `crates/ledger/tests/nets/gathering.rs`.

# On the next core, liars and two lost disks can halt the chain

**State:** gone, with [the code that had it](../../decisions/230-one-core.md)
**Cost:** none yet

## How it showed
A review of the design predicted it. Among ten simulated validators with three liars, nothing then committed in 60 s, although a quorum still voted.

## The cause
A proof needs only `f + 2` holders, of which `f` may lie. Every later anchor must follow the proved one, and nobody has what that pins.

## The fix
None has been tried.

## The test
The one test of `crates/ordering/tests/ordering/lost_holders.rs` is expected to fail. It first shows that the chain goes on with one lost disk, or with two and no proof.

# A fork that nobody reported lifted a suspension past its councillor

**State:** mended
**Cost:** A councillor whose suspension others have lifted, or whose decree never passed, must say so with `--waive` at a restart.

## How it showed

An independent test suspended a thief on one side of a fork, and restarted from the other, with no report of the first. The councillor who had signed the suspension signed the plan, and the thief reopened.

## The cause

A councillor took its decree for decided if the base had reached that serial. The other side of a fork uses the same serials.

## The fix

It judges only by the state that the plan begins with.

## The test

`a_suspension_is_demanded_although_the_base_has_used_its_serial_unless_it_is_waived` in `crates/hand-over/tests/hand_over/picking.rs`.

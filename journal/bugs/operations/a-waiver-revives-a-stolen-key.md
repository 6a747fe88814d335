# `--waive` brought a stolen key back

**State:** mended
**Cost:** A councillor may need several waivers, and gives them again for a new plan.

## How it showed
In an independent test of the operators' tools, one decree suspended a stolen key and replaced it, and a restart lost it. The councillor was asked whether it had begun an epoch, truly said no with `--waive 1`, and so dropped the suspension unasked. The same happened with two suspensions that were signed in advance, and shared a serial.

## The cause
A waiver forgot every note with that serial, in any epoch, for good.

## The fix
Each note that a plan does not honour is an objection with a name of its own: its kind, its subject and its decree's digest. A waiver silences that one, for that plan. A bare serial still serves if it can mean only one thing.

Three more of the kind were found by reading, and mended:
- A later suspension replaced the note of an earlier one, so to waive the later forgot both.
- A waiver outlived a plan that was abandoned, although the suspension could then still pass.
- A lost `rekey` or `remove` had no note but that of its epoch.

## The test
`test_a_waiver_silences_one_objection_to_one_plan` and `test_waiving_a_later_suspension_does_not_forget_an_earlier_one` in `check/guards/test_rights.py`.

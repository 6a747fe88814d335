# `sign` told an intact folder that it had lost data

**State:** mended
**Cost:** none

## How it showed

An independent test of the fixes to signing chose a base 20 empty heights back. With no reports at hand, `sign` failed as `reports_missing`.

## The cause

[The new check](lying-drafter-outvotes-the-holder.md) looked from the plan's base, and took any later height for a gap.

## The fix

It looks from the folder's own end.

## The test

`an_intact_folder_needs_no_reports_for_a_base_below_its_last_height` in `crates/hand-over/tests/hand_over/reaching.rs`.

# `export-accounts` wrote balances that a hand-over may have undone, and left out its suspensions

**State:** mended
**Cost:** An export with a whole quorum out of reach needs `--trust`.

## How it showed

Independent tests of the operator's tools and of the fixes to recovery noted both. A validator that had missed a `--give-up` gave its own side's balances. And an export at a base let a suspended thief pay on the successor.

## The cause

Only the report said `anchored: false`, and the file outlives that. A hand-over's changes enter the state with the next height.

## The fix

The export fails if the validators that do not confirm the epoch are a quorum. Demanding a quorum's confirmation would end every export from a stalled chain, which is promised to work. So with fewer, it rests on their word, and still says that it is not anchored. At a base, the council's decisions are those after the hand-over.

## The test

`test_no_balances_are_exported_that_a_hidden_hand_over_may_have_undone` in `check/migration/test_tools.py`. `test_an_export_at_a_base_has_the_suspension_that_its_hand_over_made` in `check/guards/test_successors.py`.

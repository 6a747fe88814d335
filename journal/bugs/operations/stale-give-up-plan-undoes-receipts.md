# A plain `migrate all` carried out a cancelled `--give-up`

**State:** mended
**Cost:** none

## How it showed

An independent test of the operator's tools cancelled a `migrate all --give-up`, ran the chain on, and later ran a plain `migrate all`. It exited with 0, and undid every receipt since.

## The cause

`migrate all` took up any plan that an earlier run had left, and never compared it with its own arguments. A signer skipped every check of the base if the plan gave heights up.

## The fix

The file now holds the arguments. It is taken up only by the same ones, and only while a folder is bound to it. Otherwise it is removed, or the command fails with `hand_over_under_way`.

A signer refuses a plan whose token its folder no longer holds, if it has a later height. `apply` refuses too if the validator has run and paid since its report, as after a seal was removed by hand.

No command reads the other files that a step leaves, unless they are its arguments. An old report gives a plan that is refused in the same way.

## The test

`test_a_cancelled_give_up_is_not_carried_out_by_a_later_command` in `check/migration/test_recovery.py`, and `a_plan_that_the_chain_has_outrun_is_neither_signed_nor_applied` in `crates/hand-over/tests/hand_over/consent.rs`.

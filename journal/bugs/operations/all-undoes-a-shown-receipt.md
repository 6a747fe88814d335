# `migrate all --give-up` undid the receipt that it was given to check

**State:** mended
**Cost:** `all --give-up` needs `--absent` for each validator whose config it lacks. Any plan that undoes a `--receipt` needs `--discard-to`.

## How it showed
An independent test of the operators' tools lost two disks while a third validator was down, and left the only holder's config out of the command. It sealed and converted three folders, undid the receipt, and exited with 0.

## The cause
`all` judged the plan with no first-hand reports, so nobody counted who was absent. And a shown receipt only set `leaves_out`, a warning for a review that this command does not have.

## The fix
`all` holds its plan to the reports that it has just made, by the code that `sign` uses. A plan now names the newest shown receipt that it undoes, and every signer demands consent for that, even if all have reported: [an export or an unseated folder](../../decisions/570-a-restart-takes-whatever-proves-itself.md) may still hold it.

`all --height` still consents to the heights above it, as its help has always said, but no longer to a `--receipt` among them.

## The test
`test_all_demands_the_consent_that_the_separate_steps_do` in `check/guards/test_survivors.py`.

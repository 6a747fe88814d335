# Three old images could draft a plan that claimed to give nothing up

**State:** mended
**Cost:** A plain `draft` or `all` needs `--absent` for a validator that was running at the stop and gives no report, beyond `f / 4` such.

## How it showed
A review of the design found it beside the fork of a cold start. Images look whole and drained, and three of four are a quorum. After their hand-over a start awaits only its signers, so it went round that wait too.

## The cause
Only the signers of a `--give-up` counted the validators that had not reported.

## The fix
`draft` and `all` apply the rule of a cold start. They await each author of a vertex in the reporters' graphs, or everyone if there is none, all but `f / 4`. A validator that had been dead for long is not awaited.

A `--give-up` is not counted at `draft`. Each of its signers demands every report or `--absent`, which is stricter, and does not trust the drafter.

## The test
`test_a_plain_plan_needs_the_report_of_each_validator_that_was_running` in `check/guards/test_survivors.py`.

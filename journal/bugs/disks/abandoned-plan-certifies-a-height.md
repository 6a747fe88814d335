# An abandoned `--give-up` plan left a certificate that the chain could contradict

**State:** mended
**Cost:** See [decision 166](../../decisions/166-a-closing-height-is-signed-in-the-next-epoch.md).

## How it showed

It was noted when the closing rule was built. A test then showed that the signed copies certify a height which no quorum has decided, with no hand-over.

## The cause

Signers signed rebuilt headers as the running chain does. One such signature and `f` liars' were a certificate, while the other validators could still run the old epoch on.

For the same reason a plain plan took no such height. So if the validator with the deciding votes gave no report, an empty height's number was used again.

## The fix

Those signatures count only once the plan is enacted. A plain plan now takes such heights if any validator is absent. If all report and one lies, an empty height can still be dropped, which readers' marks allow for.

## The test

`a_plan_that_is_never_enacted_certifies_no_height_that_only_the_closing_rule_gives` and the one after it, in `crates/hand-over/tests/hand_over/rebuilding.rs`.

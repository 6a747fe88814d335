# After a split, a liar could halt the chain with the plan that was left

**State:** partly mended
**Cost:** A file beside `epochs.json`. A liar's copy can name any plan as left, and so keep validators from halting at a second migration of old images. Clients still report that.

## How it showed

A review of the documents noted it. Two of four signers leave their plan with `sign --split`. A liar adds its own signature to theirs, and shows the result to each validator. All stop as `forked`.

## The cause

A signature cannot be taken back, and any two hand-overs of one epoch counted as a fork.

## The fix

A mover's signed copy names the plans of the split, and `apply` keeps their digests. A validator does not halt for those, since no quorum can run them.

**It is still open for clients.** One that is shown both fails as `forked`, until it is given `--trust`. One that sees the left plan first cannot tell it from a true hand-over, since the same bytes are one if nobody moved. Only a second round of signatures in every hand-over would help, or clients that take an epoch back. [Decision 165](../../decisions/165-a-split-ends-at-the-higher-plan.md) weighs both, and neither was built. A validator that applies no mover's copy needs the file from a peer.

## The test

`test_a_liar_that_signed_both_plans_of_a_split_halts_no_validator` in `check/migration/test_tools.py`. The one after it is expected to fail.

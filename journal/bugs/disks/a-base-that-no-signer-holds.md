# A `--give-up` deleted the last good states, for a base that no honest folder could reach

**State:** mended
**Cost:** Every report holds the state, unless it is `--brief`. A `--height` beside an empty or stale folder needs reports that were made with it.

## How it showed

An independent test of the operator's tools found three ways.

- `migrate all --height` chose a height just below a pruning folder's newest checkpoint. It exited 0, and 16,417 of the 40,017 payments that it kept were lost.
- A lying drafter chose an old, empty height that only its archive could replay. All signed unwarned, and `apply` deleted every honest checkpoint.
- A lying drafter cut the plan down to its last height, which leaves the digest as it was. A holder's newest receipts were lost.

## The cause

A signer of a `--give-up` did not have to reach the base, since drained reports had no state to give it. So nothing showed that anyone honest could. A report also claimed to replay from its oldest checkpoint, though the heights after that were pruned. And only the holder itself noticed a plan that skipped its heights.

## The fix

[Every signer must have the base's state](../../decisions/190-every-signer-holds-the-base.md), and every report carries one. `draft` refuses a plan that some reporter could not sign, and names whose height it is. So a liar's lone height strands nobody either. Each signer checks for every reporter that the plan skips no height which the graphs give.

## The test

`crates/hand-over/tests/hand_over/reaching.rs`.

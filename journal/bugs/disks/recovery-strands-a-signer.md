# A recovery by a bare quorum never started, if one signer had long been down

**State:** mended
**Cost:** A pruning validator may drop heights that were of the kept side, and say that it gave them up.

## How it showed

An independent test of the operator's tools got `side_unknown` from that signer's `apply`, and went on with an empty folder as it advised. The validator then waited for a quorum of others.

## The cause

The empty folder lacked the seal and the token, which showed that it had never signed in the new epoch.

## The fix

A pruning folder that nothing can place drops its own heights, if the plan has a true state. Otherwise the advice is `--shared-to`, which now also takes the folder's last height.

## The test

`a_bare_quorum_starts_although_one_signer_had_long_been_down` in `crates/hand-over/tests/hand_over/forks.rs`.

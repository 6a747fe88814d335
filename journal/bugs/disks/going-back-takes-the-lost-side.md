# Going back to an earlier epoch could take a fork's lost side

**State:** mended
**Cost:** none

## How it showed

An independent test of the operator's tools found it by reading. After a fork was repaired and every disk with the base was lost, the best folder left was of the side that had been given up.

## The cause

Only heights were compared.

## The fix

The drafter and every signer pass over a base that the last hand-over's base refutes. A signer whose folder was placed on the kept side refuses one that parts from its own, whatever its operator consents to. If no such folder is left and the base refutes nothing, no remaining byte tells the sides apart, and `review` says that the plan goes back.

## The test

`going_back_never_takes_a_side_that_is_known_to_have_been_given_up` in `crates/hand-over/tests/hand_over/forks.rs`.

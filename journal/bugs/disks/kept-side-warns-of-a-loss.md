# A fork's kept side said that it had given a certificate up

**State:** mended
**Cost:** none

## How it showed
An independent test of recovery noted it. After a fork, `apply` warned on both sides, which hid the true warning.

## The cause
It counted the rival header at which the validator had halted as one of its own.

## The fix
A validator that has halted as forked warns only of its own log. `sign` still names the rival's height.

## The test
`a_validator_of_a_forks_kept_side_does_not_say_that_it_gave_a_certificate_up`, in `crates/hand-over`.

# The lab's newcomer took a restarting validator's `not_ready` for a closed door

**State:** no bug
**Cost:** none

## How it showed

`views_stay_whole_through_a_crash_and_a_snoop_learns_nothing` failed once in CI, on a busy machine. A newcomer had visited the restarted validator during the 0.3 s in which it caught up.

## The cause

The probe waited until the validator listened, and then asked once. A validator that has not caught up must not answer, and says `not_ready`.

## The fix

At a validator that has just restarted, the probe asks again after `not_ready`, within the same 3 s. Any other refusal, and that one at any other validator, still counts at once.

## The test

That test, in `crates/lab/tests/processes/privacy.rs`. The cause was read from the failure's message, and was not reproduced.

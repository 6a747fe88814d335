# B13: A validator that started with a fast clock refused every credential

**State:** mended
**Cost:** a credential that was taken while the clock was fast can be taken once more, when its time comes, by a later run of that validator that has lost or dropped [its record of them](../api/S4-credential-from-the-future.md)

## How it showed
A validator started with its clock ahead. Ten seconds after the clock was set right, `/health` was 200 and every new credential got `stale_credential`.

## The cause
Against replay, no credential is taken from before the start, or from over 100 ms ahead. With the start dated in the future, every time was too old or too new.
A party's own floor, which rises when it has used 1,024 credentials, could be left in the future in the same way.

## The fix
If the clock has lost over 10 s against the monotonic clock, the start is dated by what it says now. And the millisecond after a floor is never too new, so the time that
`WWW-Authenticate` gives will always do.

## The test
`a_validator_whose_clock_was_fast_at_its_start_takes_credentials_once_it_is_set_right` and `a_clock_that_is_set_back_below_a_floor_still_names_a_time_that_will_do`, in `crates/api/src/server/credentials.rs`.

# One liar with two retired keys stopped every client

**State:** mended
**Cost:** A client that has followed a forged hand-over says `forked` only once `f + 1` of that line's validators have shown it the true one.

## How it showed

An independent test of the core replaced two of four validators. A third then showed a rival of the first hand-over, signed with the retired keys. Commands with a current `epochs.json` failed as `forked`, and a gateway did so for good.

## The cause

Any truly signed rival was final, although validators take such a one for a mere lie.

## The fix

A rival that today's liars and retired keys could sign counts only once `f + 1` sitting validators have shown one. The exception is the one at which validators halt too. A quorum's confirmation was rejected as the test, since a forged line's committee would give it.

A client that knows only the genesis, and is shown the forgery first, still stops when it meets the true one. Nothing that it holds tells them apart, and `--epochs` or `--trust` does.

## The test

`a_rival_that_retired_keys_can_sign_stops_a_client_only_if_an_honest_validator_has_it` in `crates/cli/tests/cli/venue/answers.rs`.

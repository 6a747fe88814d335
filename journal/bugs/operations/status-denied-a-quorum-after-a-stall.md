# `status` said that a chain lacked its quorum while it committed

**State:** mended
**Cost:** In that case `status` waits for one commit.

## How it showed

An earlier test of the manual ran `status` 5 s after a stall. It failed with "2 of 4 are healthy, and the chain needs 3". A review of the project's records listed it.

## The cause

Validators that have just returned were absent for most of the last minute, and that alone decided the verdict.

## The fix

If a quorum is well but for its attendance, `status` asks for a new certified height. If one comes, the chain is `recovering`, and the command succeeds. Each absent validator is still named.

## The tests

`a_chain_that_commits_again_after_a_stall_is_not_said_to_lack_a_quorum` in `crates/cli/tests/cli/venue/status.rs`.

# The gateway's `/proof` ignored its timeout

**State:** mended
**Cost:** a height that takes longer than `--timeout` to arrive needs a longer one

## How it showed

An independent test of the clients named it as a lead, by reading. If validators stopped between a line's receipt and its height, the request waited until they were back.

## The cause

The library fetches a height however long that takes, for the sake of narrow links, and the route set no limit.

## The fix

The route ends as `unanswered` after `--timeout`.

## The test

`the_gateway_waits_for_a_proof_no_longer_than_its_timeout` in `crates/cli`.

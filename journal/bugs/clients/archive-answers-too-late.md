# `used_before` was said while an archive's receipt was on its way

**State:** mended
**Cost:** `used_before` takes up to 5 s longer in Rust if some validator is silent

## How it showed
An attack on [the fix for pruned ids](pruned-id-in-a-large-committee.md). Three validators of four said `not_held`, and the fourth, 50 ms away, had the receipt. The Rust library said `used_before`,
whose advice is to repeat the id once an archive is up. Nothing was paid twice.

## The cause
It gave up as soon as all had been *asked* and `n − f` had said `not_held`. That fix made it worse: the search now doubles, so among 150 as many as 49 have yet to answer by then.
Python follows with a search that waits for everyone.

## The fix
It waits until the others have answered or failed, for at most 5 s.

## The test
`a_receipt_that_only_the_farthest_validator_holds_is_waited_for`, in `crates/node/tests/api/paying_once.rs`.

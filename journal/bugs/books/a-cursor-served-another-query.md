# Another query's cursor skipped rows, or called sound books damaged

**State:** mended
**Cost:** A cursor is 17 characters longer. One from an earlier gateway is refused.

## How it showed

An independent test of the books passed one account's `next` with another, and was told to restore a backup. `/payments` took it, and passed over rows. An edited cursor did the same.

## The cause

A cursor did not name its query.

## The fix

It ends with a digest of itself, the route and the other parameters. Any other is `bad_cursor`.

## The tests

`a_cursor_serves_only_its_own_query` in `crates/cli/tests/cli/venue/answers.rs`.

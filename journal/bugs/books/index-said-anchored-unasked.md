# `index` called books anchored with no validator in reach

**State:** mended
**Cost:** A run with nothing to enter asks the validators once more.

## How it showed

An independent test of the clients found it. The books held a payment that had been given up.

## The cause

Books that had already passed `--until` counted as confirmed.

## The fix

They count only if a quorum confirms their epoch. Books below a base that contradicts them are also closed at once, and not at their next height.

## The tests

The last two in `crates/cli/tests/following/books.rs`.

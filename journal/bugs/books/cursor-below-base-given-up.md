# A good cursor failed, and the error's advice skipped payments

**State:** mended
**Cost:** A cursor has about 200 characters. Crossing a hand-over reads up to two more headers.

## How it showed

An independent test of the operators' tools found it. After a `--give-up` that discarded nothing, a cursor below the base failed, and was told to start in the new epoch.

## The cause

A cursor did not say what it had read, so all were refused. The advice assumed that it had reached the base.

## The fix

A cursor has the digests of its last header and of its last with transactions, and goes on if the latter stands. An earlier release's cursor still fails, and is told the right height. See [decision 160](../../decisions/160-a-reader-keeps-marks.md).

## The tests

`crates/cli/tests/following/cursors.rs`, and `check/migration/test_books.py`.

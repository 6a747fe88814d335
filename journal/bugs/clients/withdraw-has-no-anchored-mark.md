# With no validator in reach, `withdraw` said "never" of a paid id

**State:** mended
**Cost:** that answer needs a validator, even if the journal has it

## How it showed

An independent test of the clients gave up a withdrawal, paid the id elsewhere, and asked the first journal offline.

## The cause

An empty list of receipts had nowhere to carry `anchored: false`.

## The fix

`withdraw` fails if no validator answers, or if its withdrawal can never be anchored. Its report and `Paid` carry the
mark.

## The test

`a_journal_alone_does_not_promise_that_nothing_will_ever_be_paid`, in `crates/cli/tests/following`.

# A later decree changed a final camt.053 statement

**State:** mended
**Cost:** None.

## How it showed

An independent test of the clients found it. `Ccy` went from USD to XXX under the same `MsgId`.

## The cause

An asset's kind was taken at the end of the books.

## The fix

It is taken at the end of the statement.

## The tests

`a_later_decree_does_not_change_a_statements_currency`, in `crates/cli/tests/venue/council.rs`.

# A generated Java client paid and then threw, and one in Go did not compile

**State:** mended
**Cost:** some schemas have new names

## How it showed

An independent test ran OpenAPI Generator on both descriptions. Java also read a timestamp as a negative number.

## The cause

The schemas were written by hand. They lacked fields, and gave integers no width.

## The fix

[They are derived from the real types](../../decisions/262-openapi-is-derived.md).

## The test

`.ci/generated`.

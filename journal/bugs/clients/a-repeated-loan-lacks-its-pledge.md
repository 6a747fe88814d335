# A repeat lent again, without the pledge that was lost with it

**State:** mended
**Cost:** a venue allows each repeat by hand

## How it showed
In an independent test a borrower pledged an account, and a lender paid. A restart lost both. The lender's program repeated its id, as after any error, and the borrower made no new pledge.

## The cause
A lost receipt passed for proof that its payment was still owed. Only the manual said to check.

## The fix
[No lost payment is repeated until the venue allows it](../../decisions/361-a-venue-allows-each-repeat.md).

## The test
`a_loan_is_not_made_again_by_itself…`, in `crates/cli/tests/cli/following/repeats.rs`.

# On a private chain, `accounts` refused two of a large venue's own balances

**State:** mended
**Cost:** Such a read takes a few commits, and the venue's views of the heights between its answers.

## How it showed

An independent test of the clients gave a venue 3,000 accounts. `accounts 1023-1024` failed as `bad_request`.

## The cause

One answer has at most 1,024 accounts, and counts all that the venue keeps from the first page to the last, asked for or not.

## The fix

The other pages are asked for too, and the earlier answers' balances are carried to the last one's height through the venue's views. Asking again until all land in one height would not end, since a vertex carries two such questions. A view has no rights or meters, so those stay as of their own answer, and the manual says so.

## The tests

`a_large_venues_balances_in_several_pages_are_of_one_height_while_it_pays` in `crates/cli/tests/cli/venue/answers.rs`.

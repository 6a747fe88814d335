# An administrator's `accounts` mixed the rights of two heights

**State:** mended
**Cost:** A read of several pages begins again if a suspension, its end, an administration or a hand-over falls within it.

## How it showed

An independent test of the clients read 6,000 accounts while the council began and ended an administration. 31 of 81 verified answers had only some of the administered accounts, or were `not_permitted`.

## The cause

[A large venue's read](accounts-refused-two-of-a-venues-own.md) carries balances from one answer's height to the next, and took the reader's rights to be the same at each.

## The fix

The views that carry the balances also show each decree. The read begins again at one that can change those rights, or if an administered venue's views are refused. Comparing the council's state at both ends would miss a change that was undone between them.

## The test

`a_read_of_several_pages_has_the_rights_of_one_height` in `crates/cli/tests/cli/venue/answers.rs`.

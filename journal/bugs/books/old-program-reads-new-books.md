# The first release said that a settled trade was not found

**State:** mended
**Cost:** Earlier programs refuse books that this one has indexed.

## How it showed

An independent test of the books found it. The first release read the second's books, and knew nothing of netted trades.

## The cause

The schema changed, and `books.version` stayed 2.

## The fix

It is 3. This program reads both, and `index` upgrades.

## The tests

`test_the_second_releases_books_and_cursor_go_on`, in `check/migration/test_books.py`.

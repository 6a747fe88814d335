# A venue that was admitted to a private chain could keep no books

**State:** mended
**Cost:** none

## How it showed

An independent test of the books and the files in `deploy/` found that `index` failed with `bad_accounts_file` unless it was given every competitor's opening balances.

## The cause

The genesis names an opening only for its own venues, and for any other the indexer fell back on the whole file.

## The fix

Such a venue began with nothing, so it needs no file. Its books still start at height 1, as all do, and need an archive for that.

## The test

`test_an_admitted_venue_keeps_books_with_no_opening_and_through_a_suspension` in `check/guards/test_following.py`.

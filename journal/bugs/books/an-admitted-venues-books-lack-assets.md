# An admitted venue's books lacked every asset that was listed before it came

**State:** mended
**Cost:** their first `index` reads the council's state. They may [lack an earlier kind](late-books-lack-an-earlier-kind.md)

## How it showed

An independent test of the clients listed the euro on a private chain, admitted a venue, and paid it euros. `books balances` panicked, and one `/statement` aborted the paying gateway. After the next listing every query was `books_damaged`, in new books too.

## The cause

Books learn assets from the decrees in their venue's views, and those from before its admission are empty. Readers then took assets by position.

## The fix

`index` takes the assets from a proof of the council's state, which also mends books that an earlier release made. No validator keeps the state as of the admission, so the proof may have later listings too, and the log's own row replaces each. Books that still lack an asset fail as `other_books`, and say how to get it.

## The test

`test_an_admitted_venues_books_have_the_assets_that_were_listed_before` in `check/guards/test_following.py`.

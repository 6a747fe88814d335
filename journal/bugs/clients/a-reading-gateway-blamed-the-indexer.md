# A reading gateway blamed the indexer for a suspension

**State:** mended
**Cost:** None.

## How it showed

An independent test of the clients suspended a venue. Its read-only gateway's `/health` said `books_behind`, and asked whether the indexer was running.

## The cause

That check never asked about a suspension.

## The fix

If the books are behind and the venue is suspended, it says `suspended`.

## The test

`test_a_reading_gateway_names_a_suspension` in `check/guards/test_newcomers.py`.

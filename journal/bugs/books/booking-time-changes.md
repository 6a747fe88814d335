# A clock fault that the indexer shared misdated payments

**State:** mended
**Cost:** Such books must be rebuilt, or restored from before the leap.

## How it showed

An independent test of the clients gave the validators and the indexer one time source, an hour fast for 6 s. The live books dated later payments an hour late, and a restored backup dated them rightly.

## The cause

The indexer's clock confirmed the leap, and nothing noticed when that clock took its word back.

## The fix

The books note each leap. They close with `books_ahead` if the chain is set back into one whose end the indexer's clock no longer reaches. An indexer that is down until the true time gets there sees a real outage and then slow clocks, which is the manual's stated exception.

## The test

`books_close_if_their_own_clock_is_set_back_with_a_leap_that_it_confirmed`.

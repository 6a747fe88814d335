# `--at 20270108` was taken for a height

**State:** mended
**Cost:** about 365 heights for each year since 2020 must be written as `height:N`

## How it showed

A young chain answered `books_behind`. One that makes 20 heights a second has that height after 12 days, and would then answer for the wrong moment.

## The cause

Any whole number was a height.

## The fix

A bare number that is also a date, from 2020 to next year, is refused wherever a moment is taken, and by `tidewater statement`. `height:` before a number always means a height.
Reading it as a date would have given the same wrong answer to a script that passes heights. Refusing every date of the century would stop such scripts ten times as often.

## The test

`a_statement_has_its_own_days_dates_and_writes_no_share_as_a_currency` in `crates/cli/tests/books.rs`.

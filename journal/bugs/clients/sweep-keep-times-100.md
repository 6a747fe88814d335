# A sweep from a number to a name kept 100 times too much

**State:** mended
**Cost:** such a sweep is refused unless it keeps zero

## How it showed

An independent test of the clients swept account 7 to an IBAN, keeping "500". It kept 500.00 USD, and not 5.00.

## The cause

The amount was converted if any account of the line was a name.

## The fix

The line can be read both ways, so it is refused.

## The test

`an_amount_or_a_name_that_could_be_misread_is_refused` in `crates/cli`.

# Shares called `ALL` were written as a currency

**State:** mended
**Cost:** a currency outside the 18 that CLS settles must be named with `--currencies`

## How it showed

Four parsers of camt.053 took shares with the ticker `ALL` for Albanian lek.

## The cause

Any name of three capitals was taken for a currency's code. An asset cannot say what kind it is.

## The fix

The caller names its currencies. Three defaults were weighed. With none, every statement of dollars would silently become `XXX`. Refusing until told would stop every script that follows the guide.
So the default is the 18 currencies that CLS settles, and any other three capitals are `XXX`, with a warning. A security with one of those 18 names is still written as money unless `--currencies` leaves it out.
The cure for that is a kind for each asset, on the chain.

## The test

`a_statement_has_its_own_days_dates_and_writes_no_share_as_a_currency` in `crates/cli/tests/books.rs`.

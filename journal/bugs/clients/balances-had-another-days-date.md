# A day's balances carried another day's date

**State:** mended
**Cost:** a statement's times are in the caller's offset, and not always in UTC

## How it showed

The closing balance of 6 January was dated 7 January. A Tokyo day's opening balance had the day before. With no `--from`, the opening was of 1970. `--from D --to D` gave an empty statement for a busy day.

## The cause

A statement was dated with its two cuts, in UTC. The closing cut is the first instant that it does not cover, and importers keep only the date.

## The fix

The closing balance has the last millisecond that is covered, and every time is written in the zone that the caller named. A moment may name a zone as well as an offset, since one offset is wrong for half of the year.
The statement's id still follows from the cuts, so an importer knows a statement that the first release wrote. A plain `Dt` would not do for a span that is no whole day.

## The test

`a_statement_has_its_own_days_dates_and_writes_no_share_as_a_currency` in `crates/cli/tests/books.rs`.

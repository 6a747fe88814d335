# Lagging books called a new account unknown, and that `final`

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients paused the indexer and opened an account. `/statement` and `/failures` gave 404 `unknown_account`, `final`, and later 200.

## The cause

The gateway knew that the books were behind, but only an answer had a place for that.

## The fix

It is then 503 `books_behind`. And `unknown_account` is never final, since any number may be opened.

## The test

`test_books_that_lag_do_not_call_a_new_account_unknown` in `check/guards/test_classes.py`.

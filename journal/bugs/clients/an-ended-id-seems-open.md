# An id that had ended seemed open, in other ways in each language

**State:** mended
**Cost:** none

## How it showed

An independent check made the same random calls through the command and through Python, and compared the answers.

- Python's `draft` found that a trade had been withdrawn, or that its id had gone to something else. It left the id in `unfinished`, and `cosign` then said that the trade "may still commit".
- After `withdraw` had said "never", Rust's `conclude` with no draft said `unknown_id`: that the id "may still have been paid".

## The cause

Python's `draft` recorded only a taker that was our trade. Rust's `conclude` looked at the journal's taker only if that was co-signed.

## The fix

`draft` records what took the id just as `conclude` does. Rust's `conclude` judges any taker that the journal has.

## The test

`test_a_draft_that_finds_its_id_taken_does_not_leave_it_unfinished` in `sdk/python/tests/test_ids.py`, and
`a_trade_is_concluded_with_no_draft_if_the_journal_knows_what_took_its_id` in `crates/node/tests/api/paying_once.rs`.

# Books whose time was ahead omitted payments in silence

**State:** mended
**Cost:** Books stop while the chain's time and their own clock are both over a day slow.

## How it showed

An independent check migrated a chain whose time was stuck a year ahead. Its books dated every later payment in the next year. And after clocks that were 50 s fast for 5 s, books with no indexer passed for current.

## The cause

[The booking time never falls](../../decisions/099-a-booking-time-that-never-falls.md), and any booking time after the question was taken to show the present.

## The fix

Books that are over a day ahead of both the chain and their own clock fail with `books_ahead`. Taking their time back would change statements that have been sent.
An answer for `now` is current only if the booking time is also seen to rise.

## The tests

`books_that_are_days_ahead_of_every_clock_take_no_more_payments` and `books_that_stopped_in_a_spell_of_fast_clocks_do_not_pass_for_current` in `crates/cli`.

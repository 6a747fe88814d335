# `books verify` passed altered line numbers, and did not say that it left them out

**State:** mended
**Cost:** None.

## How it showed
An independent test of the mends made 528 alterations, of every column. Two kinds passed: of `entries.line`, which names a movement, and of `withheld_accounts`, without which a statement loses a `cycle_line`.

## The cause
Before protocol 13 a private chain's views and whole heights number lines differently, so no line was compared.

## The fix
Lines are compared from protocol 13 on. Earlier ones, and `cycle_line`, are still not compared, and `not_verified` now names both.

## The test
`test_books_whose_past_was_altered_do_not_verify`, in `check/guards/test_the_past.py`.

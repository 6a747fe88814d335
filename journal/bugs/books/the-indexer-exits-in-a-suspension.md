# The indexer exited when its venue was suspended

**State:** mended
**Cost:** a suspended follower asks `f + 2` validators about twice a second

## How it showed

An earlier review noted it, and only the manual was changed.

## The cause

`not_permitted` ended the log like any other refusal.

## The fix

With no `--until`, `index`, `history export` and `statement --follow` wait while the council's state shows the key suspended. A refusal with no suspension is tried once more, in case of a `resume` in between, and then ends them.

## The test

`test_an_admitted_venue_keeps_books_with_no_opening_and_through_a_suspension` in `check/guards/test_following.py`.

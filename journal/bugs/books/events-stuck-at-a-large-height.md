# On a narrow link, `/events` never passed a large height

**State:** mended
**Cost:** A liar that sends over 20 kbit/s is waited for 35 s at once, and not 7 s at first. While it goes on, up to the largest frame, it also delays the answer `not_held`.

## How it showed

An independent test of the clients found it. Each request ended after 20 s with the same cursor.

## The cause

Each request threw the half-read height away. And the log itself ended any transfer after 28 s.

## The fix

The gateway keeps the reading for the next request with that cursor. The log lets one transfer go on while it makes progress, beside its search of other validators. A validator's limit begins again with each piece that has gone.

At first the search went on at once. Its copies crowded the link, and a height of 16 s took 60. So the slow transfer has a head start.

## The tests

`crates/cli/tests/following/narrow_links.rs`, and `a_stream_outlasts_its_first_limit_while_its_reader_makes_progress` in `crates/api`.

# A height that took over 7 s to arrive was never read

**State:** mended
**Cost:** a liar that begins a height and stalls can hold a reader for up to 28 s and not 7 s, and can put off `used_before` by 24 s

## How it showed

An independent check slowed a venue's connections to four honest validators, so that one height took 12 s. A full height takes that long at 11 Mbit/s, and any venue can fill one.
`tidewater statement` had printed nothing after 75 s. Python's `log`, and its repeat of a paid id with no journal, ended in `UnansweredError`.

If one archive alone had the height, the venue was told `used_before`, and that "the validators no longer hold" it. No repeat helped.

## The cause

Rust gave a validator the same 7 s at every try. Python's limit grew too slowly to pass 10 s within its patience, and an archive always had 5 s.

## The fix

The time for a height doubles whenever it has run out: in Rust up to 28 s, and in Python's `log` for as long as the patience lasts.
A validator that is drawn to send a receipt's height alone has 24 s in Rust, and a third of the patience in Python, which is 20 s unless it is set. Python's `log` now gives the same for a height that others have pruned.
Rust does not call a height of the log pruned until one that was sending it has had the longest time.

The message of `used_before` now says only what is known: most validators say that they lack the height, and no other sent it in time.

There is still a limit, since nothing tells a narrow link from a liar. 16 MiB in 20 s need about 7 Mbit/s, which is what following a busy log takes anyway.

## The test

`a_height_that_takes_eight_seconds_is_read_even_from_the_only_archive` in `crates/node/tests/api/paying_once.rs`, and
`test_a_height_that_takes_14_seconds_is_read_within_the_usual_patience` in `sdk/python/tests/test_ids.py`. Each fails without the fix. The three real calls now succeed in 20 to 26 s.

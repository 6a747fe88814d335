# Many hostile venues can each leave one large height unread, which the advice on memory does not count

**State:** open
**Cost:** none

## How it showed
Venues made a height of 5.5 MB, which is 20.6 MB in JSON. Sixty venues and their readers each asked one real validator for it, and read nothing. It went from 133 MB to 2,619.
That is 41 MB for each hostile venue, where the guide counted 410 for the whole API. A height can be larger than that one. An honest venue's cycles were no slower.

## The cause
Since [D7](bug-D7-full-pool.md) every venue, and its readers, may always hold one response, however large. Each is a whole copy.

## The fix
None was built. A ceiling on all such responses would bring D7 back: a few venues could fill it, and keep every reader from passing a large height.
A height would have to be written a piece at a time, as its reader takes it.

## The test
`large_heights_that_nobody_reads_stay_within_the_memory_that_is_counted_for_the_api`, in `crates/api/src/quota/tests.rs`, is expected to fail.

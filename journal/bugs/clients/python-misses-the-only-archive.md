# Beside liars that stalled, Python's log did not find the only archive

**State:** mended
**Cost:** each page that a validator calls pruned may be asked of all the others

## How it showed

Of 150 addresses in front of four real validators, only the farthest served the log, and the 49 nearest stalled. Python's `log` ended in `UnansweredError` at each of four tries.
By arithmetic it did so for nine pages in ten. With no liar one page took 7 to 36 s.

## The cause

`log` asked one validator at a time, and five that stall use up its patience, however many refusals come between them.

## The fix

Once a validator says that a page is pruned, `log` searches as it does for a receipt, asking four times as many each time. It draws them by lot, or a near liar could answer every search with one height.
At first it gave up after one search, which was [a new bug](one-dropped-connection-ends-the-log.md).

33 of 34 tries then succeeded, in 2 to 35 s. The other was not traced. In a repeat 139 of 140 succeeded, and the other met five liars in a row before any refusal.
That can still happen, and the reader must then go on from its cursor.

## The test

`test_the_log_is_read_from_the_only_archive_among_150…` and `test_a_near_liar_does_not_get_every_search…`, in `sdk/python/tests/test_ids.py`. Each fails without its part of the fix.

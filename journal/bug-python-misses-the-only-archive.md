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
If `n − f` have pruned the page and no other sends it, the error now says so, without waiting out the patience.

33 of 34 tries then succeeded, in 2 to 35 s. The other was not traced. Four or five liars in a row can still come before the first refusal, and the reader must then go on from its cursor.

## The test

`test_the_log_is_read_from_the_only_archive_among_150…` and `test_a_near_liar_does_not_get_every_search…`, in `sdk/python/tests/test_ids.py`. Each fails without its part of the fix.

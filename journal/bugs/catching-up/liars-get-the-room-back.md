# Liars that answered first kept a long height from a returning validator for half an hour

**State:** mended
**Cost:** none was seen

## How it showed
In scripts of one validator, by [an independent check](../../reviews/an-hour-at-halting-it.md). The liars were asked first. They began the next height truly, claimed lengths that filled [the room for long answers](H17-stretched-catching-up.md), and sent each slice at the last moment.
A height of 12 MiB took 2,024 s, among 64 and among 150, though all the honest had it after 40 s. One of 4 MiB took 596 s, and now takes 53. The chain may be waiting for that validator, and each long height starts afresh.

## The cause
When a turn at the room ran out, the answers that waited were dropped too. All were then asked again, and the room went to the first to answer. Since each turn is twice as long as the last, that ended only when a liar had run out of slices.

## The fix
Only the answers that had room are dropped. Those that waited get it by lot. The lot is of the peer and the turn, and no longer of the request, which a liar could change by dropping its link.

Beside a lone honest holder the liars still win most lots, so by arithmetic that case is little better than it was.
That was not seen: the test's script, with one honest holder in each of 14 places, took at most 120 s. Its liars do not aim at that case.

## The test
`liars_that_answer_first_do_not_get_the_room_back`, in `finality/catch_up/tests/pace.rs` of `tidewater-validator`, fails without the fix. No real validator was run.

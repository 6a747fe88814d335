# A validator that had lost its log did not report it, and a liar settled an old draft

**State:** mended
**Cost:** a validator that has forgotten what it signed acknowledges no draft and reports lost time for 16 heights, as after a boot, so beside `f` liars it ends the open drafts; so does one that first starts after the chain has, or whose process starts again within those heights; a failed write of the note stops the validator

## How it showed
In memory, with four validators. Two honest ones and a liar took the time 100 s ahead while the third was cut off, and the clocks were put right in a stall.
One of the two then started from an earlier copy of its folder, on the same boot. The liar had a draft of 60 s commit after 120. Such a copy [does not count among the `f`](../../../docs/promises.md) against safety.

With no note the draft was refused, so this came with [the notes](starts-end-good-drafts.md). But it also committed if the validator had lost everything, and fetched the heights from the first.

## The cause
That validator was [a witness](cut-off-validators-take-an-old-draft.md#the-fix), and no longer knew it. A note covers only the dates that the log shows, and yet any whole note spared the report.
An empty log passed for the chain's first start. Either way only one validator reported the loss, and a standstill takes `f + 1`.

## The fix
A validator that finds that it has lost vertices of its own reports as after a boot, whatever its note says, and [even if it has no height](a-young-chain-reports-no-start.md).

That left a hole. A wiped validator writes a note before it finds out, and a second start within the 16 heights took that note and reported nothing. In memory the same draft committed.
So a validator that is unsure now writes notes too, which are never whole, and a note is written before the records that it goes with.
A validator that cannot open or write its note stops, as it does for its log, or the older note would be believed.

## The test
`no_note_lets_a_draft_through_one_that_has_lost_the_end_of_its_log`, in `crates/validator/tests/validator/drafts/notes.rs`. Its cases of a copy and of an empty log fail without the fix.
`no_note_lets_a_draft_through_one_that_was_wiped_and_soon_starts_again` fails without the second part, and the test after it tries 24 second starts. No real process was wiped and restarted so.
`so_does_a_note_of_the_running_time…`, in `crates/cli/tests/node.rs`, has the failed write. The late draft that it could cause was found by reading, and not run.
An independent check read that stop, and found no way past it but one, which was not run: the system takes the note, fails to write it out, and drops it from its cache, all while the log's syncs succeed and within those 16 heights.

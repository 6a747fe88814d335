# After too low an N, a lost id counts as new if its journal is lost too

**State:** mended
**Cost:** A validator makes one small write for each height that raises a venue's highest id, and one sync a second, off the path of payments. `reopen` asks a quorum. Neither was timed.

## How it showed
In an independent test of suspected losses, a line failed as id 21 and was paid as id 22. A restart lost both, and their journal was lost too. The venue reopened at 10, and repeated both ids with another journal. The line was paid twice.

## The cause
Only the venue knows N.

## What was tried first
[A journal that survives](a-second-journal-repeats-unasked.md) now proves N too low, and that was built. It does nothing here. The rest were worked through on paper.

| Way to bound N | Why not |
| --- | --- |
| The chain takes N from the ceiling. | It is safe. But every venue's ids jump to 5 × 10^12 at each restart, and ids come from venues' own books, such as a date and a counter. |
| A venue reserves ids on the chain before it uses them. | The reservation is lost with the heights. The disk that survives can be of any age. |
| The ledger lets ids grow only so fast, and a restart skips what the lost time allows. | That renumbers too, and refuses ids that jump each day. |
| The plan names each venue's highest id in the heights that it gives up. | It knows only the heights that survive, and with those it need seldom give anything up. Here none does. |
| A mark beside the key file notes the highest id that was signed. | It would pass this very test, whose two journals share a folder. But a machine that loses its journal loses the mark, and keys are often read only or in an HSM. |
| After a restart, refuse an id that skips others. | Ids need not be consecutive, and a lost id can be the very next. |

It was then taken for a limit, by [a proof](a-low-n-that-nobody-remembers.md) in which an independent review found a gap: nothing makes a validator keep all that it knows in its data folder, and in the test every validator's key folder survived.

## The fix
[Validators note each venue's highest id outside the data folder,](../../decisions/650-validators-note-the-highest-ids.md) and `reopen` needs a quorum of them that have seen none from N up.

## The test
`a_venue_reopens_only_above_the_ids_that_validators_have_seen_whatever_one_says` in `crates/cli/tests/cli/following/repeats.rs`, and `check/guards/test_disasters.py` on real processes.

# After too low an N, a lost id counts as new if its journal is lost too

**State:** open
**Cost:** None. A venue must reopen above every id that it has sent.

## How it showed
In an independent test of suspected losses, a line failed as id 21 and was paid as id 22. A restart lost both, and their journal was lost too. The venue reopened at 10, and repeated both ids with another journal. The line was paid twice.

## The cause
Only the venue knows N.

## What was tried
[A journal that survives](a-second-journal-repeats-unasked.md) now proves N too low, and that was built. It does nothing here. The rest were worked through on paper.

| Way to bound N | Why not |
| --- | --- |
| The chain takes N from the ceiling. | It is safe. But every venue's ids jump to 5 × 10^12 at each restart, and ids come from venues' own books, such as a date and a counter. |
| A venue reserves ids on the chain before it uses them. | The reservation is lost with the heights. The disk that survives can be of any age. |
| The ledger lets ids grow only so fast, and a restart skips what the lost time allows. | That renumbers too, and refuses ids that jump each day. |
| The plan names each venue's highest id in the heights that it gives up. | It knows only the heights that survive, and with those it need seldom give anything up. Here none does. |
| A mark beside the key file notes the highest id that was signed. | It would pass this very test, whose two journals share a folder. But a machine that loses its journal loses the mark, and keys are often read only or in an HSM. |
| After a restart, refuse an id that skips others. | Ids need not be consecutive, and a lost id can be the very next. |

## Why it was taken for a limit
Take a second run in which the lost machine never sent anything, and the venue sends 22 and then 21 as new cycles with the same lines. Every disk, report, hand-over and journal that is left is the same in both runs, and so is every request. The second must pay both, since its N is right. So a program pays twice in the first, unless it refuses ids in the second: all those that the lost heights could have held. Those are the ids below the ceiling, and to refuse them is to renumber.

## What is left to try
An independent review found a gap in that proof. The two runs leave the same files only because validators write nothing outside their data folders, and in the test every validator's key folder survives. Each could keep there each venue's highest ordered id, as it keeps the council's last decision. Reports would carry that, with the venue's signed batch as proof, and `reopen` would refuse a lower N. It is a limit only once those folders are lost too.

## The test
`a_lost_id_above_n_is_not_taken_for_new_although_its_journal_is_lost_too` in `crates/cli/tests/cli/following/repeats.rs` is expected to fail.

# After too low an N, an id that nobody remembers counts as new

**State:** limit
**Cost:** None. A venue must reopen above every id that it has sent.

## How it showed
It is what is left of [too low an N with a lost journal](a-low-n-with-a-lost-journal.md), once the validators' notes are lost too. That is so if their whole machines are lost, if their config folders are read only, if they ran an earlier release, or on a successor chain. A power cut loses a note's last second.

## Why it is a limit
Take a second run in which the lost machine never sent anything, and the venue sends 22 and then 21 as new cycles with the same lines. Every disk, note, report, hand-over and journal that is left is the same in both runs, and so is every request. The second must pay both, since its N is right. So a program pays twice in the first, unless it refuses ids in the second: all those that the lost heights could have held. Those are the ids below the ceiling, and to refuse them is to renumber.

An independent review accepted that for when the notes are gone. [One note is enough](a-lone-note-of-ids-is-ignored.md), if its validator answers.

## The test
`a_lost_id_above_n_is_not_taken_for_new_although_nobody_remembers_it` in `crates/cli/tests/cli/following/repeats.rs` is expected to fail.

# A freed id pays a line that was sent again where its journal cannot see

**State:** open
**Cost:** none

## How it showed
A review found that [the fix of refusals](refusals-leave-no-trace.md) leaves it. A cycle is told `id_reused`, and the venue sends its line under a new id, edited or with another journal. The first id is freed and repeated, and the line is paid twice.

## The cause
The repeat is refused only if the same journal has sent an equal line since.

## What is left
No fix has been tried. A journal could refuse for good whatever it was once refused, but the manual says that such a cycle is paid once its id is freed.

## The test
`what_was_told_id_reused_and_sent_again_with_another_journal_is_refused`, in `crates/cli/tests/venue/freed_ids.rs`, is expected to fail.

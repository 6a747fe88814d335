# A freed id pays a line that was sent again where its journal cannot see

**State:** mended
**Cost:** a thief's ids stay used

## How it showed
A review found that [the fix of refusals](refusals-leave-no-trace.md) leaves it. A cycle is told `id_reused`, and the venue sends its line under a new id, edited or with another journal. The first id is freed and repeated, and the line is paid twice.

## The cause
The repeat is refused only if the same journal has sent an equal line since.

## The fix
Protocol 12 frees no id, and uses up those that were freed.

## The test
`check/migration/test_freed_ids.py`.

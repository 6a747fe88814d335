# The next core could log that it had rejoined, and not the lock that it rejoined on

**State:** mended
**Cost:** none

## How it showed
By reading, and then in a script. A validator that has lost its disk signs a vertex with no marks, and in the same step sees the proof that restores its vote. It leads a later term, so it waits before signing again,
and loses power. After the restart it signed marks with no lock. As a parent of a first anchor, that could have undone a commit that it had helped to make. It was never released.

## The cause
The record took its marks from the last vertex, and "has rejoined" from the voter as it was at the end of the step. The model check could not see that, since a restart is no step there.

## The fix
Both are taken at the moment of signing.

## The test
`after_a_lost_disk_it_hears_2f_plus_1_and_signs_no_marks_until_a_later_anchor_is_proved`, in `crates/ordering/tests/ordering/puppets.rs`.

# The note of a forgotten epoch kept the restarted chain's decisions from being noted

**State:** mended
**Cost:** None.

## How it showed
An independent test followed the manual's restart for epochs that everyone has forgotten. The council then suspended a venue, and the same disks were lost again. No note showed the suspension, and the second plan lifted it.

## The cause
`epochs.json.council` was replaced only by a proof of a higher epoch or height, and such a restart uses both numbers again.

## The fix
Proofs are ordered by their time's setbacks first. An offline hand-over raises those, and a decree's epoch does not. This does not cover a note from after an offline hand-over that everyone has forgotten too, which was not tried.

## The test
`test_a_note_of_a_forgotten_epoch_gives_way_to_the_restarted_chains` in `check/guards/test_rights.py`.

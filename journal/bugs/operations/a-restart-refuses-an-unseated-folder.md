# A restart undid receipts that an unseated validator's folder held

**State:** mended
**Cost:** A plan that goes back behind an unseat needs `--discard-to`, since the leaver may hold more.

## How it showed
An independent test of the operators' tools replaced validator 0 while 3 was down, and then lost the other disks. `report` refused validator 0's folder, which had the whole ended epoch, and the plan went back to 3's height.

## The cause
A report was both a seat's voice in a quorum and a source of heights, and only the first needs a seat.

## The fix
A folder reports without a seat, and without its key. That covers a leaver, a newcomer that awaits its seat, and a seated validator whose key is lost. Such a report gives heights and a state, which prove themselves, and counts towards no quorum. It may be of an earlier epoch, since a leaver hears of no later one. Signers hold the plan to it, like any other.

Retired keys could forge such a report. So one that stops short of its epoch's end becomes the base only if the drafter names that height.

## The test
`test_a_restart_keeps_the_receipts_that_only_an_unseated_folder_holds` and `test_heights_that_retired_keys_could_have_forged_are_taken_from_nobody` in `check/guards/test_survivors.py`.

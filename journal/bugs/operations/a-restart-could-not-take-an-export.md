# A restart could not use an export that held its receipts

**State:** mended
**Cost:** An operator's `--height` vouches for heights that retired keys could have forged.

## How it showed
An independent test of the operator's tools found three ways, and a review of the first mends a fourth.

- The export ended before an unseat or an earlier restart. No flag made it count, and three receipts were undone.
- It turned up after the operators had signed, and before the council had. No sealed folder took it.
- It began above height 1, and `all` gave it to an emptied folder, where it led nowhere.
- It ended in a venue's views. `report` added the earlier heights, and failed.

## The cause
A report took history by the rules of `history restore`, which serves a running chain.

## The fix
`--height` vouches for an export, as it already did for a leaver's folder, and the refusal says so. A folder that awaits the council's pick takes heights, since it may sign another plan. An empty folder refuses an export that begins late, and `all` then tries the next. Views end the history, with a warning.

## The test
In `check/guards/test_survivors.py`: `test_heights_that_retired_keys_could_have_forged…`, `test_a_restart_keeps_the_receipts_that_only_the_exported_history_holds`, `test_an_export_that_begins_late…` and `test_an_export_turns_to_one_venues_views_only_if_asked`.

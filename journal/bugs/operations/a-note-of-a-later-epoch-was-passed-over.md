# A restart passed over a note of an epoch that no epochs file had

**State:** mended
**Cost:** If nobody has the later `epochs.json`, the operator must move the note away by hand.

## How it showed
An independent test left it as a lead. A validator had lost its `epochs.json`, and kept `epochs.json.council`, which was of a later epoch and showed a suspension. It reported without a word, though a plan of such reports would lose the suspension, and be a rival of the forgotten hand-over.

## The cause
A drafter cannot verify a proof of an epoch that it does not know, and must pass over it, or any liar could stop a restart.

## The fix
A validator can believe its own note. So its `migrate report` refuses, names the suspended venues, and says where to look for the hand-over. A note with no suspension stops nothing: to refuse those too broke the manual's steps for a forgotten epoch, to which a councillor already objects. For an office, only the councillors' notes then speak.

## The test
`test_a_report_passes_over_no_note_of_an_epoch_that_it_has_forgotten` in `check/guards/test_rights.py`.

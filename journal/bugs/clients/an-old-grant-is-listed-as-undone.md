# A grant that was revoked since was still listed as undone

**State:** mended
**Cost:** A journal that did not reopen still lists it, since nothing shows that its lines were reviewed.

## How it showed
In an independent test a restart lost a grant. The venue made it again, and later revoked it. After a second restart `undone` had only the
grant, and a venue that made those lines again revived the mandate.

## The cause
The list had the losses of every restart, for ever.

## The fix
It leaves out whatever was lost before a reopening that this journal made and a later restart has kept.

## The test
`test_lost_grants_and_sweeps_are_listed_until_a_reopening_is_kept`, in `check/migration/test_repeats.py`.

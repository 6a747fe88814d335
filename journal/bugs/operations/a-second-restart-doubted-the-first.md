# A second restart asked again about a former council's decrees

**State:** mended
**Cost:** None.

## How it showed
Random decrees and restarts, from an independent test of the operator's tools. A restart went back behind a change of council, and repeated its suspensions. A second one from the same base was refused, for want of a proof that the validators had meanwhile replaced with a later one. The councillor could waive that, and nothing was lost.

## The cause
The objection looked only at the base, and not at what an earlier restart had already kept.

## The fix
It falls if a restart since that change of council had the same base.

## The test
`test_a_suspension_outlives_its_heights_and_the_council_that_passed_it`, in `check/guards/test_rights.py`.

# An export at a give-up's base lacked its retired numbers

**State:** mended
**Cost:** none

## How it showed
An independent test of the operator's tools found it by reading: a successor would give the lost accounts' numbers out again. It also saw `genesis confirm --list` show venue 0 over 131,000 retired numbers as its own.

## The cause
Numbers are retired just before the new epoch's first height. And a retired number names venue 0 as its keeper.

## The fix
An export applies the retirements of the hand-overs that follow its height. The list leaves retired numbers out.

## The test
The end of `test_the_numbers_that_a_discarded_height_gave_out_are_retired`, in `check/migration/test_recovery.py`.

# The repeat of a lost decree hung, and then blamed its orders

**State:** mended
**Cost:** None.

## How it showed
An independent test of the operator's tools repeated a `council submit` after a restart. It was `unanswered` while its venue was held, and then said that an order was not allowed.

## The cause
A repeat strikes out each line that changes rights, and so sent a failing payment in the decree's place.

## The fix
A decree is sent as it is. The ledger judges it by its epoch and serial, whoever hands it in.

## The test
`test_a_suspension_outlives_its_heights_and_the_council_that_passed_it`, in `check/guards/test_rights.py`.

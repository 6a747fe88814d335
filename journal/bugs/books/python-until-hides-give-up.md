# Python's statement said "nothing new" after a payment was given up

**State:** mended
**Cost:** A poll with nothing to read may wait for the epoch to be confirmed.

## How it showed

An independent test of the clients found it. The cursor was above the new epoch's present, which was given as `until`.

## The cause

Python compared the two heights before the library had seen the cursor.

## The fix

In that case it first has the library carry the cursor over each hand-over.

## The tests

`test_records_and_cursors_of_a_lost_history_are_refused`, in `sdk/python/tests/test_upgrade.py`.

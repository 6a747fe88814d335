# A stray quote in a directory hid the rows after it

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients found it by reading. An id with two assets then seemed to have one, so a cycle that named no asset was paid in it, and not refused.

## The cause

An open quote in the last column runs to the end of the file, and unused columns were not checked.

## The fix

No later line of a row may read as a row by itself. The first fix looked only within cells. A second test then showed that a stray quote in a middle column splices two rows, and paid one customer's money to another.

## The test

`a_stray_quote_hides_no_row_though_a_note_may_have_several_lines`.

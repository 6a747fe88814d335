# A stray quote in a directory hid the rows after it

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients found it by reading. An id with two assets then seemed to have one, so a cycle that named no asset was paid in it, and not refused.

## The cause

An open quote in the last column runs to the end of the file, and unused columns were not checked.

## The fix

A cell of several lines must be quoted as RFC 4180 says.

Two guesses at which lines look like rows failed first. One looked only within cells. A second test then showed that a stray quote in a middle column splices two rows, and paid one customer's money to another. The other read each line by itself, and a third test showed that it refused valid addresses.

## The test

`stray_quotes_never_drop_a_row_in_silence_or_join_two`.

# On a large private chain a venue waits long to review its rights

**State:** open
**Cost:** 36 s among two million accounts, where an open chain takes 1.6 s. `reopen` takes as long again to report, though its hold has ended.

## How it showed
An independent test ran `reopen --show` for a venue with 100 accounts, on loopback. It took 708 heights.

## The cause
The venue asks for every page that could hold an account, 16 at a time, and on a private chain each question waits for a commit.

## What would mend it
One question whose answer proves which pages hold the venue's accounts.

## The test
`test_a_private_venues_review_does_not_wait_on_others_accounts`, in `check/guards/test_operators.py`, is expected to fail.

# On a large private chain a venue waits long to review its rights

**State:** mended
**Cost:** A validator of a private chain keeps four bytes for each page in which each venue has accounts.

## How it showed
An independent test ran `reopen --show` for a venue with 100 accounts, on loopback. It took 708 heights, and 36 s among two million accounts, where an open chain takes 1.6 s. `books verify` had the same fault, and asked for only one page at a time.

## The cause
The venue asks for every page that could hold an account, 16 at a time, and on a private chain each question waits for a commit.

## The fix
A venue asks for its own accounts **onward** from a page. The answer has up to 1,024 of them, from up to 128 of its own pages, and names its next page. The client asks from 16 places at once, spaced by how far the last answer went.

A list of the venue's pages was the first idea. But accounts that many venues open in turn lie in every page, so that would have cost as many questions as before.

## The test
`test_a_private_venues_review_does_not_wait_on_others_accounts`, in `check/guards/test_operators.py`, bounds the heights that it takes. The test after it has scattered accounts.

# A request that outlasted its key read the new key's trades

**State:** mended
**Cost:** none

## How it showed
An independent test opened long polls for a venue's views just before a `rekey`. 22 of 25 returned the new key's batches. A suspended thief got receipts likewise, by sending the body of `POST /v1/answers` after the change.

## The cause
A key was held against the charter only as a request began. Afterwards the caller was just "venue 1", which the new key had made good again. Only a read key's revocation was checked after each read.

## The fix
One function says whether a key has expired, been replaced or been revoked. Both the start of a request and every check after a read call it. A venue's read of an account had no such check, and went on showing later balances, to a revoked read key too. It now has one.

## The test
`test_a_request_that_outlasts_its_key_gets_nothing_of_the_new_keys` and `test_a_read_that_outlasts_its_key_gets_no_later_balance`, in `check/guards/test_decrees.py`.

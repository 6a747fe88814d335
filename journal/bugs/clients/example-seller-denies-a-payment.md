# The example seller said that a deal had not settled, after it was paid

**State:** mended
**Cost:** none

## How it showed

Two example venues settle a deal. The buyer takes its draft out of the folder through which they exchange drafts, and the
seller is run again. After 30 s it said "did not settle in the 30 s for which it was open", of a deal that had moved its bonds.

## The cause

`sell` in `sdk/python/examples/deals.py` took the absence of a draft for an answer. The buyer controls that folder.

## The fix

The seller first concludes what its journal has, and always ends with `withdraw` of its own id. That gives the receipt if the deal
was paid, whatever the folder and the journal hold. Otherwise it makes "never" true. So a deal that was not settled while it was open
is now over, where running the program again used to open it again.

## The test

`test_two_example_venues_settle_their_deals_once` in `sdk/python/tests/test_cosigning.py` empties the folder and runs the seller
again. Then it removes both journals and runs both. Every run must print the same receipts.

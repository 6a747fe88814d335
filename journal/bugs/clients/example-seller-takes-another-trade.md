# The example seller said that a deal had settled, when another trade had its id

**State:** mended
**Cost:** the example seller needs the chain to repeat a deal that its journal has, as the buyer always did

## How it showed

A deal for 4 bonds had settled. The seller's file of deals was then changed to 5 bonds under the same number, and it was run again.
It printed `deal X-4712: height 13` and exited with 0, though no such deal had been paid. By reading, two deals with one number did the same.
The buyer, the command and the libraries all say `id_reused` there.

## The cause

Since [an earlier fix](example-seller-denies-a-payment.md), `sell` in `sdk/python/examples/deals.py` ends with `withdraw`, and took its receipt for the deal's.
But `withdraw` is given no transactions, and returns whatever was paid under the id.

## The fix

If something was paid, the seller calls `draft` with the deal from its own books. For an id that is used, that signs nothing, and raises
`IdReusedError` unless the batch that took the id has just those transactions.

## The test

`test_the_example_seller_takes_no_other_trade_for_its_deal` in `sdk/python/tests/test_cosigning.py`, with the seller's journal and without it.

## Found later

The buyer had the same fault in a narrower case. Its last draft expired, another machine then paid something else under the id, and
the buyer took that receipt from `withdraw` for the deal's. Both sides now end with the same check, in `end`.
`test_the_example_buyer_takes_no_other_payment_for_its_deal` shows it.

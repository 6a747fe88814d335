# A payee could not prove a payment

**State:** mended
**Cost:** `nonce --save` downloads one height, and its file shows the batch's other transactions

## How it showed

The back office's guide ended by saving a receipt with `nonce --save`. `verify` then said that the file did not show what was paid, and to ask the payer, who is the other side of the dispute.

## The cause

A receipt names its batch by digest, and a lookup gives only the receipt.

## The fix

The command fetches the batch from the verified log, with `Client::batch_of`, and saves the two together. Proving one transaction alone needs a batch that is hashed as a tree, which is a change of format.

## The test

`a_payees_read_key_and_the_receipt_that_it_saves` in `crates/cli/tests/venue/read_back.rs`. That file reads back everything that a venue's commands write.

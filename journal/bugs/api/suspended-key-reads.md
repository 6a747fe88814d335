# A suspended key still reads everything

**State:** mended
**Cost:** a suspended venue's statements and books stop; a validator that is catching up serves a venue a height only once it has executed it

## How it showed

A review of the manual noted it. On a real chain, a suspended key read another venue's balance, with a payment that was made after the suspension.

## The cause

The API admits every key of the charter. Only a private chain, which is a preview, also asks whether the key is suspended.

## The fix

A suspended key and its read keys keep their venue's receipts, and the heights in which its own batches committed. No such height can follow the suspension, so no record of when that was is needed.
They keep every venue's used nonces too, since a co-signed trade's expiry is proved from its drafter's. They lose accounts, even their own: a proof shows the neighbours, and a credit is another's trade.

The check follows the read, by a state that is at least as new. That covers open connections, streams, waits, and a validator that is behind. `/v1/answers` was a way round every other check: it gives the receipt that supersedes a guessed batch.

## The test

In `check/guards/test_stolen_keys.py`: `test_a_suspended_key_reads_no_later_trade_of_others`, `test_a_suspended_venues_keys_read_only_what_became_of_its_own_ids` and `test_a_stream_that_is_open_ends_with_its_keys_rights`.

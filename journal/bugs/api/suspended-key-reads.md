# A suspended key still reads everything

**State:** open
**Cost:** none yet

## How it showed

A review of the manual noted it. On a real chain, a suspended key read another venue's balance, with a payment that was made after the suspension.

## The cause

The API admits every key of the charter. Only a private chain, which is a preview, also asks whether the key is suspended.

## A possible fix

Not tried. A refusal of everything would also lock a venue that has defaulted out of its own receipts, and a real chain has no way to show it only those. Until then, a hand-over that replaces or removes the key ends its reads.

## The test

`test_a_suspended_key_reads_no_later_trade_of_others`, in `check/guards/test_stolen_keys.py`, is expected to fail.

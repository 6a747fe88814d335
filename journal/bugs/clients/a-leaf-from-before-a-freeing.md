# A liar's leaf from before a freeing showed a freed id as used

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients found by reading that `cosign settle` might then withdraw a live trade.

## The cause

Clients took a used nonce to stay used, so a leaf of any height would do.

## The fix

A leaf must be from after the venue's last freeing.

## The test

The end of `test_freed_ids.py` in `sdk/python/tests`.

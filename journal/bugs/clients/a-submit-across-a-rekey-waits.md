# A `submit` that was under way as its key was replaced waited 11 s

**State:** mended
**Cost:** one more check of a key at each height, for each request that waits

## How it showed

[An earlier mend](a-replaced-key-waits.md) left it, and a review noted that. Of 16 commands that ran across four `rekey`s, 6 failed only after 10 to 11.5 s. A shorter `--timeout` gave `unanswered`.

## The cause

Every validator held the request open until its wait ended, though the batch could no longer commit. Only the next request was refused.

## The fix

A validator ends the wait once the caller's key has lapsed, after looking for receipts. Having the client canvass sooner was rejected, since every delayed cycle would then ask every validator.

## The test

`test_a_wait_for_a_batch_ends_when_its_key_is_replaced` in `check/guards/test_following.py`.

# While every honest archive was down, one liar could hide what a freed id paid

**State:** mended
**Cost:** a robbed venue's leaf grows by up to 165 KB. After a freeing under protocol 10, each journal reads the old log once

## How it showed

By reading, in a review of [the search of freed ids](../../decisions/145-a-freed-id-is-looked-up-first.md). It took too
low a `--free-from`, a journal without the receipt, no honest archive in reach, and a liar that claimed to hold the
history. The id was then paid again.

## The cause

Nothing proved that a freed id was unused, so the client took the word of those that said they held the history.

## The fix

[The leaf keeps the nonces that were freed](../../decisions/169-the-leaf-keeps-what-was-freed.md), and the client demands a receipt for each.
The API no longer has an answer that means "none".

## The test

`test_freed_ids.py` in `sdk/python/tests`, which runs the liar, and in `check/migration`, for protocol 10.

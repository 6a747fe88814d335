# After a freeing under protocol 10, a suspended venue could not ask about its ids

**State:** mended
**Cost:** none

## How it showed

In an independent test of [the limits on a suspended key](suspended-key-reads.md), `402024df` freed a venue's ids. After the upgrade and a suspension, its `paid` failed as `not_permitted`.

## The cause

Protocol 10 kept no record of what was freed, so the client reads every height from before the new key.

## The fix

A suspended key may read the epochs in which its venue had another key. They all precede its suspension.

## The test

`test_a_suspended_key_reads_the_heights_from_before_it_came`, in `check/guards/test_stolen_keys.py`.

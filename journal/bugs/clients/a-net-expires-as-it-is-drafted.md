# One near liar had every draft of a net expire before it was handed over

**State:** mended
**Cost:** `draft` takes one more round trip to `f + 1` validators, and says that an id is in use only after it has read the accounts

## How it showed

An independent check had the nearest of four real validators be slow over reads of accounts, and honest in all else.
Python then took 14 s to draft a net of 64 accounts, and the command 15 s for 200. A draft lives for 10 s, so the cosigner got `expired`, at each of three tries.

By arithmetic 49 near liars do the same to a net of 25 accounts, and a net of 256 outlasts the 20 s that a cosigner allows.

## The cause

`draft` dated and signed the batch, and only then read the proofs of its accounts, eight at a time. A liar can delay each of those reads and still be asked first.

## The fix

The accounts are read first, and the draft's life starts after that. A read of `f + 1` validators still comes before them, or a liar could show a new account as not yet opened.

The liar can still make drafting slow. The same two nets now take 15 s, have 9.8 s left, and commit.

## The test

`a_drafts_life_starts_after_its_accounts_have_been_read` in `crates/node/tests/api/paying_once.rs`, and its namesake in `sdk/python/tests/test_ids.py`. Each fails without the fix.

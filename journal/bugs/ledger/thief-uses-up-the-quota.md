# A thief can use up its venue's quota of accounts for good

**State:** mended
**Cost:** each new key lets the ledger grow by one more quota, which is up to 25 MB by default

## How it showed

An independent test of the ledger found it by reading. On a real chain, one cycle opened 100,000 accounts in a few seconds. After a suspension, a new key and `resume`, the venue's next `open` failed with `quota_exceeded`. A meter counts as an account, so it cannot cap a new mandate either.

## The cause

The count of opened accounts only rises, and `open_quota` is fixed by the genesis. No decree or hand-over changes either.

## The fix

In protocol 11 a new key starts the count again, and adds a quota to `account_limit`. Plans are checked without the state, so their bounds count every replaced key.
The preview of epochs renews nothing: a released vector pins one such change of key.

A chain whose quotas already fill 32 bits must still be able to replace a key. So a renewal that would take the limit above 2^31 is left out, and the key is replaced all the same. By default that takes over 20,000 quotas.

## The test

`test_a_recovered_venue_opens_an_account` and `test_a_new_key_brings_one_whole_quota`, in `check/guards/test_stolen_keys.py`. The Go judge has the rule too.

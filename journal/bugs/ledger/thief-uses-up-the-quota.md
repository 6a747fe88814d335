# A thief can use up its venue's quota of accounts for good

**State:** open
**Cost:** none yet

## How it showed

An independent test of the ledger found it by reading. On a real chain, one cycle opened 100,000 accounts in a few seconds. After a suspension, a new key and `resume`, the venue's next `open` failed with `quota_exceeded`. A meter counts as an account, so it cannot cap a new mandate either.

## The cause

The count of opened accounts only rises, and `open_quota` is fixed by the genesis. No decree or hand-over changes either.

## A possible fix

Not tried. A new key could reset the count. That changes the ledger's rules, and the check that 32 bits can number every venue's quota would have to count each reset.

## The test

`test_a_recovered_venue_opens_an_account`, in `check/guards/test_stolen_keys.py`, is expected to fail after 100,000 accounts. It passes after 99,999.

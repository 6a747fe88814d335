# A held funder cost a pledgee its collateral

**State:** mended
**Cost:** none

## How it showed
In an independent test a keeper gave its pledged account a funder of a held venue, and reopened. The pledgee's debit waited for that hold, and the pledge lapsed.

## The cause
Every debit of an account with a held funder waited, even one that could never draw.

## The fix
The funder does not count for a pledgee, a `sweep`, a `redeem`, or an account whose keeper is suspended.

## The test
`a_held_funder_delays_neither_a_pledgee_nor_a_sweep`, in `crates/ledger/tests/ledger/holds.rs`.

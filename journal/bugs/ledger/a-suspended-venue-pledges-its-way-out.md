# A suspended venue emptied its accounts by pledging them

**State:** mended
**Cost:** None.

## How it showed
In an independent test a defaulter was suspended with `"pledgees": "keep"`, and later got a new key. It pledged one account to itself and
one to an accomplice, and both were emptied with no `resume`.

## The cause
The suspension honoured any pledge, whenever it was made and whoever held it.

## The fix
A suspended keeper makes no pledge, whatever the choice for pledgees, since the council may change that later. Nor does it debit as its own
pledgee, which it could have arranged before the suspension. It may do both as its own administrator, who can debit anyway.

## The test
`a_suspended_venue_with_a_new_key_gains_nothing_by_a_pledge`, in `crates/ledger/tests/ledger/council.rs`.

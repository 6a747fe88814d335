# A pledge written in seconds was ok, and reserved nothing

**State:** mended
**Cost:** protocol 12, and the failure `pledge_lapsed`

## How it showed
An independent test pledged an account until tomorrow, in seconds. That is in 1970. The outcome was `ok`, and the keeper emptied the account.

## The fix
Such a `restrict` fails. `account` and `genesis confirm` mark a recorded pledge that has lapsed, and `council draft` refuses `--valid-for 0`. The other times that a user gives were looked at: a deadline or a cut-off in the past gives `expired` or `too_late`, and the books take no bare number for a time.

## The test
`lapses.rs` and `council.rs` in `crates/ledger/tests/ledger`.

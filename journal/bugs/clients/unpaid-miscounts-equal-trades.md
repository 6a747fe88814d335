# `paid --cycle` listed a paid trade as unpaid

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients found it by reading. Two equal trades were paid, one in a net with a reference and one alone. A file that had both in that net was told that one was unpaid.

## The cause

A trade fell back on a partner with no reference only if its net's reference matched nothing at all.

## The fix

Matches are counted, and each trade that is left over falls back.

## The test

`each_paid_trade_accounts_for_one_line_whether_or_not_its_net_names_it`, in `crates/cli/tests/following/traces.rs`.

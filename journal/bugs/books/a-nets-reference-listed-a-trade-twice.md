# A net's own reference listed a trade twice

**State:** mended
**Cost:** One more probe for each trade that matches.

## How it showed

An independent test of the books gave a net and one of its trades the same reference. The lookup listed that trade's movements twice.

## The cause

It joined the matches of whole nets and of trades.

## The fix

A trade does not match if its net does, whichever page that net is on.

## The tests

`going_private_changes_no_old_lookup_and_a_net_lists_each_trade_once` in `crates/cli/tests/cli/venue/answers.rs`.

# Without a quorum, a read passed for the chain's

**State:** mended
**Cost:** none

## How it showed

By reading. A client that reaches no quorum has [no lease](../../decisions/118-a-lease-on-the-newest-epoch.md), so a hand-over may be hidden from it. Its receipts said `anchored: false`. A balance, a statement, an unused nonce or an expiry from the same history said "verified".

## The fix

They all have the mark now, in the commands, the gateway and Python. So do `index`, `history export`, `audit` and `books verify`.
Refusing such reads was the other way. But after a disaster the one validator that is left is just what operators need to read.

## The tests

`reads_say_that_they_are_not_anchored_just_while_no_quorum_confirms_the_epoch` in `crates/cli`, `test_reads_say_that_they_are_not_anchored_without_a_quorum` in Python, and the gateway's in `check/migration/test_venues.py`.

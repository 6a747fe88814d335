# On a private chain, a crafted net shows whether an account is frozen

**State:** mended
**Cost:** When something hidden stops a net, it nets less.

## How it showed

By attacking [the rule for failures](../../decisions/280-a-failure-says-only-what-its-signers-can-read.md) before it was built.

## The cause

Which trades a net takes out depends on the order in which it finds trouble. The sender dooms one trade for a hidden reason that it already knows: an account that it has found frozen, or a draw that no funder could cover. That trade pays for a second, to the account in question. Two more trades, between the sender's own accounts, settle only together. If the payee is frozen, the first two go out at once and the pair settles. If not, the second leaves an account short, and the pair goes out before it.

Nothing reaches another venue, so no keeper sees it. By reading, a draw in place of the credit tests a funder's balance in the same way.

## The fix

A net that something hidden stops [does without a whole kind of hidden thing](../../decisions/351-a-declined-net-falls-back-by-kinds.md), and never only the one at fault.

## The test

`test_a_net_that_pays_no_other_venue_does_not_show_that_a_hidden_account_is_frozen`, in `check/guards/test_privacy.py`, is the attack. `a_net_shows_a_freeze_or_a_funder_only_by_a_trade_that_its_keeper_sees`, in `crates/ledger/tests/ledger/privacy.rs`, tries 3,000 drawn nets.

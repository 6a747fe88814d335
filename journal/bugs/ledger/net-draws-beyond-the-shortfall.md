# A net drew on the funder of a member with no net shortfall

**State:** mended
**Cost:** protocol 11

## How it showed
An independent test of the ledger netted three trades. A paid 100 and was paid 100, and still drew 100 from its funder, because A's payer also had a trade that failed.

## The cause
The trade that paid A was taken out with its payer's failing one. A's need was drawn, and only then did that trade settle by itself. Trades that settle by themselves also drew gross.

## The fix
In a sixth step, each account repays the lesser of its draws and its final balance, and the outcome lists only what is left. A funder repays after those who drew on it.
Funders that form a ring are each given one turn, since money could otherwise go round for ever.

## The test
`only_the_net_shortfall_is_drawn_although_the_trade_that_pays_a_member_is_taken_out`, in `crates/ledger/tests/nets.rs`. The ledger's model and the Go ledger have the step too, and agree on random histories.

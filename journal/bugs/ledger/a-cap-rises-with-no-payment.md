# A mandate's holder raises its own cap with no payment

**State:** open. The draft of protocol 13 mends it within one transaction, and no real chain can have that yet
**Cost:** protocol 13. A `settle` or a `net` that draws, on a chain with meters, goes through its draws and postings once more

## How it showed
An independent test of the ledger gave a clearing house a mandate on an empty account, and a cap of 0 on that account's funder. The house paid the funder from the account, which drew the money straight back. Its room became 10^15, and it later took 1,000,000.

## The cause
A credit moves the actor's meter. A draw moves only the meter of the short account's keeper.

## The fix
From 13, a room rises in one `settle` or `net` only by what its draws leave in the account.

**Two transactions still do it.** The holder pays its own money in, and then takes it back through the account that draws. Each round adds that sum to its room. [The decision](../../decisions/620-protocol-13.md) has a rule that would close this, and its price.

## The test
In `crates/ledger/tests/ledger/protocol_13.rs`, the scene `room_comes_back_only_by_money_that_stays` holds on 13, and is expected to fail on a new chain. `room_comes_back_only_by_money_that_stays_beyond_its_transaction` is expected to fail on 13.

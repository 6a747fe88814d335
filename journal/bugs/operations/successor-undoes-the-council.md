# A successor chain undid the council's decisions

**State:** mended
**Cost:** an export with decisions has one more column, which earlier releases refuse; a successor with a suspended venue needs a council

## How it showed

An independent test of the ledger founded a successor as the manual says. A dismissed issuer issued 1,000,000 USD there, and took an account by a pledge that had been voided.

## The cause

The export had accounts and nonces, and nothing of the council's state.

## The fix

The export lists each `Decision` in force: listed or changed assets, suspensions and administrators. They are in the file of accounts, so nobody can take the balances and forget them. `genesis assemble` puts the assets into the genesis, and the first state gets the rest. A file with no decision is as it was.

Refusing the export was rejected: a successor is the only way to replace a validator, and must not wait for a suspended venue. Writing a void pledge as none would have left the suspension a race with the thief.

## The test

`test_a_successor_keeps_what_the_council_decided` in `check/guards`, and `a_successor_gives_every_venue_the_rights_that_it_had` in `crates/ledger`, over random decrees.

# Python judged two calls by the genesis alone

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients found that `genesis.decimal` refused every listed asset, even one that the client had read. And on a chain that had gone private, a new client's first `accounts(at_least=)` was `not_permitted`.

## The cause

The first looked only at the genesis. The second chose how to ask before any hand-over was known.

## The fix

`client.asset` tells its genesis the decimals, which hold until a restart. A read of pages first makes sure of the epoch.

## The test

`test_an_admitted_venues_books_have_the_assets_that_were_listed_before` and `test_a_new_client_reads_accounts_of_a_chain_that_has_gone_private` in `check/guards/test_following.py`.

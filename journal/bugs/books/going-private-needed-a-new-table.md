# Going private stopped an indexer that may not create tables

**State:** mended
**Cost:** An earlier release's readers no longer learn from these books that they hold views. Upgrade them with the indexer.

## How it showed

An independent test of the clients ran `index` on PostgreSQL with rights only on rows. After the chain went private, each run failed with "permission denied for schema public".

## The cause

The first view created the table `first_view`.

## The fix

The books' notes already have the first private height, so the table is no longer made. One that an earlier release made is still read.

## The test

`test_an_indexer_goes_on_when_a_decree_makes_the_chain_private` in `check/guards/test_decrees.py` compares the tables.

# Going private stopped an indexer that may not create tables

**State:** mended
**Cost:** If the indexer may not create tables, an earlier release's readers do not learn that the books hold views. Upgrade them with the indexer.

## How it showed

An independent test of the clients ran `index` on PostgreSQL with rights only on rows. After the chain went private, each run failed with "permission denied for schema public".

## The cause

The first view created the table `first_view`.

## The fix

The books' notes already have the first private height, so an indexer goes on if the table is refused.

The first fix made no table at all. An independent test then had the last release read such books, and it showed dollars as yen.

## The test

`test_an_indexer_goes_on_when_a_decree_makes_the_chain_private` in `check/guards/test_decrees.py` has both cases.

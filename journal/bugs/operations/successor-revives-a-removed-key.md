# A removed venue's key worked again on a successor

**State:** mended
**Cost:** none

## How it showed

An independent test of [the export of decisions](successor-undoes-the-council.md) suspended and removed a venue. On the successor its key took 500 by an old mandate.

## The cause

The charter gives no key for a removed venue, and the export took that for a key that had been replaced. It did not record a removal at all.

## The fix

A removal is a decision, and a genesis that has that key under any number is refused.

The first fix exported a suspended and removed key as only suspended. A later test resumed that venue on the successor, and the key paid.

## The test

`test_a_key_that_was_suspended_and_removed_stays_dead` and `test_a_key_that_was_removed_founds_no_successor` in `check/guards`.

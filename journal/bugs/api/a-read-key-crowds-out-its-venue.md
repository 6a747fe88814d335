# A read key crowded out its own venue's proved reads

**State:** mended
**Cost:** none

## How it showed
In an independent test of the ledger, one read key kept 80 proved reads of a page open at each validator. Of 20 proved reads by the venue's own key, 14 to 16 were refused. With another venue's read key, none was.

## The cause
Questions waited in one queue of 64 for each venue that they were answered for. The API treats a venue and its readers as separate parties, but the validator did not know who had asked. An administrator's questions took the place of the administered venue's in the same way.

## The fix
Questions queue by who asks. Joining a queue also no longer goes through all the others.

## The test
`a_venue_or_a_read_key_that_fills_its_queue_takes_only_its_turn`, in `crates/validator/src/questions.rs`.

# Each change of epoch ended the pricing of dear batches

**State:** mended
**Cost:** none

## How it showed
In an independent test of the core, one venue sent bursts of wide settles on accounts with funders and meters. Another venue's payments waited at most 1.0 s. After a decree that only set `open_quota` they waited up to 11.0 s, until each validator was restarted.

## The cause
A new epoch made a new rate limiter, with an empty tariff. The ledger reports only the pages that change, so the rest stayed unpriced. The same line forgot execution's speed, each venue's recent past and its allowance for bursts, and which venues were doubted or set apart.

## The fix
The new queue takes all of those over from the old. It leaves what was under way, and how far each ordered cycle had got, since the old epoch's parcels are gone.

## The test
`prices_and_what_is_known_of_a_venue_outlast_a_change_of_epoch`, in `crates/validator/src/data/parcels/tests.rs`.

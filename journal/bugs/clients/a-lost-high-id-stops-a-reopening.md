# A lost id above the ceiling left a venue no id to reopen with

**State:** mended
**Cost:** Such an id is not repeated from its receipt. It is above N, so it must not be sent again if a new key ever brings it within reach.

## How it showed
In an independent test a venue's first id above 5 × 10^12 was paid under protocol 11, in heights that the upgrade gave up. Every N was then
either above the ceiling, or not above the journal's highest id.

## The cause
The first ceiling follows from the ids at the base, and the ledger cannot know of lost ones.

## The fix
`reopen` leaves out the journal's ids that the ceiling keeps out anyway.

## The test
`test_a_venue_reopens_though_the_upgrade_lost_an_id_above_its_ceiling`, in `check/migration/test_freed_ids.py`.

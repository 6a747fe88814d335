# D8: A venue could have honest carriers treated as liars

**State:** mended
**Cost:** a batch that expired under 2 s ago is charged to its venue's rate limit, and no longer to its carrier's budget for waste

## How it showed
With no liar, one venue signed batches that were valid only until the time of their carrier's latest height. Another venue's cycles then took up to 5.7 s at 16 validators, where they had taken 0.7.

## The cause
Such a batch is live at its carrier and dead at the peers. They charged it to the carrier as waste, and then left its parcels unread, with the honest batches in them. A used nonce had 2 s of grace for just that reason, and an expiry had none.

## The fix
An expiry has the same grace, `late_copy`. Meanwhile the batch counts against its venue, like any other load.

The first case on real processes was run again, with 16 validators on `world`. The other venue's twelve cycles took 657 to 917 ms, where they had taken 1.3 to 6.2 s.
Beside the same flood with batches that last a minute, they took 639 to 990 ms.

A venue can still have honest carriers charged in another way: by [handing one batch to all of them](one-batch-indebts-every-carrier.md).

## The test
`expiring::batches_that_expire_on_the_way_delay_other_venues_no_more_than_any_flood`, which is the case above. The simulator's own tests, with its liars that waste and replay, pass with the new rule.

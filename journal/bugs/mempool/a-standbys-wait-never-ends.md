# A liar or a hostile venue could renew a standby's wait for ever

**State:** mended
**Cost:** a standby may copy one batch of each venue in 64 rounds, even on an overloaded chain

## How it showed
A liar sat on a batch, and its standby never carried it.

- **A liar** showed the standby the batch in a parcel that was about to lapse, and another in the very step in which it did. Each passed for the first sighting. The batch was not ordered in 100 rounds, at 16 validators. This takes exact timing.
- **A hostile venue** handed the standby a little more than its uplink took, in every round. Each time, every hold started again. In a script of one queue the batch was not carried in 1,000 rounds.

## The cause
Both waits save needless copies, and neither had an end. [The same was mended for rests](rests-keep-a-batch-out.md), and for those alone.

## The fix
One rule now ends every such wait. A venue's oldest batch is **forced** once it has waited for 64 rounds, and as long since the last was: it goes first, unless its first hold has yet to end or a parcel of it is common.
A batch that weighs more than `1/n` of `venue_window_mb` waits longer in proportion, which at 150 is 1,200 rounds for the heaviest.

That is one batch in 7 s at each standby, so a venue that is attacked like this must still hand its batches to others. That is slow, but no wait is promised.

## The test
`hogging::a_liar_cannot_renew_a_standbys_wait_for_ever` in `crates/validator/tests`, and `a_venue_that_keeps_the_uplink_full_does_not_keep_a_standby_from_anothers_batch` beside the queue.

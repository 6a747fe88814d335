# A liar that drips pruned heights puts off the checkpoint that all the honest offer

**State:** mended
**Cost:** none yet

## How it showed
[An independent check](../../reviews/an-hour-at-halting-it.md) ran random scripts against one validator's catching up. In one, a validator among 150 was 250 heights behind, and the honest had pruned most of those. It took 174 s.
A liar that gives one height each time that the manifest is asked for makes it 305 s. The chain may be waiting for that validator.

## The cause
A checkpoint that is no quicker than replaying is taken only while the next height seems pruned, and each height that comes begins that question afresh.

## How far it went
Every step costs the liar a true height, so this ends. It needs the honest to have pruned heights that are quicker to replay than a checkpoint is to restore, so keep `retention_mb` [large enough](../../../docs/design/storage-and-links.md).
With 20 million accounts that is up to 5,256 idle heights, and by arithmetic under two hours.

## The fix
Since [catching up was replaced](../../decisions/103-one-fetcher.md), a validator remembers the highest height that each peer has lacked, of those that a named checkpoint covers. A dripped height no longer clears that.
We had feared needless checkpoints, since honest peers also lack a height that they have yet to certify. But a named checkpoint is 64 heights old.

## The test
`heights_that_a_liar_drips_do_not_put_off_a_checkpoint`, in `finality/catch_up/tests/checkpoints.rs` of `tidewater-validator`. No real validator was run.

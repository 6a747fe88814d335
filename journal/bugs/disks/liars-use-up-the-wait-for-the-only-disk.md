# Liars could still use up the override's wait for the only disk

**State:** mended
**Cost:** none, since a later fix has replaced this one

## How it showed
An independent check attacked [the fix for a pruned disk](the-override-contradicts-a-pruned-disk.md), with ten validators in memory. One had its disk, six were wiped and had the override, and three lied.
Timeouts twenty times as long stood in for many liars. In two ways the wiped began to sign without the heights of that disk.

1. Before the heights seemed pruned, the liars offered a true checkpoint that was too early to be worth taking. Then they took turns with false offers.
2. The honest peer gave one bad answer in its turn, which stood in for a late one. Then the liars each had a second turn.

## The cause
The five minutes began again only after a peer's first turn. An offer that was declined counted as that turn, and yet its sponsors kept their place in the queue. And the honest peer had just one chance.

## The fix
A turn counts only when it sends its sponsors to the back of the queue, so no liar's count gets ahead of that of a peer that keeps offering. The wait begins again after each peer's first two.

## The test
`an_offer_that_is_declined…` and `the_only_disk_is_still_waited_for…`, in `crates/validator/tests/validator/overriding.rs`. Each fails without the fix. Neither was run on real processes.

## What came of it
An only disk that failed both its turns was still contradicted. [A certificate has replaced the counting of turns](time-ends-the-wait-for-the-only-disk.md), and these tests still hold.

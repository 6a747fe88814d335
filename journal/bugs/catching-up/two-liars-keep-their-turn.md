# Two liars could keep a returning validator on their checkpoint for ever

**State:** mended
**Cost:** a peer whose link goes during two requests, with no good piece between, has failed that download; if all have, it begins again

## How it showed
An independent check attacked [the fix for sponsors](liars-stand-in-for-sponsors.md), in scripts of one validator among seven. One honest peer offered a checkpoint, and two liars another.
In an hour the honest peer was never asked, in either of two ways.

1. Each liar, when asked, sent a later height with a false manifest. By then the other had offered that height too.
2. Each liar, when asked, dropped its link, and the other linked again.

Both need that no `f + 1` peers offer the same checkpoint. That lasts when one disk is left, so by reading they could also block [the operators' override](../disks/the-override-stalls.md).

## The cause
A turn ends when all its sources have failed. A download that took another's place forgot who had failed, and a request that went with its link was no failure.

## The fix
1. Failures carry over to the later download, and the sponsors of the earlier one have had their turn.
2. A peer's second lost request since the last good piece is a failure. The first is not, since the fault may be in our own network.

## The test
The two `two_liars_cannot_keep_their_turn…`, in `finality/catch_up/tests/checkpoints.rs`. Each fails without its fix. The test after them shows that an outage of all links keeps the pieces. None of this was run on real processes.

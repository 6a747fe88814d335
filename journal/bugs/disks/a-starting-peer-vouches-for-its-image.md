# A peer that was about to learn that its image was old led a wiped validator into a fork

**State:** mended
**Cost:** availability: a wiped validator waits until the peers that it needs are cleared to sign; each start answers every peer twice

## How it showed
In memory, with seven validators. One lost its disk, one went back to an image, two had seen nothing, and two lied. The seventh reached only the one on the image, and showed it within 0.2 s that its disk was old.
That one signed nothing, so [only the two liars counted against safety](../../../docs/promises.md). The wiped validator signed from round 2, and nonce 0 got two receipts.

## The cause
A validator answered challenges from its disk before its own had been answered. So its word was one of the [`2f + 1`](A2-lost-disk-forks.md), and nothing took it back.

## The fix
Until it is cleared to sign, a validator answers as one that has forgotten. An intact validator counts such answers, so a restart of everyone still gets through. Once it is cleared it answers again.

## The test
`a_lost_disk_does_not_believe_a_peer…` in `crates/validator/tests/validator/images.rs` fails without the fix. The model of coming back has the new rule, and still never gets stuck.

## What is left
A peer that is cleared on an old image, since nobody told it better in time, is believed. It counts among the `f`, and with `f` liars that is [A3](A3-old-backup-forks.md#what-is-left).

# Liars that echoed a lone peer's height cut the wait for it to 2 s

**State:** mended
**Cost:** availability: any validator that starts over 16 heights behind is cleared to sign only once it has the heights that it was shown, or none has come for 30 s

## How it showed
In memory, with four validators. Two went back to old images. One had 47 heights and no vertex, showed its certificate, and was slow to serve. The fourth lied, and claimed that height too.
After 2 s the two signed with the liar, and certified other heights. The one with the true heights stopped with `diverged`.

## The cause
[The long wait](images-contradict-a-peer-without-vertices.md) was only for a certificate far above what `f + 1` peers claim. A lone peer and `f` liars are `f + 1`.

## The fix
The lead is measured from the validator's own height. No claim has a say.

## The test
`a_liar_that_echoes_a_lone_peers_height…` in `crates/validator/tests/validator/backups.rs` fails without the fix.

## What is left
A peer that serves nothing for 30 s, or for 2 s if it leads by 16 heights or fewer, is still [as good as out of reach](A3-old-backup-forks.md#what-is-left).

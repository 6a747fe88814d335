# In a stalled chain of many, the only disk was never asked for its checkpoint

**State:** mended
**Cost:** in a stall, a peer that has lacked a height is asked for one part of a checkpoint, if one is being fetched, before it is asked for heights again

## How it showed
An independent check attacked [the fix for turns](two-liars-keep-their-turn.md), in scripts of one validator. One honest peer claimed more heights, had pruned them, and offered a checkpoint. Nobody lied.
Among 7 or 31 it was asked for that. Among 64 it was not, in an hour. That is the state after more than `f` disks are lost, so by reading [the override](../disks/the-override-stalls.md) would never have restarted such a chain.

## The cause
A peer is asked one thing at a time, and in a stall heights come first. One that lacks them rests from them for a quarter of a second, which left room for the checkpoint.
But beyond 32 validators its budget for history takes longer than that to allow the next request, which was then for heights again.

## The fix
After a peer has said that it lacks heights, the download has the first call on it.

## The test
`the_only_disk_is_asked_for_its_checkpoint_in_a_committee_of_any_size`, in `finality/catch_up/tests/checkpoints.rs`. It was not run on real processes.

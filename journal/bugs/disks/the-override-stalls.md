# The override for lost disks often did not restart the chain

**State:** mended
**Cost:** availability: a peer that falsely claims to be further on delays the override, by five minutes at each step that waits for it

## How it showed
An independent check gave all four validators bad sectors in their last 3 to 14 blocks. All forgot, as they should. `trust_forgotten_peers` then failed to restart the chain in 11 of 17 runs,
with `cleared to sign floor=91` at round 89.

## The cause
A validator signs only above the latest vertex of its own that anyone holds. One that had forgotten never sent that vertex again, and nobody else sends a vertex that is not yet cited. So round 90 never had its quorum.

Scripts that damage the logs at random found more. The chain also stood still if the history of those vertices was lost everywhere, if heights had outlived their rounds, or if an ordered parcel was lost with all who had
acknowledged it. And beside a peer that held heights but none of their vertices, nothing kept the others from deciding those heights again.

## The fix
All of this happens only under the override.
1. A validator that has forgotten signs nothing while **even one** peer claims a higher certified height. It takes that height first.
2. It fetches its own latest vertex from whoever showed it, and repeats it as if it had just sent it. That signs nothing new, and is all that the first case needs.
3. If rounds have stood still for 10 s and no peer claims a later one, it signs again from the last vertex of its own that it could accept, through rounds that are already decided if need be. That may make twins.
4. An ordered parcel is asked of every peer. After 30 s in vain, with a quorum linked and no peer at a higher height, the height goes without it. That is only for parcels from before this start, or within 16 rounds of its first vertex.

A claim is waited for even if its link goes, until it has brought [no progress](dripped-rounds.md) for five minutes. A height whose certificate has been shown is [waited for however long it takes](time-ends-the-wait-for-the-only-disk.md).

**Why no height that a peer holds is contradicted.** By 1, those under the override begin at the highest height that a linked peer holds and serves, and the rest are no quorum without them. A certified height carries all the state of ordering,
so what is signed in older rounds can change only later heights. Steps 3 and 4 can contradict a receipt that no linked validator has, which the override always could.

## The test
`crates/validator/tests/validator/overriding.rs`. Each step, and each wait, was taken out in turn, and a test failed. The first test there damages logs at random, and starts validators again meanwhile. `TIMES=30` runs thirty times as many seeds.

On real processes, with those blocks unreadable or overwritten, the old program stalled in 11 of 38 runs. The new one resumed in all 36, and kept the highest height that any validator had.

## What is left
A validator that links only after the others have gone on may hold other heights, or a parcel that they gave up. Those that then differ from a certified header stop with `diverged`. So [start every validator that has a disk first](../../../docs/operators/running.md).

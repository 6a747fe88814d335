# With coded parcels, a small cycle can wait behind its venue's large ones

**State:** gone, with [the code that had it](../../decisions/230-one-core.md)
**Cost:** none yet

## How it showed
[A review](../../reviews/checking-the-tests-of-epochs-and-fuses.md) found that a test's small cycle had been halved, and put back its 440 kB. The test then failed.

## The cause
Only the window's last eighth is kept for a cycle that has nothing under way. The first window fell from 24 MiB to 2, so that a huge cycle puts no long queue on the links.
That eighth is now 256 KiB. By reading, the rest of the cycle leaves once earlier stripes are answered. The delay was not measured.

## The test
`sending::so_does_one_of_440_kb`, in the parcels crate, is expected to fail.

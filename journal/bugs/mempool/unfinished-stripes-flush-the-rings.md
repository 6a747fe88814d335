# With coded parcels, one venue's unfinished stripes push out the others' pieces

**State:** gone, with [the code that had it](../../decisions/230-one-core.md)
**Cost:** none yet

## How it showed
An independent check ran four real validators on `internet`, with no liar. One venue sent each 20 MB a second of pieces whose stripes never got a second piece.
Another venue's cycle of 20,000 payments had taken 0.4 to 0.5 s. In sixteen tries it now took 0.6 to 5.5 s, and over 2 s in three. A single payment, which needs one piece, was not slowed. The times are rough.

With real planes in lock step, a stripe whose pieces came eight rounds apart was never rebuilt beside such a flood, and committed without it.

## The cause
Each peer's pieces wait in a ring, whose oldest make way. That confines a lying carrier. But an honest carrier forwards every venue's pieces into its one ring, and cannot know that a stripe will never be whole.
Among four, a ring holds 4 MiB, which that flood replaces in 0.2 s. A piece that waits longer for the rest of its stripe is lost, and its venue times out.
The script shows this cause. On the real processes it is inferred.

## The test
`starving::a_venues_unfinished_pieces_push_out_only_its_own`, in the parcels crate, is expected to fail.

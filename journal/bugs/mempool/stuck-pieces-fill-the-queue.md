# With coded parcels, nine hostile venues fill a carrier's queue

**State:** gone, with [the code that had it](../../decisions/230-one-core.md)
**Cost:** none yet

## How it showed
An independent check had nine venues each take their 128 places in a pool, with stripes that can never be ordered. Each in turn then handed that carrier pieces until it was refused.
A hundred heights later, a tenth venue's first piece, of 100 kB, was still refused as `Full`. This ran on real planes in lock step, and not on processes.

## The cause
A piece whose parcel has no place in the pool stays in the queue for 256 heights. A venue may queue as much as is still free, so each of the nine halves what is left of 32 MiB.
The pool has a reserve for each venue, and the queue has none. By reading, a relay's queue has the same rule, and five more venues would keep out even one payment.

## The test
`starving::a_piece_is_taken_though_other_venues_have_filled_the_queue`, in the parcels crate, is expected to fail.

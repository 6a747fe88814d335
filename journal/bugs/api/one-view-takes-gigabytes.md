# One request for a view took gigabytes of a validator's memory

**State:** mended
**Cost:** speed: each further piece of a view goes through its height's postings again, at its reader's cost

## How it showed
In an independent test of the ledger, a venue committed 13 MiB of settles that drew on its own funder, in one height. It then asked for its view of that height in JSON. The validator's memory went from 182 MiB to 4,442, and one of its three workers was taken for 5 to 10 s. In binary it rose to 860 MiB.

## The cause
The log is written in parts, one for each batch, but a view had only two. So the whole view was made before a piece was cut from it, and again for each further piece. A posting of two bytes makes three lines, and JSON repeats the reference on each.

## The fix
Each batch, each result and each stretch of 256 lines is a part. The pass over the postings keeps only the stretches that one piece needs, and counts the rest, since a frame begins with its length. A part for each batch's lines would not do: one batch can make 80 MB of JSON.

A piece's memory is charged before the piece is made, for whole heights too. A party that has had its share gets only a height of up to 16 KiB. A piece of a view is at most 16 MiB, also for a stranger, whose pieces had no bound.

## The test
In `crates/api/src/pieces.rs`, `little_more_of_a_large_view_is_written_than_the_piece_that_is_asked_for` counts bytes, and `pieces_of_any_size_add_up_to_the_view` holds both formats.

In the first case the peak now rose by 39 MiB, with the venue and its read key asking at once.

# Python never finished reading a large height on a busy machine

**State:** mended
**Cost:** a Python client verifies one height at a time, and a validator that is silent holds up a search of history for 5 s and not 2 s; a reader of `log` now parses a batch's transactions itself, when it first looks at them

## How it showed

In `check/recover.py` with seed 9853, on a starved machine, one Python call got no answer about a height in its 60 s. A venue that has lost its journal needs the height to see which batch took its id.

That run's record is gone, but the same error can be made at will. Another venue put 119,808 payments into one height, and the client had a fifth of a core.
It asked for that height until its patience ended, though all four validators were honest and had it.

## The cause

The time limit on a validator, 2 s at first, also covered verifying its answer, and that parsed every transaction in the height.
So an honest validator was blamed for the client's own slowness, and four more were asked at once. Their copies were verified on threads that share one interpreter,
beside the abandoned ones, which cannot be stopped. Each try was slower than the last.

## The fix

The time limit ends when the bytes have come. Heights are then verified one at a time, and the first good one ends the search.
The client parses transactions only when someone asks for them, since the header vouches for their bytes.

A liar's record now holds up the others while it is refuted, so that work is bounded by the chain's `height_weight`, and by how much longer than its batches a height's results can be.
The fix's first form bounded only the count of batches, and one false record then took 8 s to refute.

## The test

`test_a_height_that_takes_long_to_verify_still_gives_its_receipt_and_its_statement` in `sdk/python/tests/test_ids.py`, and
`test_a_false_record_is_refused_before_much_of_it_is_read` in `test_vectors.py`. Both fail without the fix. The real height above is now read in 2.8 s,
and `recover.py` passed with seed 9853 on four cores of a busy machine. Its timing cannot be replayed, so that is no proof that this was its cause.

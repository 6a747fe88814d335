# One liar could keep a venue with a slow clock from settling

**State:** mended
**Cost:** one read of `f + 1` validators before a batch is signed again

## How it showed

By reading. A batch that a slow clock has dated has expired before it is sent. A liar that answers first picks the oldest proof
of that. The next signing was dated from the proof, and so had expired too. After five the call gave up, and so did every repeat.
An old proof could also show a leaf that was full long ago, and give `too_many_runs`. The Rust library never gave up, but the liar could let it gain only one batch's life at each try. Nothing was paid twice.

## The cause

A proof of expiry is true for ever, and both libraries took it for the present.

## The fix

`Sender` and `Venue` take the time and the leaf from the latest of `f + 1` reads. Rust asks only if the proof shows that its clock is slow.

## The test

`test_an_old_proof_of_expiry_does_not_date_the_next_signing` in `sdk/python/tests/test_liars.py`, and
`a_slow_clock_and_a_liars_old_proof_neither_pay_an_id_twice_nor_date_the_next_signing` in `crates/node/tests/api/paying_once.rs`.

# A call's time limit followed other ids' receipts, and not its own download

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients saw a gateway with `--timeout 4` wait 15 s beside other traffic. By reading, a
large height on a slow link met the limit at every try.

## The cause

There was one clock for the whole venue, and only whole heights moved it.

## The fix

Each id has its own, and a height moves it while it arrives. The one archive that is sending a pruned height is not
cut off either.

## The test

`one_ids_receipts_are_no_progress_for_another` and `a_height_that_comes_slowly_counts_as_progress_while_it_comes`, in
`crates/node/tests/api`.

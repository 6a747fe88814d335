# `used_before` ended an ordered cycle whose last batch was still unpaid

**State:** mended
**Cost:** none

## How it showed

An independent check resumed an ordered cycle of three batches from an old journal. The first had been paid and pruned. Another machine paid the second at that moment, and died.
The Rust library said `used_before`, which promises that every missing part has been sent, and stopped listing the id as unfinished. The third batch was never paid.

## The cause

The library sent what the leaf showed to be missing, once, and did not look at the answers. The second batch was superseded by its twin. The third had expired,
and a batch that is chained behind a superseded one is not signed again. The Python package looks at each answer, and was right.

## The fix

It reads the leaf again after sending, and says `used_before` only when that shows nothing missing.

## The test

`the_end_of_a_pruned_cycle_is_paid_though_another_machine_pays_its_middle_meanwhile` in `crates/cli/tests/pruning.rs`.

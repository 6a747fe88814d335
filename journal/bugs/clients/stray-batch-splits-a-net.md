# A stray batch on a middle slice lets the later slices commit alone

**State:** open
**Cost:** none

## How it showed
The first test of [the client's fix](stray-batch-unties-a-begun-net.md) showed it. A review noted that the manual says that slices commit together or not at all.

## The cause
Once a cycle has begun, [the ledger](../../../docs/reference/ledger.md#slices) cannot tell a batch that the venue signed by hand from the venue's own signing in parts.

## What is left
No fix has been tried. It needs a change of the ledger's rule.

## The test
`no_slice_commits_after_a_stray_batch_in_the_middle_of_its_net`, in `crates/node/tests/api/paying_once.rs`, is expected to fail.

# A thief's use of a freed id hid the venue's own earlier payment

**State:** mended
**Cost:** none

## How it showed

An independent test of the fixes found by reading that, after two freeings, `paid` and `withdraw` with a new journal listed
only the latest series. It also saw an edited cycle under a freed, paid id called `id_in_use`, "may yet commit".
A nonce's second receipt replaced its first in a folder of `--receipts`.

## The cause

Each took an id to have one past at most, or none once it was freed.

## The fix

They list every series that may be the venue's own. The edited cycle is `id_reused`. The second receipt's file is named after its epoch.

## The test

`a_thiefs_use_between_two_freeings_hides_no_earlier_payment` and the test after it, in `crates/cli/tests/venue`.

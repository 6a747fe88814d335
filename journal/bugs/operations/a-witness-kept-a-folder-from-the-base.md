# A converted folder that had been shown a header never took the base from a plan

**State:** mended
**Cost:** None.

## How it showed
A review of the first mends read that `apply` then did nothing, and exited with 0.

## The cause
A conversion dropped the witness, so a folder that had one was not converted again.

## The fix
A conversion keeps a witness of the latest epoch, which shows no loss.

## The test
`such_a_folder_takes_the_base_although_it_has_been_shown_a_witness_and_keeps_that`, in `crates/hand-over/tests/hand_over/converting.rs`.

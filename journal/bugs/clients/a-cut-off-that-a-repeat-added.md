# A cycle was paid after a cut-off that its repeat added

**State:** mended
**Cost:** A repeat with a cut-off reads the id's earlier signings from the journal. A cut-off can no longer be added or brought forward.

## How it showed

An independent test sent a cycle with no deadline in a stall, and repeated it with `--not-after`. The repeat gave no warning. The chain paid 8 s after the cut-off, and `submit` then exited with 0.

## The cause

A signature cannot be taken back. The repeat signed again with the deadline, but validators still held the first signing. Nothing compared a receipt's time with the cut-off.

## The fix

A call that gives a cut-off first looks at every signing that its journal has of that cycle. If one outlasts the cut-off and can still commit, the call fails as `cut_off_refused`, and records and sends nothing. Another machine's signing cannot be seen, so a payment from after the cut-off is `paid_late`. At first that was said of lines that had all failed too, which an independent test of the fix found.

Looking only at the last signing would not do: a repeat with `--valid-for` replaces it. And a salvaged journal recorded a signing with no deadline that it then refused to send, which the new check took for a live one. It now refuses before it records.

## The tests

`a_cut_off_that_an_earlier_signing_outlasts_is_refused_and_nothing_is_sent` and `a_cycle_that_another_machine_paid_after_the_cut_off_is_no_success` in `crates/cli/tests/cli/following/journals.rs`.

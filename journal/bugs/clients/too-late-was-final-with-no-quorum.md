# `too_late` was final though no quorum had confirmed the epoch

**State:** mended
**Cost:** With no quorum in reach, a late id is `unanswered`.

## How it showed

An independent test of the clients noticed that the error has no `anchored`.

## The cause

It says that nothing more will ever be paid, on the strength of a withdrawal that a hidden hand-over may have given up. The gateway's `/assets` lacked the mark too.

## The fix

Like the libraries' `withdraw`, it now needs a quorum to confirm the epoch. `/assets` has the mark.

## The tests

`a_venue_that_is_cut_off_from_a_quorum_is_not_told_that_a_late_id_has_ended_for_good` in `crates/cli/tests/cli/following/leases.rs`.

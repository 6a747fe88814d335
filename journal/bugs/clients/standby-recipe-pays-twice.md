# The manual's recipe after `id_reused` paid lines twice

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients followed it with a line that had no `ref`, which was paid twice, and two that
shared one, of which one was dropped. Another found that reports ignored a `net`'s own `ref`.

## The cause

The recipe took "not among the settled references" for "unpaid".

## The fix

`paid --cycle FILE` compares whole transactions, counts equal ones, and lists the rest, but only once the id has
ended. Both recipes use it. A trade with no `ref` is reported under its net's.

## The test

`what_is_left_to_pay_needs_no_references_and_counts_equal_lines` in `crates/node/tests/api`, and
`the_rest_of_a_cycle_is_found_without_references_and_a_nets_own_names_its_trades`.

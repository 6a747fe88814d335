# After a give-up, `resume` granted an uncapped mandate, or called a withdrawn id done

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients found both, the first by reading. `resume` returned an empty list for a withdrawn id, as if it had succeeded. An independent test of the
operator's tools found that the grant could not be repeated either: it was `id_in_use`.

## The cause

Journals of the earlier releases have mandates that do not wait for their cap, and name a meter that the give-up took away.

## The fix

`resume` first proves that the meter still caps that mandate. A repeat of the grant knows the old batch as its own. A withdrawal is answered as `superseded`.

## The test

`a_mandate_that_waits_for_no_cap_is_not_resumed_once_the_cap_is_given_up` and `every_given_up_id_is_unfinished_again_and_resuming_repeats_a_withdrawal` in `crates/cli/tests/following`.

# An unpaid cycle's JSON had no error and no failures

**State:** mended
**Cost:** A script that reads `failures` of a cycle that did not commit finds no such field, unless a committed line failed.

## How it showed
An independent test withdrew an id, and then ran the manual's `submit --json | jq -e '.failures == []'`, which passed. The same held for an expired cycle.

## The cause
Six commands could print a report and then fail by their exit status alone, which a pipe hides: `submit`, `withdraw`, `cosign settle` and `withdraw`, `council submit`, `books verify` and `status`.

## The fix
One function prints the report and chooses the status, so JSON has an `error` just when the command fails.

That alone would leave every copy of the recipe wrong, also behind the gateway's 409. So `failures` is left out when it is empty and a batch did not commit. Listing the unpaid lines there was rejected: an expired line can still be paid by a repeat, and a script that sends its failures again would pay it twice.

Python raises an error for such a cycle, and Rust returns each batch's `Answer`, so neither changed.

## The test
`a_withdrawal_says_what_was_paid_and_a_range_closes_only_its_own_ids` and `every_trade_is_paid_once_or_never_and_both_sides_know_which`, in `crates/cli`.

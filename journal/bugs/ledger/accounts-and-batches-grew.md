# An account and a parsed batch take more memory than their first bounds

**State:** open
**Cost:** none yet

## How it showed
A review of the tests found that two bounds had been raised. The costliest account with no pledge takes 54 bytes, where 50 were allowed. A parsed batch takes 216, where 192 were.

## The cause
The account's bounds rose with `b9407849` and `1e9deee3`, and the batch's with `69bfd160`.

## The fix
None has been tried.

## The test
`an_account_with_no_pledge_costs_at_most_50_bytes` and `a_parsed_batch_holds_at_most_192_bytes` are expected to fail. The tests beside them hold today's sizes.

# An account and a parsed batch take more memory than their first bounds

**State:** open
**Cost:** none yet

## How it showed
A review of the tests found that two bounds had been raised. The costliest account with no pledge takes 54 bytes, where 50 were allowed. A parsed batch takes 216, where 192 were.

## The cause
The account's bounds rose with `b9407849` and `1e9deee3`, and the batch's with `69bfd160`.

## The fix
None was built. These are the layouts that would meet the bounds:

- **An account.** Its profile has 47 bytes of fields, and would need 40. That takes a set of mandates in one tagged pointer, which is unsafe code, or a pledge behind a pointer, which breaks the bound of 58 for pledged accounts.
- **A batch.** It would read its `spare` and its signing from its bytes at each use, trade its lock for an atomic pointer, and pack three flags into other fields. That saves 24 bytes of a batch that weighs over 600.

## The test
`an_account_with_no_pledge_costs_at_most_50_bytes` and `a_parsed_batch_holds_at_most_192_bytes` are expected to fail. The tests beside them hold today's sizes.

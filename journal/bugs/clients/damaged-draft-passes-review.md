# A draft with a damaged account number passed `cosign review`, and said less than it had

**State:** mended
**Cost:** none

## How it showed

`test_a_changed_file_is_refused_or_says_what_it_said` changed one byte of a draft. The review succeeded, and had "someone gets 985 USD
in account 2000" in place of "you get". That was not false, but a damaged file must be refused.

## The cause

A draft lists each account's number with its proof. One proof covers a leaf of 16 accounts, so it verifies for a neighbour's number too.

## The fix

`Draft::accounts` refuses a proof for an account that the batch does not name, and a second proof for one that it does.

## The test

`test_a_draft_whose_proof_is_given_to_a_neighbouring_account_is_refused` in `check/attacks/test_at_random.py`.

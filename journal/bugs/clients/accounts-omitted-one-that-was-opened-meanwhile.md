# `accounts` omitted an account that was opened while it read

**State:** mended
**Cost:** Such a read asks once more, for the pages of the new accounts.

## How it showed

An independent test of the clients opened and funded accounts while a private venue read its 20,000. In three reads of seven the payer's debit was in the verified answer, and the new account was not. Such a read also outwaited an outage that began after its last answer.

## The cause

[The mend for large venues](accounts-refused-two-of-a-venues-own.md) carried forward only the accounts that an earlier answer had.

## The fix

The views also show which accounts were opened or moved meanwhile. Those are read afterwards, and their balances carried back. Reading again until none is new would not end at a venue that opens all the time. Each view is awaited as long as any other read.

## The test

`a_read_of_several_pages_has_the_accounts_that_were_opened_during_it` and `a_read_of_several_pages_ends_if_no_validator_gives_the_views` in `crates/cli/tests/cli/venue/answers.rs`.

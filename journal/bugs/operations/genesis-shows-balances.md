# A private chain's genesis confirms a guess at the opening balances

**State:** mended
**Cost:** Two runs of `assemble --private` give two chain ids.

## How it showed

[An independent test of privacy](../../reviews/an-hour-as-a-curious-venue.md) guessed two other venues' balances in 0.9 s. `localnet --private` even lists them.

## The cause

The genesis has a plain digest of the file of accounts. Only each venue's own opening is salted.

## The fix

[The file of accounts ends with a random salt](../../decisions/281-the-file-of-accounts-has-a-salt.md), from which the openings' salts and the first seed follow. `localnet` still lists its balances, as the manual says: its one folder has every key.

## The test

`test_a_private_genesis_confirms_no_guess_at_the_balances` and the test after it, in `check/guards/test_privacy.py`, and `the_first_root_of_a_salted_file_confirms_no_guess` in the ledger's tests.

# A private chain's genesis confirms a guess at the opening balances

**State:** open
**Cost:** none yet

## How it showed

[An independent test of privacy](../../reviews/an-hour-as-a-curious-venue.md) guessed two other venues' balances in 0.9 s. `localnet --private` even lists them.

## The cause

The genesis has a plain digest of the file of accounts. Only each venue's own opening is salted.

## A possible fix

Not tried. Salt that file too, and have `localnet` write openings as `genesis assemble` does.

## The test

`test_a_private_genesis_confirms_no_guess_at_the_balances`, in `check/guards/test_previews.py`, is expected to fail.

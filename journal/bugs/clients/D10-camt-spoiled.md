# D10: A venue could stop another's camt.053 statement for good

**State:** mended
**Cost:** a movement of 19 digits is several entries; an asset with over 5 decimals needs `--smallest-unit`

## How it showed
A venue with a mandate, even one capped at 0, paid the account 2^63 − 1 and drew it straight back. Every span with that height then failed
with `unfit_for_camt`. For an asset with over 5 decimals, a credit of dust did the same, with no mandate.

## The cause
The standard allows 18 digits, 5 of them decimals, and we never round.

## The fix
A movement of 19 digits is written as up to 11 entries. For dust, `--smallest-unit` counts in whole units of the asset's last decimal, with
`XXX` as the currency. The error names the flag. It is not automatic, since a stranger's dust must not change the unit that an importer reads.

## The test
`no_other_venue_can_make_a_statement_unfit_for_camt_053`, in `crates/books/tests/books/answers.rs`, and
`dust_does_not_stop_a_camt_053_statement`, in `crates/cli/tests/books.rs`.

## What is left
A *balance* of 19 significant digits has no form in the standard, in any unit. The account must really hold a ninth of the largest supply.
That is no bug: no valid file exists, the refusal is the documented one, and the statement itself is exact.
`a_balance_of_19_digits_is_refused_as_camt_053_and_is_exact_in_the_statement` pins that.

# A successor's successor revived a dismissed issuer

**State:** mended
**Cost:** such a chain's exports always have the column `decided`

## How it showed

An independent test of [the export of decisions](successor-undoes-the-council.md) founded two successors in a row, each with the first chain's `ledger.toml`.

## The cause

Only assets that differed from the genesis were exported, and the first successor's genesis already had the council's issuer.

## The fix

A chain with a council that was founded from a file exports every asset. `genesis assemble` also says to correct a `ledger.toml` that it overrules, which is all that guards a successor with no council.

## The test

`test_a_successor_keeps_what_the_council_decided` in `check/guards`.

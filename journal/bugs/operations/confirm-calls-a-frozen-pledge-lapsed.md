# `genesis confirm` called a live pledge lapsed

**State:** mended
**Cost:** None.

## How it showed
In an independent test of the operators' tools, the assembler listed a venue's account as frozen, and pledged to itself until long ago. The venue read that the pledge had lapsed. The assembler then unfroze the account, which gave the pledge a day, and took the balance.

## The cause
The summary had its own reading of when a pledge lapses, by its time alone. Under the ledger's, a freeze, a halt or a hold keeps it in force.

## The fix
It asks the ledger. Freezes and halts are shown, and a pledge that a successor's hold will dispute counts among others' rights.

## The test
`test_confirm_shows_every_power_over_a_venues_account` in `check/guards/test_rights.py`.

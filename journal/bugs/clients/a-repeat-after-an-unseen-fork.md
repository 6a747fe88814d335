# `--repeat-lost` paid an invoice twice after a fork that the plan did not show

**State:** mended
**Cost:** Before its first repeat, a program reads the lost receipts in its journal, and looks up each whose nonces another machine has used. If such a receipt is pruned, repeats are `before_restart`.

## How it showed
An independent test of suspected losses forked a chain with disk images. The lost side withdrew id 5 and paid its line as 6. The kept side paid 5. After the restart, `--repeat-lost` paid 6, although the same journal held the withdrawal that the chain contradicted.

## The cause
A repeat looked for a fork only in the plan, and in its own id's receipts.

## The fix
It looks at the whole journal, once for each restart. There was a fork if the kept heights used the nonces of any lost receipt, or if the journal's highest receipt at or below the base is lost. Every repeat that moves money is then `before_restart`, even if it is allowed.

## What is left
If another machine's journal has the withdrawal, this one holds just what it would with no fork. So a venue still [allows each repeat](../../decisions/361-a-venue-allows-each-repeat.md) by its books.

## The test
`no_repeat_is_allowed_beside_a_lost_receipt_that_the_chain_contradicts` in `crates/cli/tests/cli/following/repeats.rs`.

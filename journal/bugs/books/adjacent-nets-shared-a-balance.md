# On protocol 13, books gave a `net` the balance that follows the next one

**State:** mended
**Cost:** `books verify` reports such rows that an indexer of `1e0b66df` wrote on a raised chain

## How it showed
An independent test of the upgrade sent two adjacent `net` lines. If they shared a height, a statement gave both the balance after the second. Closing balances were right.

## The cause
From 13 such nets are netted apart. Books and views still marked them as joined, which was chosen so that an older client would read a view as before. That was a wrong guess: an older client follows the mark, and is right without it too.

## The fix
Both ask `Batch::joins`, as the ledger does.

## The test
`each_of_two_adjacent_nets_has_its_own_balance_in_the_books`, among the tests of the commands, and the ledger's `lines_of_nets_that_were_netted_together_say_so`.

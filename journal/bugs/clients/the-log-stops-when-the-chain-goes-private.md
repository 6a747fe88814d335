# A running indexer stopped when a decree made the chain private

**State:** mended
**Cost:** a refused reader of the log asks every validator for hand-overs once

## How it showed
An independent test ran `tidewater index --venue 1` on an open chain, and passed a decree that made it private. The indexer exited with `not_permitted` in three tries of three. Started again, it lacked nothing.

## The cause
A refused log looks for a hand-over that has made the chain private. But it trusted a confirmation of the epoch that was under ten seconds old, so it asked nobody, and took the refusal as final.

## The fix
It always asks. Every reader of a venue's views shares that code.

## The test
`test_an_indexer_goes_on_when_a_decree_makes_the_chain_private` in `check/guards`, whose indexer exits without the fix.

# A decree that raised the version and changed the validators halted the chain

**State:** mended
**Cost:** Such a change takes two decrees, and two notices.

## How it showed
An independent test upgraded three of four validators, and passed `version`, `seat` and `unseat` together. The epoch began with two of four on the old program, and certified nothing.

## The cause
`ready` shows that a quorum of the old validators can run the new version. It says nothing of a quorum of the new ones.

## The fix
The ledger refuses such a decree. Newcomers could have reported their versions instead, but each validator would then also need every stayer's, for a change that nobody needs at once.

## The test
It is among the bad orders in `crates/ledger/tests/ledger/council.rs`, and in both models.

# On the next core, a secret decision stops the votes for an honest winner

**State:** open
**Cost:** none yet

## How it showed
In [an independent attack](../../reviews/padding-the-next-cores-proofs.md) at 64 validators, the honest winner that followed three lying leaders lost its term in 9 of 56 runs.

## The cause
A validator neither votes nor holds while `f + 1` commit marks are over `32d` rounds past its own. One honest validator's mark is enough beside the liars'.
That validator's decision then takes over a second to reach the rest. Each asks the nearest claimant that owes it no answer, and two at random. Liars stay the nearest by answering with nothing.

## A possible fix
Ask `f + 1` claimants while left behind, and count an empty answer as none.

## The test
`plots::a_winner_leads_though_one_validator_alone_is_shown_a_distant_commit`, in the ordering crate, is expected to fail.

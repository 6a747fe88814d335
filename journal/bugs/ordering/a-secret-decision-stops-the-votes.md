# On the next core, a secret decision stops the votes for an honest winner

**State:** mended
**Cost:** a validator that is far behind may keep `32d` more anchors in each term

## How it showed
In [an independent attack](../../reviews/padding-the-next-cores-proofs.md) at 64 validators, the honest winner that followed three lying leaders lost its term in 9 of 56 runs.

## The cause
A validator neither votes nor holds while `f + 1` commit marks are over `32d` rounds past its own. One honest validator's mark is enough beside the liars'.
That validator's decision then takes over a second to reach the rest. Each asks the nearest claimant that owes it no answer, and two at random. Liars stay the nearest by answering with nothing.

## The fix
A validator that is left behind still votes and holds, as far as rule 10 lets anyone follow. So it no longer matters how slowly the decision spreads.
[The decision](../../decisions/128-mending-the-third-attack.md) has the runs.

## The test
`plots::a_winner_leads_though_one_validator_alone_is_shown_a_distant_commit` and `puppets::a_validator_that_is_told_it_is_left_behind_still_votes_and_holds`, in the ordering crate.

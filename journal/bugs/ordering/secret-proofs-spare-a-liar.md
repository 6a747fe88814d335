# On the next core, secret proofs stop a lying winner's timers

**State:** mended
**Cost:** none was seen

## How it showed
In [an independent attack](../../reviews/plots-against-the-next-core.md) at 64 validators, two lying leaders in a row gave no height for 12 s, and three for 33 s. Without the proofs they cost 4.0 and 5.5 s.

## The cause
A lying leader shows its anchors to `f + 1` honest validators, and the liars keep their votes back, so they alone can prove each. In the next term they give the other `f` one proof every 0.6 s.
Each needed a fetch, and each fetch started all the leader's timers afresh. Those who still wished were no majority.

## The fix
Nothing puts off the commit's timer, and the others wait only for a history that the leader has shown. [Decision 114](../../decisions/114-a-term-opens-on-a-quorum.md) has the figures.

## The test
`plots::a_lying_winner_gains_no_time_though_old_proofs_keep_coming`, in `crates/ordering`, failed before.

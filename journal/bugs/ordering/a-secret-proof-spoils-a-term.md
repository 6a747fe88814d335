# On the next core, one secret proof spoils an honest winner's term

**State:** mended
**Cost:** none was seen

## How it showed
In [an independent attack](../../reviews/plots-against-the-next-core.md) at 64 validators, the honest winner that followed a lying leader lost its term in 7 of 10 seeds. Without the proof, none did.

## The cause
Liars give the winner alone a proof of anchors that pin their twins. Its first anchor follows those. The others did not take the proof from that anchor, and did not count holds of a later term.
So they knew of no holder but the lying leader, and their timers ran while they guessed.

## The fix
They take that proof, or the winner shows it sooner, and they count later holds. [Decision 114](../../decisions/114-a-term-opens-on-a-quorum.md) has the figures.

## The test
`plots::a_winner_leads_though_it_alone_is_shown_a_higher_proof`, in `crates/ordering`, failed before.

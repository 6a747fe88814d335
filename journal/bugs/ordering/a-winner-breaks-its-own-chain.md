# On the next core, an honest winner breaks its own chain

**State:** mended
**Cost:** none was seen

## How it showed
In [an independent attack](../../reviews/plots-against-the-next-core.md) at 64 validators, the honest winner that followed a term of 9 s lost its own in 5 of 8 seeds. After a term of 2 s, none did.

## The cause
Liars show their wishes to the nearer half, and sign parents in the new term, while their highest heads name another. So the winner has a first anchor before its term opens.
The bound on a barren chain then counted from the opening of the term before. The winner signed a plain vertex next, and voted for the broken chain.

## The fix
There is no such bound until the term opens. [Decision 114](../../decisions/114-a-term-opens-on-a-quorum.md) has the figures.

## The test
`plots::a_winner_leads_though_it_has_parents_before_its_term_opens`, in `crates/ordering`, failed before.

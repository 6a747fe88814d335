# On the next core, hidden debts unseat a well-placed leader

**State:** mended
**Cost:** none was seen

## How it showed
In [an independent attack](../../reviews/plots-against-the-next-core.md) at 64 validators, one burst of vertices ended the term of an honest leader in Virginia in 9 of 10 seeds.

## The cause
Liars show old slots to a fifth of the committee, and cite them in the next anchors' parents, but not in their latest vertices. So the leader learnt of them only when they were due.
Its first tries then went to liars that claimed to hold them, and its anchor was late.

## The fix
A leader fetches a debt as soon as its parents make it certain, and asks up to `f + 1` claimants at once for what holds up its anchor. [Decision 114](../../decisions/114-a-term-opens-on-a-quorum.md) has the figures.
A badly placed leader can still fall, as one in São Paulo did in 6 of 10 runs. That is a stated limit.

## The test
`plots::a_leader_stays_though_it_owes_slots_that_were_hidden_from_it`, in `crates/ordering`, failed before.

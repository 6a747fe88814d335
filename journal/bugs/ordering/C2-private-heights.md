# C2: Lying primaries let a few honest validators order in private, and the heights stopped for 13 s

**State:** mended
**Cost:** none beyond that of lockstep

## How it showed
The liars of `estrange` showed `f` honest validators, too late to be cited, the abstentions that skip three slots. Those ordered on, and were too few to certify a height.
In the simulator a batch waited 12.3 s at 31 validators, and 12.9 s at 100.

## The cause
The waits, and the leader that was waited for, came from what a validator had *ordered*. Nothing was overdue for the few, and they waited for the leader set. The rest waited for the rotation,
whose leaders needed every honest certificate and never got those of the few.

## The fix
[Lockstep](B4-halt-after-an-absence.md) goes by the last *certified* height, and waits for no leader in particular. The batch now waits 4.1 s at 31 validators.

Three attacks on another design of this pacemaker were held against it too.
- `forerun` is this attack under another commit rule.
- `hush` makes an honest leader seem dead for half a second, by keeping it from fetching a parent. Before lockstep that can still cost its slot. In lockstep nobody's silence shortens the pause.
- `wedge` needs a rule that leaves a public vertex uncited, which we do not have. Its liar and its test are here to keep it so.

## The test
`estranged::heights_that_only_a_few_have_ordered_do_not_stop_the_rest`, and `neither_uncertified_heights_nor_silent_peers_shorten_the_pause`.
`a_public_vertex_is_cited_whatever_is_thought_of_its_author` runs `wedge` at 64 validators.

# One vertex can cite more twins than an answer's sure part holds

**State:** mended
**Cost:** none was seen

## How it showed
In memory at 150 validators, with no delays. The scene is that of [the convicts that filled every answer](bug-convicts-fill-every-answer.md), and the returning validator is also shown another twin in each of the 49 liars' slots of one round.
It stayed in that round for over 2 s, and then caught up. With the fix it took under 1 s. **No halt was shown.**

By reading, it then depended on reading the later parts of some peer's answer, as it did before that fix. So a network that chooses which parts it reads could hold the chain for minutes or more. That was not run.

## The cause
The sure part holds 42 of the largest twins. A request lists only the first vertex in each slot, so it is the same once those have come, and they are sent again.
Each server begins with the authors after itself. If the liars have neighbouring numbers, all therefore send the same 42.

## The fix
In `begin_with_the_sure`, if the request lists digests, the `k`th server that is no equivocator begins at the `k`th equivocator, counting round.
It came after the last check under load, and nobody else has attacked it.

## The test
`resending::twins_that_do_not_fit_one_sure_part_come_in_another_peers` in `crates/validator/tests` fails without it.

# One vertex can cite more twins than an answer's sure part holds

**State:** mended
**Cost:** a sure part for a request that lists digests has one more vertex

## How it showed
In memory at 150 validators, with no delays. The scene is that of [the convicts that filled every answer](convicts-fill-every-answer.md), and the returning validator is also shown another twin in each of the 49 liars' slots of one round.
It stayed in that round for over 2 s, and then caught up. With the fix it took under 1 s. **No halt was shown.**

By reading, it then depended on reading the later parts of some peer's answer, as it did before that fix. So a network that chooses which parts it reads could hold the chain for minutes or more. That was not run.

## The cause
The sure part holds 42 of the largest twins. A request lists only the first vertex in each slot, so it is the same once those have come, and they are sent again.
Each server begins with the authors after itself. If the liars have neighbouring numbers, all therefore send the same 42.

## The fix
In `begin_with_the_sure`, if the request lists digests, the `k`th server that is no equivocator begins at the `k`th equivocator, counting round.

An independent check got past that. A request about several vertices can list two rounds. If the asker held both twins of 49 liars in the lower one, those filled every server's sure part, and none of the 49 that it lacked came.
So a twin that differs from the listed one now goes there only if a vertex that is asked about cites it directly. One further down is asked for once its citer has come.
Both changes came after the last check under load, and the second was [attacked only by reading](../../reviews/attacking-young-chains-and-pauses.md).

With only one peer to ask, 7 of 49 twins were still in no sure part. Now, if the sure part of an answer to such a request does not fit, it gets the larger room, and the guesses get the smaller. That holds all `f` twins of one vertex among up to 250 validators.

## The test
`twins_that_do_not_fit_one_sure_part_come_in_another_peers` and `twins_that_are_held_in_a_lower_listed_round…`, in `crates/validator/tests/validator/resending.rs`, each fail without their change.
They write the request themselves, and read only first parts. So does `…come_in_the_same_peers_next`, which failed before the third change.

## The last fix
Among 320 validators one vertex's twins can fill a whole message, so some were in no sure part of one peer. Now the sure part begins with the vertex that was asked about, whose hints name the twins that it cites.
The next request lists those that have come, in place of their slots' first vertices. So each answer brings others, and no format changes.

`one_peer_sends_every_cited_twin_in_the_largest_committee` fails without that. It used to send one written request twice. It now has a real asker, which must accept the vertex after two first parts.
The test lets 30 s pass before each answer, so that the asker's budget for checking that peer's twins is full. At 320 validators that is 1 MiB, and then 51 KiB a second.
So by calculation, a single peer needs about 20 s to bring all the largest twins. That limit is deliberate, and the wait was not measured.

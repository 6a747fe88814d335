# The tests that heads changed

This is about [heads](../heads.md), which are not in the product.

[Heads](../heads.md) replaced the rules that many fault tests were aimed at. Its first commit, `ef421323`, loosened some of them to pass.
This page says what became of each. It was written by the one who restored them, so it still needs an independent check.

## As strict as before

| Test | It had been loosened to | Now |
| --- | --- | --- |
| `a_leader_that_dies_while_it_sends_its_anchor…` | One and a half waits | One wait. It took 480 ms, since the dead leader's vote was waited for too. That was mended. |
| `the_wait_does_not_spiral_when_liars_keep_their_slots_open` | A liar with no strike may lead | No liar leads. |
| `the_ready_note_of_one_that_no_leader_can_hear…` | An expected failure, with 10 s | It passes in the first 5 s, by [excerpts](401-relay-excerpts-of-authors-that-are-left-out.md). |
| `liars_and_slow_clocks_that_nobody_corrects…`, at 13 | An expected failure | It passes. If a parent is stamped far ahead of most, the time reads 16 rounds of stamps and excerpts. |
| `heights_are_quick_with_the_heaviest_parcels…` | Liars with links to all | Both cases. With links to few, no leader hears their acknowledgements, so nothing of theirs is ordered. |
| `an_honest_validator_is_served_whatever…` | Nothing was parked | Junk of later rounds fills over half the parking again, beside the junk that is now accepted. |
| `an_answer_is_bounded_in_bytes_and_in_vertices` | Bytes alone | Both. Vertices are larger, so the limit on their number can no longer be reached. |
| `brim`, in `bounded_history` | Nothing need be fetched | 100 shares. |
| `seesaw` and `trickle` | Expected failures, since `3806e4e4` and before heads | They pass with their first seeds and bounds. |
| `a_plan_carries_few_of_a_liars_valid_twins…` | It failed | The liar's one useful twin now states its claim. |
| Every test that names a seed | A deleted timer had taken one draw, so each seed had another plan | The draw is back. Two tests had failed by that. |
| The mutant `low-floor-after-a-lost-disk` | It survived, since only an expected failure had caught it | `it_signs_nothing_in_the_round_after_its_answers…` is aimed at it. |

## Replaced, since the liar no longer reaches its aim

| Test | Before | Now |
| --- | --- | --- |
| `hoard` | The rest fetch 100 shares from the mule | `feed`, whose mule leads, must have 100 fetched. `hoard` must have fewer than 10. |
| `decoy` | It is vouched for and delivered | It shows twins, and keeps the bounds. |
| `swamp` | Its twins convict it, and every cycle is answered | Nobody claims its anchor, so no twin is seen. No gap may pass 3 s, where 30 were allowed. |
| `bare-quorum-twins`, `whisper`, `stack` | | The same assertions. The liars now send twins before what rests on them, since no unproved hint is kept. |
| `a_false_hint_neither_displaces…` | A true hint that came early was kept | No hint that fails is kept, and a true one works when it comes again. |
| `twins_that_liars_ask_for…` | 2,500 bytes for a twin | The size of the twin itself. |

## Still looser

| Test | Before | Now | Why |
| --- | --- | --- | --- |
| `vertices_that_are_hidden_from_a_few…` | A validator asks less in 5 s than in its first 3 | It asks leaders fewer than 8 times in 80 rounds, and anyone fewer than 100 times in 50 | It asked leaders 5 times. It also asks for quorums, 1.7 times in a round, since only leaders now send vertices along. |
| `bare-quorum`, `launder` | 500 shares are fetched | 100 | This only shows that the attack strikes. They now get 310 and 230 fetched. The bounds on waits, memory and disk are the same. |
| `outrun` | A height is fetched | It only keeps the target | Its mule does not lead, so nobody needs its height. `the_next_height_reaches_an_honest_peer_within_a_second…` holds the rule that it guarded. |
| Sizes in `limits`, `asking` and `bounded` | | A few hundred bytes more for each twin, and so fewer twins in a budget | A head makes a vertex larger. |
| The first fetch of a quorum, in `asking` | After 20 ms | After 150 ms, unless `f + 1` peers are ahead | It is a new rule: the honest quorum is usually on its way. |

## No longer expected to fail
Three of a lost disk beside convicts, `usurp` as leaders, two of `cordon`, and `a_liar_that_follows_a_failed_leader…`. The last passed in all its 37 draws, and keeps ten.
`cordon` was written for the old schedule, so its passing shows little by itself. `usurp`, `insider` and `motley` are aimed at the new one.
[C5](../../bugs/ordering/C5-waits-over-six-seconds.md) has a new expected failure, of starved processors.

## Deleted with their mechanisms
The slow path's model. The tests of echoes, accusations, suspects, overtime, spreading, the parts of an answer, and the convicts' pool. Three that no convict is cited, one that a vertex with false parents
is not accepted, and one that views with different tickets agree, since no verdict reads a ticket now. One half of `being_waited_for_keeps_no_first_primary…` ran protocol 11, which its transcript pins.

## Not guarded
No test needs the stocks of twins to grow in lockstep, since `swamp` now gets no claim. The rules of debts have only tests of single graphs.

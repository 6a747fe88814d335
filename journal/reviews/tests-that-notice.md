# Tests that notice

The [internal review](../README.md#reviews) of 4b490fc planted 35 faults, and 24 passed every test. Those were chosen by hand.
This page says what became of them, and what a tool that chooses blindly found. All figures are ours.

## The review's 35
Each whose code still exists, or has an heir, is a patch in `crates/lab/mutants` that names its test, and
CI runs that test. `scripts/mutants.sh` plants them. At a5e75a6 it caught every one.

| Number | Patch | Caught by |
| --- | --- | --- |
| 1, 2, 4 | `early-judge`, `hasty-skip`, `first-twin-stands` | `agreement::no_view_of_a_hostile_graph_forks` |
| 3 | `fastest-clock` | `figures::the_f_fastest_or_slowest_clocks_do_not_set_the_time` |
| 5 | `unsigned-batches` | `parcels::a_parcel_with_one_false_signature…` |
| 6 | `few-parents` | `validity::each_vertex_of_a_mixed_lot…` |
| 7, 33 | `unverified-heights`, `forger-asked-again` | `credulity::uncertified_heights_are_refused…` |
| 8, 23 | Gone: evidence is no longer sent or believed | |
| 9 | `lapsed-for-good` | `queue::tests::batches_are_carried_in_order…` |
| 10 | `stale-answer` | `credulity::an_answer_to_an_earlier_starts_challenge…` |
| 11 | `unverified-checkpoint` | `credulity::an_uncertified_checkpoint_is_refused` |
| 12 | `longer-memory` | the transcript's vector |
| 13 | `other-disk-format` | the data folder's vector |
| 14 | `convict-cited` | `suspicion::a_validator_that_has_seen_twins…` |
| 15 | `withholder-trusted` | `suspicion::an_author_is_doubted_if_its_vertex_comes_well_after…` |
| 16 | `idler-trusted` | `suspicion::an_author_that_is_linked_and_sends_nothing…` |
| 17 | `doubts-unheard` | `pacing::it_takes_an_honest_doubt_to_make_a_suspect…` |
| 18, 19 | `rubbish-forgiven`: muting and gagging are now one | `suspicion::a_peer_that_sends_rubbish…` |
| 20 | `endless-twins` | `limits::an_author_is_heard_for_two_vertices_of_a_slot…` |
| 21 | `no-horizon` | `limits::nothing_is_taken_unasked_from_more_than_sixteen…` |
| 22 | `unasked-answers` | `limits::an_answer_that_was_not_asked_for_is_not_read` |
| 24, 25 | `endless-history`, `endless-answers` | `credulity::a_flood_of…` |
| 26 | `votes-not-awaited` | `pacing::votes_and_certificates_that_may_yet_make_a_quorum…` |
| 27 | `eager-imports` | `pacing::a_few_private_vertices_are_sent_along…` |
| 28 | Gone: a carrier's window replaced the throttle | |
| 29 | `carries-when-congested` | `limits::a_validator_whose_execution_is_far_behind…` |
| 30 | `last-words-lost` | `pacing::an_anchor_that_has_just_lost_its_link…` |
| 31 | `endless-relays` | `limits::vertices_are_served_at_the_allowance…` |
| 32 | `votes-left-out` | `pacing::a_suspect_is_cited_if_a_quorum_of_votes_needs_it` |
| 34 | `many-executions` | the executor's `generated_blocks_agree_at_1_to_32_threads` |
| 35 | `short-sweep` | the ledger's model |

Two were missed at the first try. Nothing tested 32. My test for 14 showed the twins to everyone, whose
doubts then made a suspect, so it passed with the defence off.

## The simulator's twelve
The same script and commit, 500 seeds of 4 to 16 validators, at full rigour. These are not run by CI.

| Seeds that fail | Patch |
| --- | --- |
| 484 to 500 | `no-nonce-check`, `no-read-validation`, `receipt-on-f-signatures` |
| 185 to 327 | `no-fsync`, `send-before-sync`, `small-quorum`, `unlogged-parcels`, `read-before-catching-up` |
| 34 of 130, being slow | `no-indirect-rule` |
| 6 to 9 | `indirect-always-skips`, `few-answers-after-forgetting`, `low-floor-after-forgetting` |

## cargo-mutants
`scripts/cargo-mutants.sh`, version 27.1, over consensus and the validator: 77 core-hours on 8 machines of
8 cores, the planted faults and the false starts included.

| Commit | Mutants | Tried | Passed the two crates' quick tests |
| --- | --- | --- | --- |
| 3eb5436 | 2,394 | 2,258, of which 427 do not compile | **594** |
| a5e75a6, with 145 more tests | 2,556 | all but 3, which were cut short | **169** |

The second row was gathered in four runs as the code changed. A mutant that had been caught, on a line that
had not changed since, was not tried again. There was time to give 58 of the 169 to the simulator's tests,
which caught 12, and none to the six slowest tests or the model check. So 157 is an upper bound.

The gaps were not where I expected. The commit rule was well held. Catching up had 112 survivors, since its
tests asked only whether the chain resumed: a checkpoint at every height passed, and so did never comparing
a fetched height with our own, a penalty that never ends, and reads opened by a liar that copies our salt.
No test showed a bug in the code itself.

| Of the 157 | What they are |
| --- | --- |
| 18 | Caught by tests written since, each seen to fail by hand |
| 4 | In code that has since been removed |
| 47 | `<` for `<=` at a deadline, a budget or a local round: one tick, byte or round either way |
| 13 | The same answer for more work: a walk that goes deeper, a shortcut not taken, a guard that the next line repeats, the low bits of a shuffle |
| 2 | Checks of an ordering state, which is read only once it is certified |
| 4 | What is only shown: a count, a lineup, `Debug` |
| 64 | Local judgement: how long to wait, whom to ask first, what to send along or twice, what a search or a bad parcel costs. None changes what is valid or ordered. They can cost time, which only the benchmarks would show. |
| 5 | **Not harmless, and untested.** Two would leak memory (the arrival times in `intake`, the decisions in `status`). One is how long a retired leader is set aside, which the transcript never reaches. Two would fail an assertion at a start: an own vertex exactly at the collection round, and a slot that already has our parcel. |

Four of those five have since got a test, each seen to fail with its fault planted by hand: `times_of_arrival_are_kept…`, `decisions_are_kept_only…`,
`a_start_leaves_out_logged_vertices…` and `after_a_start_no_slot…`. Leaders are no longer retired.

Of the 64, these may not be worth their lines: ranking reserves by `doubters`, the charge for vertices that
are looked at and not sent, sending vertices as critical after a narrow vote, and the wait for an
acknowledgement to be cited. Each should be measured, and then tested or removed.

## What went wrong
- **A timeout is not a catch.** cargo-mutants counts it as one. At 90 s, on machines that needed 60, there
  were 64. With 200 s, 34 of them survived, 17 failed a test, and 10 hung. The limits are now far higher.
- Its copies of the tree lose the files' times, so every job built every dependency: ten minutes a pass.
  The script makes its own copies.
- Its `--re` lets through every mutant that deletes a field, so some were tried dozens of times.

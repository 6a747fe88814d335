# Tests that changed with one fetcher

Every test that was changed or deleted when [catching up was replaced](../decisions/103-one-fetcher.md), with its old promise and what holds that now.
Its author wrote this list, and [a review](checking-the-tests-of-protocol-10.md) has checked it. Unless a row says otherwise, a test keeps its limits, timing, workload and seeds.

## What is promised less

| Before | Now |
| --- | --- |
| At most 32 pieces wait to be checked, and at most 16 peers are asked at once. | One reply of each peer, and of at most `f + 16` for pieces. That is 130 MiB of pieces at 150 validators. |
| Other peers are asked for a height after a second, unless the chain is stalled. | After 100 ms if execution is waiting. So more copies come. |
| No height is fetched while a checkpoint's pieces are coming, unless the chain is stalled. | A peer that lacks the checkpoint is asked for heights. A peer that holds it is not, even in a stall. |
| Accused peers are asked last. | No peer is ranked. |
| An unripe checkpoint is taken if `f + 1` offer it. | Never. Only `a7e4c72` pruned to one, and its folders now run only after a migration. |

## `finality/catch_up/tests`
All three files were replaced. The new harness serves real replies over a link of 1 Gbit/s, and a checkpoint has 200 MB, where its pieces had four bytes each.
"Each vice" is seven runs: liars that drip or falsify (at once, or at the last moment), deny, stall, or drop their links. Every step of every test asserts one open request for each peer, at most `f + 1` for a chunk (until a download is left), and the bound on held heights.

| Old test | Its promise | New test, and its demand |
| --- | --- | --- |
| `one_that_is_only_a_little_behind…` | When it asks at all | The same |
| `each_height_is_asked_of_one_peer_that_claims_it`, `as_many_heights_are_asked_for_as_have_lately_fitted…` | No needless copies | `each_height_comes_once…`: under 10% more bytes than the heights |
| `no_more_than_sixteen_peers…`, `only_the_next_height_is_asked_for_while_48_mib_wait…`, `long_answers_take_turns_within_256_mib…` | Bounded memory | `fetching_waits_for_execution…`: 49 MiB and one height, in every step |
| `an_answer_with_a_height_that_was_not_asked_for_is_false`, `a_long_answer_goes_on_only_as_far_as…`, `a_slice_that_is_neither_full_nor_the_last…` | Nothing false is taken or followed up | `a_false_answer_is_not_taken…`: eleven lies, and no request for 9 s |
| `another_peer_is_asked_after_a_second…`, `the_next_height_is_asked_of_twice_as_many…` | A silent peer costs little | `the_next_height_reaches_an_honest_peer…`: 1 s among 49 liars, each vice |
| `an_answer_that_takes_seconds_is_still_taken`, `a_slow_peer_rests_and_is_then_given_twice_as_long` | A slow link is used | `an_answer_is_taken_however_long_it_takes…`: 90 s, and one copy |
| `a_height_that_one_peer_lacks_is_all_that_is_asked_for…` | A lone holder is found | `an_archive_gains_on_the_chain_with_one_holder…`: over 10 heights a second, each vice |
| `a_height_longer_than_a_slice…`, `liars_that_hold_the_room…` (80 s), `liars_that_answer_first…` (120 s) | Long heights come among liars | `twelve_heights_of_12_mib…`: 15 s, each vice. The honest have the heights from the start, since there is no room for liars to take first. |
| `lost_heights_are_asked_of_each_peer_in_turn…` | Mending finds a holder, and stays below the tip | `lost_heights_are_mended_from_the_one_peer…`: 4 s among 150, each vice. `lost_heights_that_nobody_holds…` |
| `an_archive_gains_on_the_chain_when_only_other_archives…` | Over 10 heights a second | The same. Every round trip is 200 ms, where they were 1 to 226. |
| `an_archive_is_not_kept_to_liars…`, `an_archive_gains_on_the_chain_beside_a_liar…` | The same among liars | `…beside_liars_that_keep_back_the_nearest_heights`: both cases and a third, at over 11 a second |
| `liars_cannot_hand_a_range…`, `liars_are_not_asked_alone…` | Current within 30 s among 64 | `liars_hold_back_no_return…`: both distances, 30 s, each vice. The old liars timed themselves by the round robin, which is gone. |
| `liars_that_sit_on_the_last_piece…` | 15 s | The same, with pieces of 230 kB |
| `peers_that_finish_a_checkpoint_after…` | 90 s | The same |
| `false_offers_cost_seconds` (20 s), `whoever_sends_a_false_manifest…`, `pieces_come_from_every_peer…` | False parts cost seconds | `a_checkpoint_takes_seconds…`: 10 s, each vice |
| `liars_get_no_long_turns_while_few…` (expected to fail) | 200 s | The same, passing, with each vice |
| `liars_get_no_long_turn_while_the_honest_offer_different…`, `liars_that_keep_to_the_pace…` (60 s), `an_offer_that_only_liars_may_hold…`, `one_that_only_liars_may_hold_gives_way…`, the three `two_liars_cannot_keep_their_turn…`, and the two tests of `offers.rs` | Liars cannot keep it on a checkpoint of their own | They can offer none. Where only they hold the named one: `a_checkpoint_that_only_liars_hold…` (40 s), and `an_earlier_checkpoint_is_found…` (20 s for each that the honest have skipped), each vice |
| `a_slow_download_ends…` (135 s), `a_false_offer_that_comes_late…` (800 s), `the_only_disk_is_asked_for_its_checkpoint…` | Few holders are enough | `a_checkpoint_that_few_hold_is_never_begun_again`: 135 s for three, 400 s for one, at 7, 64 and 150 |
| `heights_that_a_liar_drips_do_not_put_off…` (60 s, expected to fail), `…do_not_make_the_turns_short_again` (200 s) | | `heights_that_a_liar_drips_do_not_put_off_a_checkpoint`: both limits. The liar drips on each request, and no longer just as a manifest is asked for. |
| `requests_for_pieces_leave_room…` (40 s), `heights_are_still_asked_for_while_a_manifest…`, `heights_do_not_wait_for_a_checkpoint…`, `a_download_that_the_graph_has_overtaken…` | A checkpoint does not block heights, and is dropped once passed | `a_checkpoint_that_only_liars_hold…`: 40 s, each vice |
| `a_checkpoint_that_is_already_ordered_is_a_rival…` (30 s), `of_a_checkpoint_that_is_already_ordered…` | Its certificate is enough | `the_certificate_of_a_checkpoint_that_is_already_ordered_comes_first`: 30 s, each vice, before any restoring |
| `no_offer_takes_a_validator_from…`, `sponsors_that_disown…`, `a_liars_false_height_does_not_count…`, `a_download_is_given_up_only_when…` | Liars cannot end a download | `liars_cannot_take_a_validator_from_a_checkpoint…` |
| `a_later_manifest_is_taken_only_when…` | It follows peers that have moved on | `a_checkpoint_that_the_honest_have_removed…` |
| `checkpoints_are_asked_about_from_256…`, `a_height_is_taken_for_pruned_when…`, `a_checkpoint_is_restored_only_if…` | No needless checkpoint | `a_checkpoint_is_restored_only_if…`, beside `f` that deny every height |
| `a_checkpoints_record_may_be_as_long_as…` | No true part is too long | `pieces_that_are_too_long…`, `a_slow_peer_has_long_enough…`, `a_wiped_archive_starts_from_the_base…`. No test has an overlong manifest, which takes the same path. |
| `no_more_than_32_pieces_wait…` | Bounded memory | `pieces_are_not_fetched_faster_than_they_are_checked`, with the new bound |
| `a_checkpoint_of_the_very_next_height…`, `a_download_outlives…` | | Tests of the same names |

## Elsewhere

| Test | The change |
| --- | --- |
| The validator tests' `Disk` | A boaster could offer a checkpoint of any height. It now serves the named one's manifest and no piece. Three tests of `catching_up.rs` use that, and two are renamed. `hasty` is gone: every disk serves an unripe checkpoint if it is asked. |
| `pruned::a_chain_goes_on_whose_validators_have_pruned_to_an_unripe_checkpoint`, the store's `a_folder_that_was_pruned_to_an_unripe…`, and the unripe halves of `overriding.rs` | Deleted with the exception. `a_wiped_archive_starts_from_the_base…` and `a_checkpoint_is_not_taken_before_it_is_ripe` are in their place. |
| The two tests of `pruned::offered_a_way_past_a_height` | In place of offering its unripe checkpoint, the liar shows the header that marks it, and would serve it. |
| `overriding::an_offer_that_is_declined…` | Deleted: nobody can make an offer. In its neighbours, liars that made false offers now only give nonsense or silence, and a "turn" is a request for the checkpoint's record. |
| `an_archive_never_skips_history_by_a_checkpoint` | Stricter. No checkpoint existed, and it looked for a survey. One is now due at height 300, and it also demands a gap in the log exactly if it is no archive. |
| `a_false_total_is_not_believed…` | Renamed. The liar sends an outline of 60 MiB, and is asked for no chunk of it. |
| `credulity::served_forgeries` | "Tempted" now means that the checkpoint's record was served. It was any question about checkpoints. |
| `answering::a_full_slice_of_history_fits_a_message`, `finality::an_answer_has_the_heights_that_fit_a_slice…` | Merged as `a_reply_answers_what_fits_its_room…`, on real replies |
| `answering::history_is_served_at_an_equal_share…` | A probe takes the place of a survey. The numbers are the same. |
| `lacking.rs`, `images.rs`, the rest of `pruned.rs` and `catching_up.rs`, the lab's `memory.rs`, and the liars `flood` and `forge` | They speak the new messages. In `memory.rs` the peers show a header that names the checkpoint. |
| `peers::peers_are_chosen_in_turn…` | Deleted with `Peers::choose`, which nothing else used |
| The node's `liars_that_keep_the_thread_busy…` | The honest peer sent a request and a survey every 5 s. It now sends a request and a probe every 2.5 s. All 48 requests must still be served within the same time. |
| The store's `ripeness.rs` | `serves_any_peer` looks for any ripe checkpoint, since the store offers none. The witness must still outlast a loss of power. |

## Two debts of [the last review](tests-that-changed-with-witnesses.md)
- **The store's tests.** Each case of the three generated tests of `faults.rs` now runs with `ripe_after` of 0, 8 and 64. `calls.rs` has a new run at 64, across the round in which a checkpoint ripens. After each crash there, and in the first of those three, any peer must still be able to go on.
- **Sweeps.** `--rigour returns` adds a long outage to each seed. 200 seeds take 63 checkpoints from peers, where 400 ordinary ones took 14, and 26 before that. The ordinary draw is unchanged, because tests pin its seeds. CI runs 16 such seeds on each core.

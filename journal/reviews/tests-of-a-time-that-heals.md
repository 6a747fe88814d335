# The tests that a time that heals changed

Every test that [this change](../decisions/097-a-time-that-heals.md) rewrote or deleted, with its old and new promise. Its author wrote this list, and [a review](checking-the-tests-of-protocol-10.md) has checked it.

The first 103 were in `crates/validator/tests/validator`, where `a7e4c72` has them. † marks one that was expected to fail. Their successors are in `clocks.rs` and `drafts.rs` there.
Many old tests differed only in what a note or a standstill remembered, so one successor has a row for each kind of event, and not for each old timing.

## Kept

**Was:** Liars cannot hold the time back after a stop. **Now:** The same, and they make no setback. See `liars_cannot_hold_the_time_back_or_set_it_back_after_a_stop`.

- `clocks.rs`: `a_liar_cannot_hold_the_time_back_when_everyone_starts_a_day_later`

**Was:** A batch that is shown only after a stop, in which it expired, never commits. **Now:** The same, and at seven beside a slow clock too. See `a_draft_that_honest_validators_first_see_after_its_deadline_never_settles`.

- `clocks.rs`: `a_batch_that_expires_while_the_chain_is_stopped_never_commits`

**Was:** Nothing commits at the old time after every machine was suspended. **Now:** The same, without the wait of 30 s. See `nothing_settles_at_the_old_time_after_every_machine_was_suspended`.

- `clocks.rs`: `a_leap_of_every_clock_that_lasts_is_followed_and_nothing_commits_at_the_old_time`
- `clocks.rs`: `answers_from_before_a_suspension_do_not_keep_the_chain_at_the_old_time`
- `clocks.rs`: `nothing_commits_at_the_old_time_once_every_clock_has_leapt_one_after_another`

**Was:** Clocks that differ at a start, beside `f` dead, stop the chain for as long as they differ. **Now:** They stop it for 2 s, and it has the right time as soon as they do. See `a_chain_starts_at_once_beside_f_dead_whatever_the_clocks_say_and_takes_their_median`.

- `clocks.rs`: `two_fast_clocks_of_three_that_are_up_stop_the_chain_only_until_they_are_right`
- `clocks.rs`: `clocks_that_differ_by_seconds_at_a_start_beside_f_dead_stop_the_chain_only_for_seconds`
- `clocks.rs`: `a_clock_that_leaps_to_the_time_of_the_chain_does_not_stop_it_beside_f_dead`
- `clocks.rs`: `a_stopped_chain_starts_again_beside_f_dead_and_one_slow_clock` †
- `clocks.rs`: `a_stopped_chain_starts_again_as_soon_as_the_slow_clock_that_held_it_up_is_right` †
- `clocks.rs`: `a_slow_clock_that_is_put_right_costs_no_wait_if_its_validator_then_starts_again`
- `clocks.rs`: `a_clock_that_joins_a_fast_one_and_a_liar_for_a_moment_does_not_move_a_stopped_chains_time` †

**Was:** One wrong clock beside `f` dead stops nothing. **Now:** The same. See `one_clock_that_goes_wrong_beside_f_dead_stops_no_payment_and_no_draft`.

- `clocks.rs`: `batches_commit_beside_f_dead_though_the_others_clocks_have_come_apart`
- `clocks.rs`: `one_clock_that_goes_wrong_does_not_stop_a_running_chain_beside_f_dead`
- `drafts.rs`: `drafts_commit_beside_f_dead_and_one_slow_clock`

**Was:** Clocks that are put right one by one do not keep the time ahead. **Now:** The same, from a year ahead and not 30 s. See `fast_clocks_that_are_put_right_one_by_one_do_not_keep_the_time_ahead`.

- `clocks.rs`: `fast_clocks_that_are_put_right_one_by_one_do_not_keep_the_time_ahead`

**Was:** A draft outlasts stalls, absences and restarts of processes. **Now:** It also outlasts boots and suspensions of every machine. Starts at the very first heights are no longer special, and are not played. See `a_draft_outlasts_stalls_boots_absences_and_suspensions_beside_a_liar`.

- `drafts.rs`: `a_long_draft_outlasts_stalls_starts_and_f_wrong_clocks`
- `drafts/ended.rs`: `a_liar_that_leaves_a_far_validator_out_ends_no_draft`
- `drafts/ended.rs`: `a_liar_and_a_validator_that_is_often_cut_off_end_no_draft`
- `drafts/notes.rs`: `a_draft_outlasts_a_stop_of_any_number_of_processes`
- `drafts/notes.rs`: `a_draft_outlasts_processes_that_start_again_and_again`
- `drafts/notes.rs`: `a_liar_and_a_process_that_the_chain_ran_on_without_end_no_draft`
- `drafts/young.rs`: `a_first_draft_outlasts_late_first_starts_and_processes_that_start_again_at_the_first_heights`

**Was:** A boot only delays a draft. **Now:** It costs no draft that has 2 s left. See `a_draft_with_two_seconds_left_settles_after_a_boot_beside_a_liar_that_abstains`.

- `drafts/ended.rs`: `boots_beside_a_silent_liar_only_delay_a_draft_that_has_time`
- `drafts/ended.rs`: `a_draft_with_two_seconds_left_commits_after_a_boot_beside_a_silent_liar` †

**Was:** Drafts commit beside `f` that are dead or abstain. **Now:** The same. See `drafts_settle_beside_f_that_are_dead_or_acknowledge_nothing`.

- `drafts/quorum.rs`: `drafts_commit_beside_f_that_are_dead_or_acknowledge_nothing`

**Was:** A draft that lacks a quorum holds up no payment. **Now:** It needs no quorum, and settles. See `a_draft_settles_beside_liars_and_an_honest_validator_that_is_seconds_away_or_cut_off`.

- `drafts/quorum.rs`: `drafts_that_lack_a_quorum_hold_up_no_plain_batch_and_commit_once_there_is_one`
- `drafts/quorum.rs`: `a_draft_commits_beside_liars_and_an_honest_validator_that_is_seconds_away` †

**Was:** With at most `f` wrong clocks, only boots end a good draft, and no parcel is refused. **Now:** Nothing ends one, beside `f` liars too. Batches that expire on their way are left to `expiring.rs` and the second test here. See `no_good_draft_is_ended_or_kept_out_while_most_clocks_are_right`, `no_carrier_is_blamed_for_batches_that_a_setback_ends_on_their_way`.

- `drafts.rs`: `only_starts_end_a_good_trade_while_at_most_f_clocks_are_wrong`
- `drafts.rs`: `where_clocks_are_right_no_parcel_is_refused_and_only_starts_make_a_standstill`
- `drafts/ended.rs`: `no_good_trade_is_refused_while_at_most_f_clocks_are_wrong` †
- `drafts/ended.rs`: `where_clocks_are_right_nobody_can_have_a_parcel_refused` †
- `drafts/ended.rs`: `no_good_trade_is_refused_where_only_processes_start_again`
- `drafts/ended.rs`: `nobody_can_have_a_parcel_refused_where_only_processes_start_again`

**Was:** Once fast clocks are put right on a running chain, an old draft does not commit after its life, and new ones do when the clocks reach the time. **Now:** The setback ends it at once, for good, and new ones settle at once. See `a_setback_ends_every_earlier_draft_for_good_and_no_payment`, `a_validator_that_starts_from_a_checkpoint_knows_of_a_setback_and_joins_in_the_next`.

- `drafts.rs`: `a_draft_commits_while_the_time_stands_still_only_within_its_life`
- `drafts.rs`: `a_liar_cannot_carry_a_draft_after_its_life_even_when_the_clocks_reach_it`
- `drafts.rs`: `drafts_commit_again_a_minute_after_the_time_has_begun_to_move`
- `drafts.rs`: `a_draft_does_not_outlive_its_review_at_validators_that_have_only_just_caught_up`
- `drafts.rs`: `a_draft_of_over_a_minute_does_not_commit_when_the_time_moves_again`
- `drafts.rs`: `a_draft_does_not_commit_at_validators_that_catch_up_just_as_the_time_moves_again`
- `drafts.rs`: `a_checkpoint_brings_the_standstill_with_it`

## Given up

**Was:** A liar and a wrong clock among four do not move the time, or stop the chain. **Now:** At seven and thirteen they move no honest stamp, even across a stop. At four they may move the time, but keep no payment out, and the time heals. See `f_liars_and_a_few_wrong_clocks_move_no_honest_stamp_and_keep_no_draft_out`, `liars_and_a_clock_that_creeps_ahead_do_not_take_the_time_with_them`, `a_liar_and_a_wrong_clock_of_four_keep_no_payment_out_and_the_time_heals`.

- `clocks.rs`: `a_liar_and_a_clock_that_is_fast_from_any_moment_do_not_move_the_time_or_stop_the_chain`
- `clocks.rs`: `a_liar_and_a_clock_that_creeps_ahead_do_not_take_the_time_with_them`
- `clocks.rs`: `clocks_that_were_once_fast_together_do_not_let_a_liar_and_one_clock_take_the_time_there_again`
- `clocks.rs`: `a_liar_and_one_slow_clock_cannot_hold_the_time_back_after_a_stop` †
- `clocks.rs`: `a_liar_and_a_clock_that_is_set_back_do_not_stop_a_running_chain`
- `clocks.rs`: `a_liar_and_a_clock_that_stopped_with_its_machine_do_not_stop_a_running_chain`
- `clocks.rs`: `a_liar_and_a_slow_clock_do_not_stop_a_chain_whose_other_validator_is_very_far`

**Was:** A liar and wrong clocks among four end no draft. **Now:** The same at seven and thirteen, where right clocks are a majority. See `no_good_draft_is_ended_or_kept_out_while_most_clocks_are_right`.

- `drafts/ended.rs`: `a_liar_and_a_clock_that_is_a_little_fast_end_no_draft`
- `drafts/ended.rs`: `a_liar_and_a_fast_clock_end_no_draft_where_the_other_clocks_differ_a_little`
- `drafts/ended.rs`: `a_liar_and_a_fast_clock_end_no_draft_where_another_clock_is_over_a_second_slow`
- `drafts/ended.rs`: `a_liar_and_a_clock_that_leaps_end_no_draft_where_another_is_slow`
- `drafts/ended.rs`: `a_liar_and_a_fast_clock_end_no_draft_where_another_is_slow_and_messages_take_seconds` †
- `drafts/ended.rs`: `a_liar_and_one_clock_that_leaps_make_no_validator_seem_paused`
- `drafts/ended.rs`: `nor_do_they_make_a_standstill_in_any_other_way` †

**Was:** A short leap of most clocks does not move the time. **Now:** The time follows at once, and heals with one setback. See `the_time_follows_most_clocks_at_once_and_heals_with_one_setback_if_it_was_ahead`, `the_time_heals_after_a_liar_and_most_clocks_have_leapt_while_a_right_one_started`.

- `clocks.rs`: `a_leap_of_every_clock_that_is_soon_undone_does_not_move_the_time`
- `clocks.rs`: `a_small_leap_of_every_clock_that_is_undone_within_30_s_does_not_move_the_time` †
- `clocks.rs`: `the_time_comes_back_after_a_quorum_has_started_with_fast_clocks` †
- `clocks.rs`: `a_liar_cannot_pass_off_a_leap_as_many_small_ones`
- `clocks.rs`: `a_clock_that_was_always_wrong_also_puts_a_leap_on_trial`
- `clocks.rs`: `a_liar_and_a_short_leap_do_not_move_the_time_through_a_right_clock_that_starts`
- `clocks.rs`: `a_short_leap_does_not_move_the_time_of_a_chain_that_has_had_no_height_since_its_start`

**Was:** A draft's true age is bounded, even if most clocks were fast and were put right in a stall. **Now:** Its signer refuses a deadline that is too distant by its own clock, which the client's tests show. Signed regardless, it keeps its stated deadline through boots, suspensions, lost disks and partitions. See `a_draft_from_a_time_that_was_ahead_keeps_its_stated_deadline_whatever_happens_in_a_stall`.

- `drafts.rs`: `a_draft_of_over_a_minute_does_not_commit_after_a_stall_in_which_the_clocks_were_put_right`
- `drafts.rs`: `when_the_time_moves_again_no_liar_gets_an_old_draft_through_and_a_new_one_commits_at_once`
- `drafts.rs`: `a_draft_does_not_commit_after_a_stop_that_lasted_until_the_clocks_reached_the_time`
- `drafts.rs`: `a_liar_and_two_that_started_again_do_not_take_an_old_draft_after_time_was_lost_in_a_stall`
- `drafts.rs`: `validators_that_started_in_the_stall_keep_an_old_draft_out_however_soon_it_comes`
- `drafts.rs`: `a_draft_whose_date_is_certified_only_after_the_stall_does_not_commit`
- `drafts.rs`: `two_that_were_cut_off_for_many_rounds_do_not_help_liars_to_an_old_draft`
- `drafts.rs`: `two_that_were_cut_off_for_a_few_rounds_do_not_help_liars_to_an_old_draft`
- `drafts/images.rs`: `no_old_draft_gets_through_a_witness_whose_uptime_stood_still_for_part_of_the_stall`
- `drafts/images.rs`: `nor_through_one_whose_uptime_stood_still_for_as_long_as_its_clock_was_fast` †
- `drafts/images.rs`: `nor_through_one_whose_uptime_stood_still_for_longer`
- `drafts/images.rs`: `nor_through_one_whose_wall_clock_stood_still_for_longer_too` †
- `drafts/images.rs`: `nor_through_a_quorum_that_was_paused_for_longer`
- `drafts/images.rs`: `nor_however_soon_after_a_longer_pause_it_comes`
- `drafts/images.rs`: `nor_through_processes_that_start_again_between_a_longer_pause_and_their_next_vertices`
- `drafts/notes.rs`: `no_note_lets_a_draft_through_after_time_was_lost_in_a_stall`
- `drafts/notes.rs`: `no_note_lets_a_draft_through_if_the_time_is_lost_after_the_start`
- `drafts/notes.rs`: `no_old_note_lets_a_draft_through`
- `drafts/notes.rs`: `no_note_lets_a_draft_through_one_that_was_away_while_the_time_went_ahead`
- `drafts/notes.rs`: `no_note_lets_a_draft_through_one_that_has_lost_the_end_of_its_log`
- `drafts/notes.rs`: `no_note_lets_a_draft_through_one_that_was_wiped_and_soon_starts_again`
- `drafts/notes.rs`: `no_note_lets_a_draft_through_one_that_has_lost_its_log_whenever_it_starts_again`
- `drafts/quorum.rs`: `two_that_were_cut_off_do_not_help_liars_to_an_old_draft_when_the_others_are_cut_off_in_turn`
- `drafts/quorum.rs`: `nor_do_they_when_the_process_of_the_only_witness_has_started_again`
- `drafts/quorum.rs`: `nor_do_they_when_the_machine_of_the_only_witness_has_started_again` †
- `drafts/quorum.rs`: `nor_do_they_when_that_machine_starts_again_later_and_its_note_has_reached_the_disk`
- `drafts/quorum.rs`: `nor_do_they_when_that_machine_loses_power_later_and_with_it_all_that_was_not_synced`
- `drafts/quorum.rs`: `nor_with_a_draft_that_ran_out_only_after_the_last_note_that_reached_the_disk` †
- `drafts/quorum.rs`: `a_draft_does_not_commit_late_if_only_liars_could_certify_that_the_time_went_ahead`
- `drafts/quorum.rs`: `nor_if_only_liars_could_certify_a_time_that_was_ahead_from_the_start`
- `drafts/young.rs`: `no_old_draft_gets_through_machines_that_start_again_at_the_first_heights`
- `drafts/young.rs`: `nor_through_one_that_is_wiped_and_signs_again_before_it_has_a_height`
- `drafts/young.rs`: `nor_whichever_of_them_have_notes_and_however_soon_they_start_once_more`

**Was:** A draft that was acknowledged in time does not commit after a stall. This never held. **Now:** It settles only by a round that had begun, and only if it came in time. See `after_a_stall_a_draft_settles_only_by_a_round_that_had_begun_and_only_if_it_came_in_time`.

- `drafts.rs`: `a_draft_that_was_acknowledged_in_time_does_not_commit_after_a_stall` †

**Was:** A draft's date cannot spoil a payment's parcel. **Now:** There are no dates. A deadline cannot spoil one either. See `a_liar_cannot_keep_a_payment_from_its_standby_by_packing_it_with_a_draft`.

- `drafts.rs`: `a_standby_takes_over_from_a_carrier_whose_parcels_old_dates_spoil`
- `drafts.rs`: `after_time_was_lost_old_dates_spoil_no_parcel_of_a_carrier_that_started_again`

**Was:** Disputes, reports of lost time and notes behave as built. **Now:** None, since those are gone.

- `clocks.rs`: `a_dispute_does_not_end_while_the_chain_goes_on`
- `drafts.rs`: `a_liar_that_reports_lost_time_ends_drafts_only_once_for_each_start`
- `drafts.rs`: `a_validator_that_has_started_acknowledges_a_draft_only_once_it_has_stopped_reporting`
- `drafts/quorum.rs`: `no_note_is_synced_in_ordinary_rounds_nor_again_for_the_same_loss`
- `drafts/quorum.rs`: `a_time_that_stands_still_syncs_a_note_a_second_and_a_stale_one_ends_no_later_draft`

## Elsewhere

| Test | Was | Now |
| --- | --- | --- |
| `next_core.rs`: `a_draft_commits_beside_f_dead_and_again_after_a_start_of_all` | As its name says | In the tests above of `f` dead and of boots, on both cores |
| `no_stall_or_start_lets_a_draft_commit_after_its_true_life`, `one_that_helped_to_commit_a_drafts_date_never_takes_an_old_draft_for_a_young_one` | A true age is bounded | Given up, as above |
| `an_acknowledgement_that_no_height_has_counted_is_repeated` | A payment after a stall commits in 2 s | `a_good_draft_that_comes_just_after_a_stall_settles_at_once`, with the same timings. Only a draft's acknowledgements can now go uncounted. |
| `an_idle_chain_slows_down_and_wakes_for_a_carrier_or_a_standby` | It also synced no note, and this file's clocks were all 100 s fast | Neither applies |
| `selecting.rs`: `a_draft_needs_a_quorum`, `lost_time_is_recorded_only_once_an_honest_validator_reports_it`; `readiness.rs`: `at_every_size_a_parcel_with_a_draft_needs_just_a_quorum` | Pinned deleted rules | Deleted |
| `selecting.rs`: `a_height_with_a_time_from_before_a_stall_orders_nothing_that_came_during_it` | For every parcel | For one with a deadline. A plain one must be ordered. |
| The unit tests of `clock`, `overdue`, `lost_time`, `standstill`, `dates`, `note` and the log's queue of notes; the command's `so_does_a_note_of_the_running_time_that_cannot_be_opened_or_written` | Pinned deleted code | Deleted. The warning is in `only_the_operator_whose_clock_is_wrong_is_told_so_and_by_how_much`. |
| The queue's `drafts_and_plain_batches_take_turns_and_after_a_lapse_so_do_the_venues_of_drafts` | Lapsed drafts of two venues go apart | They go together, since none can be held back. The turns are the same. |
| `cosigning.rs`: `a_senders_cosigned_batch_is_not_signed_again_with_a_date_in_the_past`, and `…_first_signed_…` † | A batch's date is new | Deleted. A co-signed batch with no date outlasts boots, above. |
| `agreement.rs`, the simulator's judge and the lab's replay | Timestamps never fall | Pairs never fall |
| `check/rest.py`: `clocks` † and `drafts` | Three fast clocks leave the time ahead, and a leap waits 30 s | They leave it right, and nothing waits |

## Changed with no change of promise

| Test | Change |
| --- | --- |
| The validator's test network | `sent` leaves out messages about clocks. A batch that was valid for ever has no deadline, but in two tests of `parcels.rs` that co-sign it. |
| `lost_disk.rs` | A liar no longer volunteers the time, which nobody needs. |
| `endorsing.rs`: `a_validator_needs_no_peers_word_for_what_it_endorses_itself` | Two twins came in one tick, so their digests chose which was charged, and the vertex's new field turned that round. They now come a tick apart. |
| `costs.rs`: `an_overload_that_fills_every_window_keeps_to_the_bound_on_memory` † | Seed 0 now peaks at 77.7 MB of 80, and seeds 1 and 2 at 85. The bug is still there, so it must hold for six seeds and not one. |
| The simulator's venues and traitors | Venues no longer cancel stranded batches, and in a stall send one batch in ten after its deadline. A traitor with a skewed clock stamps it. |

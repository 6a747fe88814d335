//! One test for each figure in `tests/graphs`.

use tidewater_consensus::testing::Figure;

macro_rules! figures {
    ($($name:ident),+ $(,)?) => {$(
        #[test]
        fn $name() {
            Figure::run(include_str!(concat!("../graphs/", stringify!($name), ".txt")));
        }
    )+};
}

figures!(
    direct_commit,
    direct_skip,
    indirect_commit,
    indirect_skip,
    indirect_past_a_skipped_judge,
    indirect_waits_for_an_undecided_judge,
    twin_anchors_split_the_votes,
    later_twin_wins_the_votes,
    twin_voters_count_once,
    twin_is_ordered_once,
    late_vertex_is_ordered,
    collected_vertex_is_not_ordered,
    heights_wait_for_open_slots,
    a_backup_anchors_when_the_primary_is_skipped,
    slots_behind_a_committed_one_do_not_matter,
    only_the_primary_is_judged,
    a_backup_is_not_judged_for_a_round_in_which_it_was_not_waited_for,
    a_majority_of_complaints_replaces_a_primary,
    a_majority_of_refusals_strikes_a_backup,
    a_refusal_is_no_vote,
    refusals_skip_a_slot_that_everyone_cites,
    committee_of_six,
    parcel_is_ordered_once_it_has_its_acknowledgements,
    only_identical_acknowledgements_add_up,
    twin_acknowledgers_count_once,
    one_of_twin_parcels_is_ordered,
    parcel_lapses,
    complaints_add_up_across_heights,
);

/// Each clock here is a millisecond ahead of the one before, and any two of seven may be liars'.
#[test]
fn the_f_fastest_or_slowest_clocks_do_not_set_the_time() {
    let mut figure = Figure::run("validators a b c d e f g\nrounds 1-4: all cite all");
    let first = figure.orderer.next(&figure.graph).unwrap();
    assert!((102..=104).contains(&first.time.ms.0), "{:?}", first.time.ms);
}

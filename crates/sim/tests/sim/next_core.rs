//! The next ordering core, under the same judge as the released one.

use tidewater_sim::Count::*;
use tidewater_sim::{Fault, Harm, Moment, Plan, Rigour, Traitor, simulate, sweep_preview};
use tidewater_types::Preview;

use crate::script::*;

#[test]
fn a_fixed_share_of_seeds_keeps_every_promise() {
    let summary = sweep_preview(Preview::CORE, 4..17, 0..39, Rigour::MET, None);
    assert!(summary.violations.is_empty(), "{:#?}", summary.violations);
    for count in [Receipts, Reads, Lies, PowerCuts, Forgettings, Terms, HeightsFetched, Convictions]
    {
        assert!(summary.tally.of(count) > 0, "no {count:?} in the whole sweep");
    }
}

#[test]
fn a_committee_too_small_for_any_traitor_works() {
    let summary = sweep_preview(Preview::CORE, 1..4, 0..12, Rigour::MET, None);
    assert!(summary.violations.is_empty(), "{:#?}", summary.violations);
}

#[test]
fn numbered_ids_and_trades_are_used_once_through_every_kind_of_fault() {
    for seed in 0..6 {
        let plan = Plan::draw(4 + seed as usize % 4, seed, Rigour::MET).previewing(Preview::CORE);
        assert_eq!(simulate(&Plan { numbered: true, ..plan }).violation, None, "seed {seed}");
    }
}

#[test]
fn a_batch_is_answered_within_its_bound_when_a_term_ends_among_mixed_liars() {
    let plan = Plan::draw(20, 40524, Rigour::MET).previewing(Preview::CORE);
    assert_eq!(simulate(&plan).violation, None);
}

#[test]
fn a_seed_replays_exactly() {
    let plan = Plan::draw(7, 0, Rigour::MET).previewing(Preview::CORE);
    assert_eq!(simulate(&plan), simulate(&plan));
}

#[test]
fn nothing_is_lost_when_all_lose_power_just_after_a_vertex() {
    validators(4)
        .on_the_next_core()
        .during(1500..2500, 0..4, power_cut(Moment::Proposal))
        .keeps_its_promises_through(&[PowerCuts]);
}

#[test]
fn validators_lose_their_disks_in_turn() {
    validators(4)
        .on_the_next_core()
        .during(1000..1500, [0], harm(Harm::Wipe))
        .during(7000..7500, [1], harm(Harm::Wipe))
        .during(13_000..13_500, [2], harm(Harm::Wipe))
        .keeps_its_promises_through(&[Forgettings, DisksHarmed]);
}

#[test]
fn a_partition_with_no_quorum_on_either_side_heals() {
    validators(7)
        .on_the_next_core()
        .during(1000..9000, 0..3, cut_from(3..7))
        .keeps_its_promises_through(&[Receipts]);
}

#[test]
fn rounds_go_on_while_each_validator_in_turn_goes_dark() {
    let script = (0..4).fold(validators(4).on_the_next_core(), |script, id| {
        let from_ms = 1000 + 3000 * u64::from(id);
        script.during(from_ms..from_ms + 2500, [id], Fault::Darkness)
    });
    script.keeps_its_promises_through(&[Terms]);
}

/// The chain needs the one that returns, whose heights are pruned everywhere.
#[test]
fn a_validator_comes_back_by_a_checkpoint_and_makes_the_quorum() {
    validators(4)
        .on_the_next_core()
        .pruning()
        .traitors([3], Traitor::Mortal)
        .during(500..20_000, [1], KILL)
        .during(18_000..18_001, [3], KILL)
        .keeps_its_promises_through(&[CheckpointsFetched]);
}

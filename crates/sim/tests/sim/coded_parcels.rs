//! The next data plane, under the same judge as the released one.

use tidewater_sim::Count::*;
use tidewater_sim::{Harm, Moment, Plan, Rigour, Traitor, simulate, sweep_preview};
use tidewater_types::Preview;

use crate::script::*;

fn coded(size: usize) -> Script {
    validators(size).previewing(Preview::PARCELS)
}

#[test]
fn a_fixed_share_of_seeds_keeps_every_promise() {
    let summary = sweep_preview(Preview::PARCELS, 1..11, 0..20, Rigour::MET, None);
    assert!(summary.violations.is_empty(), "{:#?}", summary.violations);
    for count in [Receipts, DroppedBatches, DeadlinesMet, Lies, PowerCuts, HeightsFetched] {
        assert!(summary.tally.of(count) > 0, "no {count:?} in the whole sweep");
    }
}

#[test]
fn a_seed_with_numbered_ids_and_trades_replays_exactly() {
    let plan =
        Plan { numbered: true, ..Plan::draw(4, 0, Rigour::MET).previewing(Preview::PARCELS) };
    let outcome = simulate(&plan);
    assert_eq!(outcome.violation, None);
    assert_eq!(outcome, simulate(&plan));
}

#[test]
fn acknowledged_stripes_survive_when_all_lose_power_just_after_a_vertex() {
    coded(4)
        .during(6000..7000, 0..4, power_cut(Moment::Proposal))
        .keeps_its_promises_through(&[PowerCuts]);
}

#[test]
fn validators_lose_their_disks_in_turn() {
    coded(4)
        .during(1000..1500, [0], harm(Harm::Wipe))
        .during(7000..7500, [1], harm(Harm::Wipe))
        .keeps_its_promises_through(&[Forgettings, DisksHarmed]);
}

/// Every stripe then needs the acknowledgement of the one that returns.
#[test]
fn a_validator_comes_back_by_a_checkpoint_and_makes_the_quorum() {
    coded(4)
        .pruning()
        .traitors([3], Traitor::Mortal)
        .during(500..20_000, [1], KILL)
        .during(18_000..18_001, [3], KILL)
        .keeps_its_promises_through(&[CheckpointsFetched]);
}

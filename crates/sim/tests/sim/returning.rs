//! Validators that come back among liars gain on the chain until they sign and serve reads.

use std::sync::Arc;
use std::time::Duration;

use tidewater_adversary::Scheme;
use tidewater_node::DelayProfile;
use tidewater_sim::{Figures, Harm, Plan, Traitor};
use tidewater_types::{Committee, ValidatorId};
use tidewater_workload::Behaviour;

use crate::script::{KILL, harm};

const SECOND: Duration = Duration::from_secs(1);

/// Of the 21 that may be faulty, 8 are wiped and 13 hide their vertices from some. Ordering takes two
/// thirds of each validator's time before any has to catch up.
///
/// The limit is 2 s for the links and the heights, 5 s for 32 rounds to be collected, and 1 s for a vertex of
/// its own to be ordered.
#[test]
fn wiped_validators_with_little_cpu_to_spare_are_current_once_their_gap_is_collected() {
    let faulty = Vec::from_iter((0..21).map(|nth| ValidatorId(3 * nth + 1)));
    let (wiped, liars) = faulty.split_at(8);
    let traitors = liars.iter().map(|id| (*id, Traitor::Liar(Behaviour::Withhold, SECOND)));
    let mut plan = Plan { traitors: traitors.collect(), rate: 3000, ..Plan::internet(64, 0) };
    plan.add(2 * SECOND, 8 * SECOND, wiped.iter().copied().collect(), harm(Harm::Wipe));
    (plan.ordering_slowdown, plan.calm) = (22, 19 * SECOND);
    plan.scale_bytes();
    let figures = Figures::of(&plan, SECOND, Duration::ZERO);
    assert!(figures.violation.is_none() && figures.catch_up_ms.max <= 8000, "{figures:?}");
}

/// Its 18 nearest peers lie, and each that is asked takes 600 ms over one round. They abstain meanwhile, so the
/// chain waits for it, and nothing is collected.
///
/// Every other request is by lot, and a third of the lots are liars. So three pairs of requests, or 3.6 s, nearly
/// always reach an honest peer. The limit adds 1 s for the links, and the 3 s that a batch may wait among such liars.
#[test]
fn whole_rounds_are_not_sought_from_each_liar_in_turn() {
    const SIZE: usize = 55;
    let (committee, world) = (Committee::of(SIZE), DelayProfile::world());
    let away = ValidatorId(SIZE as u16 - 1);
    let mut nearest = Vec::from_iter(committee.members().filter(|id| *id != away));
    nearest.sort_by_key(|id| world.one_way(away.index(), id.index()));
    let liars = nearest.into_iter().take(committee.max_faulty());
    let traitors = liars.map(|id| (id, Traitor::Liar(Behaviour::Dribble, SECOND))).collect();
    let mut plan = Plan { traitors, ..Plan::internet(SIZE, 0) };
    plan.add(3 * SECOND, 2 * SECOND, [away].into_iter().collect(), KILL);
    plan.scale_bytes();
    let figures = Figures::of(&plan, SECOND, 30 * SECOND);
    println!("{:?}", figures.catch_up_ms);
    assert!(figures.violation.is_none() && figures.catch_up_ms.max <= 7600, "{figures:?}");
}

/// Its 16 nearest peers fill their vertices, show them to all but it, and answer nothing. Had it never been away it would
/// keep up, on three quarters of a core. If they hide nothing, it is current after 3 s.
///
/// The limit is 2 s for the links and the heights, 3.5 s for 32 rounds to be collected, and 1 s for a vertex of
/// its own to be ordered. It is a race, so one seed might win it.
#[test]
fn one_from_which_liars_hide_large_vertices_is_current_once_its_gap_is_collected() {
    const SIZE: usize = 49;
    const HIDE: &str = r#"
        period = 1
        rules = [
            { who = "all", rounds = [0, 1], when = "always", do = "ack-invented" },
            { who = "all", rounds = [0, 1], when = "always", do = { favour = ["one", "never", "now"] } },
        ]"#;
    let scheme: Arc<Scheme> = Arc::new(toml::from_str(HIDE).unwrap());
    let (committee, world, away) = (Committee::of(SIZE), DelayProfile::world(), ValidatorId(0));
    let mut nearest = Vec::from_iter(committee.members().filter(|id| *id != away));
    nearest.sort_by_key(|id| world.one_way(away.index(), id.index()));
    let liars = &nearest[..committee.max_faulty()];
    for seed in 0..4 {
        let traitors = liars.iter().map(|id| (*id, Traitor::Schemer(SECOND))).collect();
        let mut plan =
            Plan { traitors, scheme: Some(scheme.clone()), ..Plan::internet(SIZE, seed) };
        plan.add(2 * SECOND, 5 * SECOND, [away].into_iter().collect(), KILL);
        (plan.ordering_slowdown, plan.calm) = (22, 14 * SECOND);
        plan.scale_bytes();
        let figures = Figures::of(&plan, SECOND, Duration::ZERO);
        assert_eq!(figures.violation, None);
        let took_ms = figures.catch_up_ms.max;
        assert!(took_ms <= 6500, "{took_ms} ms with seed {seed}");
    }
}

//! Venues show each validator that starts the highest header that anyone has certified. That must
//! stop old images from contradicting it, and must stop no chain that has only lost power.

use tidewater_sim::Count::*;
use tidewater_sim::{Crash, Fault, Harm, Moment, Plan, Rigour, simulate};
use tidewater_workload::Behaviour;

use crate::script::*;

/// The rest have current disks, and are down until the images have had ten seconds by themselves.
#[test]
fn a_quorum_of_old_images_certifies_nothing_that_contradicts_a_venue() {
    for (size, quorum) in [(4, 3), (7, 5)] {
        let after = |ms| {
            validators(size)
                .during(1000..1000, 0..quorum, Fault::Backup)
                .during(ms..ms + 500, 0..quorum, harm(Harm::OldImage))
                .during(ms..ms + 10_000, quorum..size as u16, KILL)
        };
        for script in [after(8000), after(1500)] {
            let tallies = script.keeps_its_promises_through(&[DisksHarmed, WitnessesAhead]);
            assert!(tallies.iter().all(|tally| tally.of(Forks) == 0), "{tallies:?}");
        }
    }
}

/// No venue shows them anything, and the current disks stay away for 20 s.
#[test]
fn a_quorum_of_old_images_waits_for_the_current_disks() {
    for (size, quorum) in [(4, 3), (7, 5), (13, 9)] {
        let tallies = validators(size)
            .without_witnesses()
            .during(1000..1000, 0..quorum, Fault::Backup)
            .during(6000..6500, 0..quorum, harm(Harm::OldImage))
            .during(6000..26_000, quorum..size as u16, KILL)
            .keeps_its_promises_on(2, &[DisksHarmed]);
        assert!(tallies.iter().all(|tally| tally.of(Forks) == 0), "{tallies:?}");
    }
}

/// The venues are ahead of every disk that comes back, and the chain needs all of those.
#[test]
fn a_witness_stops_no_chain_that_has_lost_power_beside_f_silent_validators() {
    for (size, faulty) in [(4, 1), (7, 2)] {
        // Each start waits 2 s for the silent.
        let cut = |script: Script, nth: u64| {
            let span = nth * 3500..nth * 3500 + 300;
            script.during(span, faulty..size as u16, power_cut(Moment::Now))
        };
        let script = validators(size).traitors(0..faulty, liar(Behaviour::Silent));
        (1..4).fold(script, cut).keeps_its_promises_on(8, &[PowerCuts, WitnessesAhead]);
    }
}

#[test]
fn a_witness_stops_no_chain_whose_slow_disks_lose_power() {
    validators(4)
        .pruning()
        .during(5000..9000, 0..3, Fault::Sloth)
        .during(8000..8500, 0..4, power_cut(Moment::Now))
        .keeps_its_promises_on(8, &[PowerCuts, WitnessesAhead]);
}

/// A drawn run has a witness on even seeds. This plays the fixed share's old disks the other way too.
#[test]
fn an_old_disk_learns_of_its_age_with_a_witness_or_from_peers_alone() {
    let is_old = |fault| matches!(fault, Fault::Crash(Crash { harm: Some(Harm::RollBack), .. }));
    let mut forgettings = [0; 2];
    for seed in 0..52 {
        let mut plan = Plan::draw(4 + seed as usize % 13, seed, Rigour::MET);
        plan.shows_witness ^= true;
        if plan.incidents.iter().any(|incident| is_old(incident.fault)) {
            let outcome = simulate(&plan);
            assert_eq!(outcome.violation, None, "seed {seed}");
            forgettings[usize::from(plan.shows_witness)] += outcome.tally.of(Forgettings);
        }
    }
    assert!(!forgettings.contains(&0), "{forgettings:?}");
}

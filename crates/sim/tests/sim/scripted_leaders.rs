//! The wait by how many lying leaders come in a row. The liars are chosen for their places, so no
//! result depends on a lucky draw. By chance, `k` in a row come once in `3^k` tries.

use std::time::Duration;

use rayon::prelude::*;
use tidewater_sim::{Figures, Plan, Traitor, foresee};
use tidewater_types::Committee;
use tidewater_workload::Behaviour;

const SIZE: usize = 31;
/// By then the order of leaders has been drawn.
const ONSET: Duration = Duration::from_secs(2);
/// So many leaders after the lying ones are honest.
const HONEST_AFTER: usize = 6;
/// The first round of a stall is about this far past the last anchor at the onset.
const ROUNDS_TO_STRIKE: u64 = 3;

/// The longest cycle, when `f` liars play `usurp` and are the next `count` to lead: the leader set
/// by rank, then the rotation, and then the winners of the lots.
fn longest_ms(count: usize, seed: u64) -> u64 {
    let mut plan = Plan { calm: Duration::from_secs(8), rate: 200, ..Plan::internet(SIZE, 0) };
    plan.scale_bytes();
    plan.seed = seed;
    let actual = foresee(&plan, ONSET);
    let [even, odd] = [7, 8].map(|ahead| actual.leaders_of(actual.round() + ahead));
    let ranked = even.into_iter().zip(odd).flat_map(<[_; 2]>::from);
    let round = |ahead| actual.round() + ROUNDS_TO_STRIKE + ahead;
    let rotation = (9..13).map(|ahead| actual.leaders_of(round(ahead))[0]);
    let lots = (13..60).map(|ahead| plan.winner_of_round(round(ahead)));
    let mut leaders = Vec::new();
    for id in ranked.chain(actual.leader_set().iter()).chain(rotation).chain(lots) {
        if !leaders.contains(&id) {
            leaders.push(id);
        }
    }
    let committee = Committee::of(SIZE);
    let others = committee.members().filter(|id| !leaders[..count + HONEST_AFTER].contains(id));
    let liars = leaders[..count].iter().copied().chain(others).take(committee.max_faulty());
    plan.traitors = liars.map(|id| (id, Traitor::Liar(Behaviour::Usurp, ONSET))).collect();
    let figures = Figures::of(&plan, ONSET, Duration::from_secs(200));
    assert!(figures.violation.is_none() && figures.unanswered == 0, "{figures:?}");
    println!("{count} lying leaders, seed {seed}: {} ms", figures.longest_ms());
    figures.longest_ms()
}

#[test]
fn four_lying_leaders_in_a_row_keep_no_cycle_waiting_for_six_seconds() {
    (0..3).into_par_iter().for_each(|seed| assert!(longest_ms(4, seed) <= 6000, "seed {seed}"));
}

#[test]
#[should_panic(expected = "known issue C5")]
fn eight_or_ten_lying_leaders_in_a_row_keep_no_cycle_waiting_for_six_seconds() {
    let cases = [(8, 1), (10, 0), (10, 1)].into_par_iter();
    let longest_ms = cases.map(|(count, seed)| longest_ms(count, seed)).max().unwrap();
    assert!(longest_ms <= 15_000, "it took {longest_ms} ms");
    assert!(longest_ms <= 6000, "known issue C5: {longest_ms} ms");
}

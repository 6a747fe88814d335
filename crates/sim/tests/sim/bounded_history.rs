//! The liars that attack the bounds on history and memory do strike, and neither bound is passed.
//!
//! The committee has 31 members, and its limits on bytes are scaled to bind as they do at 150. A smaller
//! one has too few liars to outweigh one peer's budget.

use std::time::Duration;

use tidewater_sim::{Bounds, Count, Figures, Plan, Rigour, Tally, Traitor, sweep};
use tidewater_types::{Committee, ValidatorId};
use tidewater_validator::thresholds::share;
use tidewater_workload::Behaviour::{self, *};

const SIZE: usize = 31;
const LIARS: u64 = 10;
const ONSET: Duration = Duration::from_secs(1);

/// Every third validator lies for `seconds`.
fn among(behaviour: Behaviour, seconds: u64) -> Plan {
    let liars = (0..LIARS as u16).map(|nth| ValidatorId(3 * nth));
    let traitors = liars.map(|id| (id, Traitor::Liar(behaviour, ONSET))).collect();
    let calm = ONSET + Duration::from_secs(seconds);
    let mut plan = Plan { traitors, calm, rate: 200, ..Plan::internet(SIZE, 0) };
    plan.scale_bytes();
    plan
}

#[track_caller]
fn stays_within_bounds(behaviour: Behaviour, seconds: u64) -> Tally {
    is_within_bounds(behaviour, &among(behaviour, seconds))
}

/// No wait, memory or disk may pass its bound.
#[track_caller]
fn is_within_bounds(behaviour: Behaviour, plan: &Plan) -> Tally {
    let bounds = Bounds::of(plan);
    let figures = Figures::of(plan, ONSET, 2 * bounds.wait);
    assert!(figures.are_within(bounds), "under `{behaviour}`: {figures:?}");
    assert!(figures.tally.of(Count::Lies) > 0, "`{behaviour}` told no lie");
    figures.tally
}

/// How many shares of the liars' vertices honest validators had to fetch from each other.
fn shares_fetched(tally: &Tally) -> u64 {
    tally.of(Count::CargoBytes) / share(Committee::of(SIZE)) as u64
}

#[test]
fn a_share_of_every_liar_is_cited_by_one_mule_and_fetched_by_the_rest() {
    for behaviour in [Hoard, Brim] {
        let tally = stays_within_bounds(behaviour, 6);
        assert!(shares_fetched(&tally) >= LIARS * LIARS, "`{behaviour}` missed: {tally:?}");
        assert_eq!(tally.of(Count::Convictions), 0, "`{behaviour}` left evidence");
    }
}

#[test]
fn other_twins_for_every_honest_validator_are_cited_and_fetched() {
    for (behaviour, renamings) in [(BrimTwins, 0), (Trickle, 1), (Trickle, 2)] {
        let tally = is_within_bounds(behaviour, &Plan { renamings, ..among(behaviour, 6) });
        assert!(shares_fetched(&tally) >= LIARS * LIARS, "`{behaviour}` missed: {tally:?}");
        assert!(tally.of(Count::Convictions) > 0, "`{behaviour}` signed no twin");
    }
}

/// In this draw two liars once became the primaries, and left three slots undecided.
#[test]
fn liars_that_trickle_twins_and_lead_keep_no_cycle_waiting_beyond_the_bound() {
    let plan = among(Trickle, 6);
    let bounds = Bounds::of(&plan);
    let figures = Figures::of(&plan, ONSET, 2 * bounds.wait);
    assert!(figures.are_within(Bounds { wait: 2 * bounds.wait, ..bounds }), "{figures:?}");
    assert_eq!(figures.unanswered, 0, "{figures}");
    assert!(shares_fetched(&figures.tally) >= LIARS * LIARS, "it missed: {figures:?}");
    assert!(figures.tally.of(Count::Convictions) > 0, "it signed no twin");
    let longest = Duration::from_millis(figures.longest_ms());
    assert!(longest <= bounds.wait, "{figures}");
}

#[test]
fn long_chains_that_a_bare_quorum_makes_public_are_fetched_by_the_rest() {
    for (behaviour, convictions) in [(BareQuorum, 0), (Launder, 1)] {
        let tally = stays_within_bounds(behaviour, 8);
        assert!(shares_fetched(&tally) >= 5 * LIARS * LIARS, "`{behaviour}` missed: {tally:?}");
        assert_eq!(tally.of(Count::Convictions), convictions, "under `{behaviour}`");
    }
}

#[test]
fn twins_that_a_bare_quorum_makes_public_are_fetched_by_the_rest() {
    for behaviour in [BareQuorumTwins, Whisper, Stack] {
        let tally = stays_within_bounds(behaviour, 8);
        assert!(shares_fetched(&tally) >= LIARS * LIARS, "`{behaviour}` missed: {tally:?}");
        assert!(tally.of(Count::CargoTwins) > 0, "no twin of `{behaviour}` was fetched");
    }
}

#[test]
fn a_decoy_is_delivered_to_those_who_were_never_shown_it() {
    let tally = stays_within_bounds(Decoy, 8);
    assert!(
        tally.of(Count::VouchesForTraitors) > 0 && shares_fetched(&tally) >= LIARS,
        "{tally:?}"
    );
}

/// Each front offers a megabyte of twins. Its own few vertices may be cited, but none of those.
#[test]
fn trees_of_twins_are_never_cited() {
    // A run has one strike. An honest vertex rests on a share of each liar at most, and whoever lacks that asks three peers.
    const MOST_SHARES: u64 = LIARS * (SIZE as u64 - LIARS) * 3;
    for behaviour in [BareQuorumTrees, SmuggleTwins, Leapfrog] {
        let tally = stays_within_bounds(behaviour, 12);
        assert!(tally.of(Count::Convictions) > 0, "`{behaviour}` showed no twin");
        assert!(shares_fetched(&tally) <= MOST_SHARES, "`{behaviour}` cost too much: {tally:?}");
        assert_eq!(tally.of(Count::CargoTwins), 0, "`{behaviour}` was cited: {tally:?}");
    }
}

#[test]
fn long_chains_that_one_mule_holds_are_never_cited() {
    let tally = stays_within_bounds(Smuggle, 12);
    assert!(shares_fetched(&tally) < LIARS * LIARS, "{tally:?}");
}

#[test]
fn floods_of_words_proofs_and_far_rounds_fill_no_memory_and_convict_only_the_guilty() {
    assert_eq!(stays_within_bounds(Babble, 6).of(Count::Convictions), LIARS);
    assert_eq!(stays_within_bounds(FarAhead, 6).of(Count::Convictions), 0);
}

/// When the twins of one slot shared a time of arrival, nothing was ever committed.
#[test]
fn twins_of_an_early_dangling_vertex_make_no_honest_suspect() {
    assert_eq!(stays_within_bounds(Frame, 8).of(Count::Convictions), 1);
}

#[test]
fn some_seeds_of_these_liars_among_other_faults_keep_every_promise() {
    let summary = sweep(4..17, 0..26, Rigour::Cargo, None);
    assert!(summary.violations.is_empty(), "{:#?}", summary.violations);
    assert!(summary.tally.of(Count::VouchesForTraitors) > 0, "no seed took the slow path");
}

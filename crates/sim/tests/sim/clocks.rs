//! Wrong clocks, liars and stalls. The judge knows which promises each plan must keep.

use tidewater_sim::Count::{self, *};
use tidewater_sim::Fault::{self, Skew};
use tidewater_sim::{Plan, Promise, Rigour, Traitor, simulate};

use crate::script::*;

const YEAR: i64 = 365 * 86_400_000;

#[track_caller]
fn on_two_seeds(expected: &[Count], script: impl Fn() -> Script) {
    script().keeps_its_promises_on(2, expected);
}

/// With a skew, these stamp their clocks whatever the others say.
fn beside_liars() -> Script {
    validators(7).traitors(LEADERS, Traitor::FalseWitness)
}

#[test]
fn a_stall_that_splits_a_round_commits_nothing_late_and_makes_no_setback() {
    for (lie, stall) in [(-YEAR, Fault::Pause), (-YEAR, Fault::Hoarding), (YEAR, Fault::Pause)] {
        on_two_seeds(&[DeadlinesMet, DroppedBatches], || {
            beside_liars()
                .during(0..14_000, LEADERS, Skew(lie))
                .during(3000..11_000, [0, 1], stall)
                .during(4000..11_000, [2], stall)
        });
    }
}

#[test]
fn f_liars_and_a_wrong_clock_do_not_move_the_time_even_across_a_stop() {
    for error in [-YEAR, YEAR] {
        on_two_seeds(&[DeadlinesMet], || {
            beside_liars()
                .during(0..16_000, LEADERS, Skew(error))
                .during(3000..16_000, [0], Skew(error))
                .during(6000..11_000, 0..7, KILL)
        });
    }
}

#[test]
fn most_clocks_fast_commit_nothing_late_and_the_time_heals() {
    on_two_seeds(&[Setbacks, DeadlinesMet], || {
        validators(4).during(1000..4000, 0..3, Skew(YEAR)).load_until(6000)
    });
    on_two_seeds(&[Setbacks], || {
        validators(4).during(0..5000, 0..4, Skew(YEAR)).during(3000..7000, 0..4, KILL)
    });
}

#[test]
fn the_time_heals_after_any_clocks_at_all() {
    on_two_seeds(&[Setbacks], || {
        beside_liars()
            .during(1000..9000, LEADERS, Skew(-YEAR))
            .during(1000..4000, [0, 1, 2, 4], Skew(YEAR))
            .during(5000..9000, [1, 4], Skew(-100_000))
            .during(6000..7000, [2], KILL)
    });
}

/// The slow clocks start while two right ones are down, so nothing corrects them.
fn a_slow_minority(liars: &[u16]) -> Script {
    validators(7)
        .traitors(liars.iter().copied(), Traitor::FalseWitness)
        .with_pledges()
        .during(3500..18_000, [3, 4, 5], Skew(-8000))
        .during(3000..18_000, [0, 1], KILL)
        .during(4000..5000, 2..7, KILL)
}

#[test]
fn a_slow_minority_that_holds_the_time_back_pays_no_pledgee_late() {
    on_two_seeds(&[PledgesPaid], || a_slow_minority(&[]));
    // Beside liars, some seeds have no debit that is in time.
    a_slow_minority(&LEADERS).keeps_its_promises_on(6, &[PledgesPaid]);
}

#[test]
#[should_panic(expected = "promise: Pledges")]
fn in_protocol_12_a_slow_minority_pays_a_pledgee_late() {
    on_two_seeds(&[], || a_slow_minority(&[]).on_protocol(12));
}

#[test]
fn drawn_faults_pay_no_pledgee_late() {
    let seeds = std::env::var("PLEDGE_SEEDS").map_or(4, |it| it.parse().unwrap());
    let mut paid = 0;
    for seed in 0..seeds {
        let drawn = Plan::draw(4 + seed as usize % 4, seed, Rigour::MET);
        let outcome = simulate(&Plan { pledges: true, rate: 0, ..drawn });
        assert_eq!(outcome.violation, None, "with seed {seed}");
        paid += outcome.tally.of(PledgesPaid);
    }
    assert!(paid > 0);
}

/// Most clocks jump an hour while nearly all are down, beside a validator that was already dead.
#[test]
#[should_panic(expected = "known limit fast-clocks-fake-an-outage")]
fn five_resume_after_a_quick_restart_in_which_their_clocks_jump() {
    let violation = simulate(&Plan::draw(5, 923_119, Rigour::MET)).violation;
    let stands = violation.as_ref().is_some_and(|it| it.promise == Promise::Progress);
    assert!(!stands, "known limit fast-clocks-fake-an-outage: {violation:?}");
    assert_eq!(violation, None);
}

/// The same, but the silent one had been taking part, so the start asks for its operator anyway.
#[test]
fn six_resume_on_their_operators_signal_after_a_restart_in_which_their_clocks_jump() {
    let outcome = simulate(&Plan::draw(6, 920_984, Rigour::MET));
    assert_eq!(outcome.violation, None);
    assert!(outcome.tally.of(OperatorsSignals) > 0);
}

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

/// In these seeds most clocks jump an hour while nearly all are down, beside a dead validator.
fn resumes_after_clocks_jump(size: usize, seed: u64) {
    let violation = simulate(&Plan::draw(size, seed, Rigour::MET)).violation;
    let stands = violation.as_ref().is_some_and(|it| it.promise == Promise::Progress);
    assert!(!stands, "known limit fast-clocks-fake-an-outage: {violation:?}");
    assert_eq!(violation, None);
}

#[test]
#[should_panic(expected = "known limit fast-clocks-fake-an-outage")]
fn five_resume_after_a_quick_restart_in_which_their_clocks_jump() {
    resumes_after_clocks_jump(5, 923_119);
}

#[test]
#[should_panic(expected = "known limit fast-clocks-fake-an-outage")]
fn six_resume_after_a_quick_restart_in_which_their_clocks_jump() {
    resumes_after_clocks_jump(6, 920_984);
}

//! A machine that goes on from an image of its memory has the same boot, and an uptime that stood still meanwhile.

use super::notes::{run_without_2, take_ahead_without_2};
use super::*;

/// Validators 0 and 1 see the time go ahead, and the chain then stalls until right clocks have reached it, or for longer.
/// Validator 0's uptime stands still for `still_ms` of that. Returns how many commit of a draft of 60 s, at least 120 s old.
fn committed_through_an_image(still_ms: u64, starts_again: bool) -> usize {
    let (mut network, mut liar) = (Network::of(4), Liars::new(3..4));
    (network.keeps_logs, network.keeps_notes) = (true, true);
    (0..3).for_each(|id| network.start(id));
    liar.run_ms(&mut network, 3000, 0..3, &[]);
    take_ahead_without_2(&mut network, &mut liar);
    run_without_2(&mut network, &mut liar, 1000);
    let old = dated(&network, 0, time_ms(&network) + 60_000);
    network.fast.clear();
    network.freeze_ms(AHEAD_MS.max(still_ms));
    network.stood_still.insert(0, still_ms);
    network.link(2, true);
    if starts_again {
        network.doubts_notes = still_ms != AHEAD_MS;
        network.start_damaged(0, |_| ());
    }
    liar.run_ms(&mut network, 20_000, 0..3, &[]);
    assert!(time_ms(&network) > old.date().0 + 2000, "the chain has not gone on");
    carry_as_liar(&mut network, &mut liar, &old);
    committed(&network)
}

/// Its wall clock has then been set back against its uptime, by the rest of the stall.
#[test]
fn no_old_draft_gets_through_a_witness_whose_uptime_stood_still_for_part_of_the_stall() {
    for still_ms in [0, AHEAD_MS / 2, AHEAD_MS - 5000] {
        for starts_again in [false, true] {
            let committed = committed_through_an_image(still_ms, starts_again);
            assert_eq!(committed, 0, "{still_ms} ms, starts again: {starts_again}");
        }
    }
}

/// To validators 0 and 2 it is just as if validator 1 lied about a loss, and the draft were 20 s old.
#[test]
#[should_panic(expected = "known issue an-image-hides-lost-time")]
fn nor_through_one_whose_uptime_stood_still_for_as_long_as_its_clock_was_fast() {
    let committed = [false, true].map(|starts| committed_through_an_image(AHEAD_MS, starts));
    assert_eq!(committed, [0, 0], "known issue an-image-hides-lost-time");
}

/// Validator 0 sees its wall clock leap by 10 s, as after a pause of that length. Only a start doubts its running time for that.
#[test]
#[should_panic(expected = "known issue an-image-hides-lost-time")]
fn nor_through_one_whose_uptime_stood_still_for_longer() {
    assert_eq!(committed_through_an_image(AHEAD_MS + 10_000, true), 0, "it starts again");
    let committed = committed_through_an_image(AHEAD_MS + 10_000, false);
    assert_eq!(committed, 0, "known issue an-image-hides-lost-time");
}

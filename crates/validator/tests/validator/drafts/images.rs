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

/// Validator 0 sees its wall clock leap by 10 s, as after a pause of that length.
#[test]
fn nor_through_one_whose_uptime_stood_still_for_longer() {
    assert_eq!(committed_through_an_image(AHEAD_MS + 10_000, true), 0, "it starts again");
    assert_eq!(committed_through_an_image(AHEAD_MS + 10_000, false), 0);
}

/// Right clocks are 10 s ahead of the network's here. Validator 0's wall clock stands still too, so it sees no leap of its own.
#[test]
#[should_panic(expected = "known issue an-image-hides-lost-time")]
fn nor_through_one_whose_wall_clock_stood_still_for_longer_too() {
    let late = [false, true].map(|starts_again| {
        let (mut network, mut liar) = (Network::of(4), Liars::new(3..4));
        (network.keeps_logs, network.keeps_notes) = (true, true);
        network.fast.extend((0..3).map(|id| (id, 10_000)));
        (0..3).for_each(|id| network.start(id));
        liar.run_ms(&mut network, 3000, 0..3, &[]);
        take_ahead_without_2(&mut network, &mut liar);
        run_without_2(&mut network, &mut liar, 3000);
        let old = dated(&network, 0, time_ms(&network) + 60_000);
        network.fast.extend([(0, 0), (1, 10_000)]);
        network.freeze_ms(AHEAD_MS);
        network.stood_still.insert(0, AHEAD_MS);
        network.link(2, true);
        if starts_again {
            network.start_damaged(0, |_| ());
        }
        liar.run_ms(&mut network, 20_000, 0..3, &[]);
        assert!(time_ms(&network) > old.date().0 + 2000, "the chain has not gone on");
        carry_as_liar(&mut network, &mut liar, &old);
        committed(&network)
    });
    assert_eq!(late, [0, 0], "known issue an-image-hides-lost-time");
}

/// Nobody lies. The draft is of 60 s, and over 100 s old.
#[test]
fn nor_through_a_quorum_that_was_paused_for_longer() {
    for longer_ms in [5000, 20_000] {
        let (mut network, old) = stuck_with_a_date(60_000);
        network.freeze_ms(AHEAD_MS + longer_ms);
        network.stood_still.extend((0..3).map(|id| (id, AHEAD_MS + longer_ms)));
        network.submit(0, &old, 0);
        network.run_ms(longer_ms + 5000);
        assert_eq!(committed(&network), 0, "{longer_ms} ms longer");
        network.submit(0, &dated(&network, 1, time_ms(&network) + 10_000), 0);
        network.run_ms(2000);
        assert_eq!(committed(&network), 1, "a new draft must commit");
    }
}

/// The liar's parcel is waiting when validator 0 goes on, or comes soon after.
#[test]
fn nor_however_soon_after_a_longer_pause_it_comes() {
    for wait_ms in [0, 50, 500, 9900, 10_000, 10_100, 10_300, 10_600, 11_000] {
        let (mut network, mut liar) = (Network::of(4), Liars::new(3..4));
        (0..3).for_each(|id| network.start(id));
        liar.run_ms(&mut network, 3000, 0..3, &[]);
        take_ahead_without_2(&mut network, &mut liar);
        run_without_2(&mut network, &mut liar, 3000);
        let old = dated(&network, 0, time_ms(&network) + 60_000);
        network.fast.clear();
        network.freeze_ms(AHEAD_MS + 10_000);
        network.stood_still.insert(0, AHEAD_MS + 10_000);
        network.link(2, true);
        liar.run_ms(&mut network, wait_ms, 0..3, &[]);
        (0..8).for_each(|_| carry_as_liar(&mut network, &mut liar, &old));
        assert_eq!(committed(&network), 0, "after {wait_ms} ms");
        let new = dated(&network, 1, time_ms(&network) + 10_000);
        carry_as_liar(&mut network, &mut liar, &new);
        assert_eq!(committed(&network), 1, "after {wait_ms} ms");
    }
}

/// They have written notes since the pause, and signed nothing, since the leap is on trial.
#[test]
fn nor_through_processes_that_start_again_between_a_longer_pause_and_their_next_vertices() {
    let (mut network, old) = stuck_with_a_date(60_000);
    network.keeps_notes = true;
    network.freeze_ms(AHEAD_MS + 20_000);
    network.stood_still.extend((0..3).map(|id| (id, AHEAD_MS + 20_000)));
    let parcel = network.parcel(network.status(0).round.0 + 1, 3, &[old.bytes().clone()]);
    network.tell(3, 0..3, Message::Parcel(parcel));
    network.run_ms(1000);
    assert!(network.notes.values().all(|&(_, uptime_ms, _)| uptime_ms > 3000), "no new notes");
    (0..3).for_each(|id| network.start_damaged(id, |_| ()));
    network.submit(0, &old, 0);
    network.run_ms(10_000);
    assert_eq!(committed(&network), 0);
}

//! A validator can be a witness before its log has a height, so a start on a young chain must be reported too.

use tidewater_types::Height;

use super::notes::run_without_2;
use super::*;

/// How many commit of a draft of 60 s with the first height's date, once the chain has gone on after the stall.
fn committed_from_the_first_height(network: &mut Network, liar: &mut Liars) -> usize {
    liar.run_ms(network, 10_000, 0..3, &[]);
    let date = network.record(0, Height(1)).header().timestamp.0;
    assert!((AHEAD_MS..AHEAD_MS + 1000).contains(&date), "the first height is of {date}");
    assert!(time_ms(network) > date + 5000, "the chain has not gone on");
    carry_as_liar(network, liar, &dated_at(network, 0, date, date + 60_000));
    let late = committed(network);
    carry_as_liar(network, liar, &dated(network, 1, time_ms(network) + 10_000));
    assert_eq!(committed(network), late + 1, "a new draft must commit");
    late
}

/// The chain begins with fast clocks, and every machine is down until right ones have reached its time. At height 0
/// only validator 0 has signed the first header, so the liar alone has its certificate.
#[test]
fn no_old_draft_gets_through_machines_that_start_again_at_the_first_heights() {
    let late = [0, 1, 2].map(|height| {
        let (mut network, mut liar) = (Network::of(4), Liars::new(3..4));
        network.keeps_logs = true;
        network.fast.extend((0..3).map(|id| (id, AHEAD_MS)));
        network.stuck.extend((1..3).filter(|_| height == 0));
        (0..3).for_each(|id| network.start(id));
        while network.height(0) < height || network.status(0).ordered_height == Height(0) {
            liar.run_ms(&mut network, 10, 0..3, &[]);
        }
        assert!((0..3).all(|id| network.height(id) == height));
        network.fast.clear();
        network.stuck.clear();
        network.freeze_ms(AHEAD_MS + 1000);
        (0..3).for_each(|id| network.start_damaged(id, |_| ()));
        committed_from_the_first_height(&mut network, &mut liar)
    });
    assert_eq!(late, [0; 3]);
}

/// Validator 2 is cut off from the beginning. Validator 0 loses its disk in the stall, and signs again before it has a height.
#[test]
fn nor_through_one_that_is_wiped_and_signs_again_before_it_has_a_height() {
    let (mut network, mut liar) = (Network::of(4), Liars::new(3..4));
    (network.keeps_logs, network.keeps_notes) = (true, true);
    network.fast.extend((0..2).map(|id| (id, AHEAD_MS)));
    network.stuck.insert(1);
    (0..3).for_each(|id| network.start(id));
    let answer = |id: u8| Message::Answer {
        challenge: [id + 1; 8],
        forgotten: false,
        mine: None,
        yours: None,
    };
    while network.status(0).ordered_height == Height(0) {
        assert!(network.now_ms() < 1000, "nothing is ordered");
        let time = Timestamp(network.now_ms() + AHEAD_MS);
        network.tell(3, 0..2, Message::Time { earliest: time, latest: time });
        (0..2).for_each(|id| network.say(3, id.into(), answer(id)));
        run_without_2(&mut network, &mut liar, 10);
    }
    network.fast.clear();
    network.freeze_ms(AHEAD_MS + 1000);
    network.notes.remove(&0);
    network.stuck.extend(0..3);
    network.link(2, true);
    network.start_damaged(0, Vec::clear);
    network.say(3, 0, answer(0));
    while network.status(0).proposals < 2 {
        assert!(network.now_ms() < 200_000, "it has not signed again");
        liar.run_ms(&mut network, 10, 0..3, &[]);
    }
    assert_eq!(network.height(0), 0);
    network.stuck.clear();
    assert_eq!(committed_from_the_first_height(&mut network, &mut liar), 0);
}

/// The same stall, where only processes start again, or only some machines do, and then perhaps a second time.
#[test]
fn nor_whichever_of_them_have_notes_and_however_soon_they_start_once_more() {
    for turn in 0..48 {
        let (height, booted, up_ms) =
            (turn % 2, turn / 2 % 4, [0, 50, 150, 300, 600, 1500][turn / 8]);
        let (mut network, mut liar) = (Network::of(4), Liars::new(3..4));
        (network.keeps_logs, network.keeps_notes) = (true, true);
        network.fast.extend((0..3).map(|id| (id, AHEAD_MS)));
        network.stuck.extend((1..3).filter(|_| height == 0));
        (0..3).for_each(|id| network.start(id));
        while network.height(0) < height as u64 || network.status(0).ordered_height == Height(0) {
            liar.run_ms(&mut network, 10, 0..3, &[]);
        }
        network.fast.clear();
        network.stuck.clear();
        network.freeze_ms(AHEAD_MS + 1000);
        network.notes.retain(|&id, _| usize::from(id) >= booted);
        (0..3).for_each(|id| network.start_damaged(id, |_| ()));
        liar.run_ms(&mut network, up_ms, 0..3, &[]);
        (0..3).for_each(|id| network.start_damaged(id, |_| ()));
        assert_eq!(committed_from_the_first_height(&mut network, &mut liar), 0, "turn {turn}");
    }
}

/// Clocks are right, and the liar always reports. Validator 2 first starts later, and every process may start again at once.
#[test]
fn a_first_draft_outlasts_late_first_starts_and_processes_that_start_again_at_the_first_heights() {
    const TRUE_MS: u64 = 1 << 40;
    for (late_ms, again_ms) in [0, 300, 6000].into_iter().flat_map(|it| AGAIN_MS.map(|ms| (it, ms)))
    {
        let (mut network, mut liar) = (Network::of(4), Liars::new(3..4));
        (network.keeps_logs, network.keeps_notes) = (true, true);
        liar.accusations.insert(ValidatorId(3));
        network.fast.extend((0..3).map(|id| (id, TRUE_MS)));
        (0..2).for_each(|id| network.start(id));
        network.run_ms(late_ms);
        network.start(2);
        if let Some(ms) = again_ms {
            liar.run_ms(&mut network, ms, 0..3, &[]);
            (0..3).for_each(|id| network.start_damaged(id, |_| ()));
        }
        liar.run_ms(&mut network, 8000, 0..3, &[]);
        let date = network.record(0, Height(1)).header().timestamp.0;
        let first = dated_at(&network, 0, date, TRUE_MS + 60_000);
        carry_as_liar(&mut network, &mut liar, &first);
        assert_eq!(committed(&network), 1, "{late_ms} ms late, again after {again_ms:?}");
    }
}

const AGAIN_MS: [Option<u64>; 6] = [None, Some(20), Some(100), Some(2100), Some(2200), Some(2400)];

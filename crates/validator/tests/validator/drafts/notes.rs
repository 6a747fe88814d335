//! A process that starts again has a note of its running time. That spares good drafts, and must spare no late one.

use super::*;

/// Clocks are right, and the liar always reports lost time. These are away for a while, and then start again.
/// Returns whether a draft from before commits.
fn outlasts(started: &[u16], away: impl FnOnce(&mut Network, &mut Liars)) -> bool {
    let (mut network, mut liar) = (Network::of(4), Liars::new(3..4));
    (network.keeps_logs, network.keeps_notes) = (true, true);
    liar.accusations.insert(ValidatorId(3));
    (0..3).for_each(|id| network.start(id));
    liar.run_ms(&mut network, 3000, 0..3, &[]);
    let draft = dated(&network, 0, time_ms(&network) + 300_000);
    away(&mut network, &mut liar);
    started.iter().for_each(|&id| network.start_damaged(id, |_| ()));
    liar.run_ms(&mut network, 5000, 0..3, &[]);
    network.submit(0, &draft, 0);
    liar.run_ms(&mut network, 2000, 0..3, &[]);
    committed(&network) == 1
}

pub fn run_without_2(network: &mut Network, liar: &mut Liars, ms: u64) {
    network.link(2, false);
    liar.passed_over.insert(ValidatorId(2));
    liar.run_ms(network, ms, 0..2, &[]);
    liar.passed_over = ValidatorSet::EMPTY;
}

pub fn take_ahead_without_2(network: &mut Network, liar: &mut Liars) {
    network.fast.extend((0..2).map(|id| (id, AHEAD_MS)));
    while time_ms(network) < AHEAD_MS {
        assert!(network.now_ms() < 60_000, "the time has not gone ahead");
        let time = Timestamp(network.now_ms() + AHEAD_MS);
        network.tell(3, 0..2, Message::Time { earliest: time, latest: time });
        run_without_2(network, liar, 100);
    }
}

#[test]
fn a_draft_outlasts_a_stop_of_any_number_of_processes() {
    for (started, ms) in [(&[2][..], 0), (&[1, 2], 1500), (&[0, 1, 2], 5000), (&[0, 1, 2], 200_000)]
    {
        assert!(outlasts(started, |network, _| network.freeze_ms(ms)), "{started:?}, {ms} ms");
    }
    assert!(outlasts(&[2], |network, liar| run_without_2(network, liar, 1000)));
}

#[test]
fn a_draft_outlasts_processes_that_start_again_and_again() {
    for up_ms in [0, 300, 1000] {
        assert!(
            outlasts(&[0, 1, 2], |network, liar| {
                for _ in 0..4 {
                    network.freeze_ms(if up_ms == 300 { 100 } else { 5000 });
                    (0..3).for_each(|id| network.start_damaged(id, |_| ()));
                    liar.run_ms(network, up_ms, 0..3, &[]);
                }
            }),
            "up for {up_ms} ms"
        );
    }
}

/// It cannot tell when the heights that it missed were made, but their witnesses can.
#[test]
fn a_liar_and_a_process_that_the_chain_ran_on_without_end_no_draft() {
    assert!(outlasts(&[2], |network, liar| run_without_2(network, liar, 5000)));
}

/// Some have a note and some have none. Those with one may start twice, the second time before the loss is recorded.
#[test]
fn no_note_lets_a_draft_through_after_time_was_lost_in_a_stall() {
    for turn in 0..48 {
        let ((mut network, old), mut liar) = (stuck_with_a_date(10_000), Liars::new(3..4));
        network.keeps_notes = true;
        network.notes.retain(|&id, _| u64::from(id) >= turn % 3);
        network.freeze_ms(AHEAD_MS + 1000);
        for ms in [turn / 3 * 150, turn % 2 * 2000] {
            (0..3).for_each(|id| network.start_damaged(id, |_| ()));
            liar.run_ms(&mut network, ms, 0..3, &[]);
        }
        network.submit(1, &old, 0);
        carry_as_liar(&mut network, &mut liar, &old);
        liar.run_ms(&mut network, 3000, 0..3, &[]);
        assert_eq!(committed(&network), 0, "turn {turn}");
        let new = dated(&network, 1, time_ms(&network) + 10_000);
        carry_as_liar(&mut network, &mut liar, &new);
        assert_eq!(committed(&network), 1, "turn {turn}");
    }
}

/// The clocks are put right only after the start, in a stall that follows it.
#[test]
fn no_note_lets_a_draft_through_if_the_time_is_lost_after_the_start() {
    for up_ms in (0..1500).step_by(100) {
        let ((mut network, old), mut liar) = (stuck_with_a_date(10_000), Liars::new(3..4));
        network.keeps_notes = true;
        network.fast.extend((0..3).map(|id| (id, AHEAD_MS)));
        (0..3).for_each(|id| network.start_damaged(id, |_| ()));
        liar.run_ms(&mut network, up_ms, 0..3, &[]);
        network.fast.clear();
        network.freeze_ms(AHEAD_MS + 1000);
        network.submit(1, &old, 0);
        liar.run_ms(&mut network, 5000, 0..3, &[]);
        carry_as_liar(&mut network, &mut liar, &old);
        assert_eq!(committed(&network), 0, "up for {up_ms} ms");
    }
}

/// Every note is from before the time went ahead, as in a copy of a folder.
#[test]
fn no_old_note_lets_a_draft_through() {
    let mut network = Network::of(4);
    (network.keeps_logs, network.keeps_notes) = (true, true);
    (0..3).for_each(|id| network.start(id));
    network.run_ms(3000);
    let notes = network.notes.clone();
    network.fast.extend((0..3).map(|id| (id, AHEAD_MS)));
    network.run_ms(35_000);
    assert!(time_ms(&network) > AHEAD_MS);
    let old = dated(&network, 0, time_ms(&network) + 10_000);
    network.fast.clear();
    network.freeze_ms(AHEAD_MS);
    network.notes = notes;
    (0..3).for_each(|id| network.start_damaged(id, |_| ()));
    network.submit(0, &old, 0);
    network.run_ms(5000);
    assert_eq!(committed(&network), 0);
}

/// Validator 2 has a right clock, and is away while the time goes ahead and for the stall. Of the two that saw it, one is
/// then cut off, so no standstill is recorded, and only the other keeps the draft out.
#[test]
fn no_note_lets_a_draft_through_one_that_was_away_while_the_time_went_ahead() {
    for ahead_for_ms in [0, 300, 1000, 2500, 5000] {
        let (mut network, mut liar) = (Network::of(4), Liars::new(3..4));
        (network.keeps_logs, network.keeps_notes) = (true, true);
        (0..3).for_each(|id| network.start(id));
        liar.run_ms(&mut network, 3000, 0..3, &[]);
        take_ahead_without_2(&mut network, &mut liar);
        run_without_2(&mut network, &mut liar, ahead_for_ms);
        let old = dated(&network, 0, time_ms(&network) + 60_000);
        network.fast.clear();
        network.freeze_ms(AHEAD_MS);
        network.start_damaged(2, |_| ());
        network.run_ms(50);
        network.link(1, false);
        liar.passed_over.insert(ValidatorId(1));
        liar.run_ms(&mut network, 20_000, 0..3, &[]);
        assert!(time_ms(&network) > old.date().0 + 2000, "the chain has not gone on");
        network.submit(2, &old, 0);
        carry_as_liar(&mut network, &mut liar, &old);
        assert_eq!(committed(&network), 0, "ahead for {ahead_for_ms} ms");
        (network.keeps_notes, network.flushes_notes) = (false, true);
        network.start_damaged(0, |_| ());
        network.link(1, false);
        let (challenge, mine, yours) = ([1; 8], None, None);
        network.say(3, 0, Message::Answer { challenge, forgotten: false, mine, yours });
        liar.run_ms(&mut network, 5000, 0..3, &[]);
        carry_as_liar(&mut network, &mut liar, &old);
        assert_eq!(committed(&network), 0, "ahead for {ahead_for_ms} ms, and then a boot");
        let new = dated(&network, 1, time_ms(&network) + 10_000);
        carry_as_liar(&mut network, &mut liar, &new);
        assert_eq!(committed(&network), 1, "ahead for {ahead_for_ms} ms");
    }
}

/// Validators 0 and 1 see the time go ahead. In the stall that follows, 0 loses that part of its log, and keeps a note: its
/// last, or the one that a copy of its folder has. Or it loses both. It is no witness any more, so it must report as after a boot.
#[test]
fn no_note_lets_a_draft_through_one_that_has_lost_the_end_of_its_log() {
    for lost in ["a copy", "damage", "everything"] {
        let (mut network, mut liar) = (Network::of(4), Liars::new(3..4));
        (network.keeps_logs, network.keeps_notes) = (true, true);
        (0..3).for_each(|id| network.start(id));
        liar.run_ms(&mut network, 3000, 0..3, &[]);
        let (mut kept, notes) = (0, network.notes.clone());
        network.start_damaged(0, |log| kept = log.len());
        liar.run_ms(&mut network, 3000, 0..3, &[]);
        take_ahead_without_2(&mut network, &mut liar);
        run_without_2(&mut network, &mut liar, 1000);
        let old = dated(&network, 0, time_ms(&network) + 60_000);
        network.fast.clear();
        network.freeze_ms(AHEAD_MS);
        match lost {
            "a copy" => network.notes = notes,
            "everything" => (network.keeps_notes, kept) = (false, 0),
            _ => {}
        }
        network.link(2, true);
        network.start_damaged(0, |log| log.truncate(kept));
        let (challenge, mine, yours) = ([1; 8], None, None);
        network.say(3, 0, Message::Answer { challenge, forgotten: false, mine, yours });
        liar.run_ms(&mut network, 20_000, 0..3, &[]);
        assert!(time_ms(&network) > old.date().0 + 2000, "the chain has not gone on");
        network.submit(2, &old, 0);
        carry_as_liar(&mut network, &mut liar, &old);
        assert_eq!(committed(&network), 0, "{lost}");
        let new = dated(&network, 1, time_ms(&network) + 10_000);
        carry_as_liar(&mut network, &mut liar, &new);
        assert_eq!(committed(&network), 1, "{lost}");
    }
}

/// As with the loss of everything above. But its process starts again just after its first vertex, and may find the note that it
/// wrote before it had any height. Returns how many commit of a draft that is long past its life.
fn committed_through_one_that_was_wiped_and_starts_again(keeps_notes: bool) -> usize {
    let (mut network, mut liar) = (Network::of(4), Liars::new(3..4));
    network.keeps_logs = true;
    (0..3).for_each(|id| network.start(id));
    liar.run_ms(&mut network, 3000, 0..3, &[]);
    take_ahead_without_2(&mut network, &mut liar);
    run_without_2(&mut network, &mut liar, 1000);
    let old = dated(&network, 0, time_ms(&network) + 60_000);
    network.fast.clear();
    network.freeze_ms(AHEAD_MS);
    network.link(2, true);
    let (challenge, mine, yours) = ([1; 8], None, None);
    let answer = Message::Answer { challenge, forgotten: false, mine, yours };
    network.start_damaged(0, Vec::clear);
    network.say(3, 0, answer.clone());
    while network.status(0).proposals < 2 {
        assert!(network.now_ms() < 200_000, "it has not signed again");
        liar.run_ms(&mut network, 10, 0..3, &[]);
    }
    network.keeps_notes = keeps_notes;
    network.start_damaged(0, |_| ());
    network.say(3, 0, answer);
    liar.run_ms(&mut network, 20_000, 0..3, &[]);
    assert!(time_ms(&network) > old.date().0 + 2000, "the chain has not gone on");
    network.submit(2, &old, 0);
    carry_as_liar(&mut network, &mut liar, &old);
    committed(&network)
}

#[test]
fn no_note_lets_a_draft_through_one_that_was_wiped_and_soon_starts_again() {
    assert_eq!(committed_through_one_that_was_wiped_and_starts_again(false), 0, "with no note");
    let committed = committed_through_one_that_was_wiped_and_starts_again(true);
    assert_eq!(committed, 0, "with its note");
}

/// The same at any moment of its recovery, and from a copy of its folder too.
#[test]
fn no_note_lets_a_draft_through_one_that_has_lost_its_log_whenever_it_starts_again() {
    let mut late = Vec::new();
    for (is_wiped, up_ms) in [true, false].into_iter().flat_map(|it| UP_MS.map(|ms| (it, ms))) {
        let (mut network, mut liar) = (Network::of(4), Liars::new(3..4));
        (network.keeps_logs, network.keeps_notes) = (true, true);
        (0..3).for_each(|id| network.start(id));
        liar.run_ms(&mut network, 3000, 0..3, &[]);
        let (mut kept, mut notes) = (0, network.notes.clone());
        network.start_damaged(0, |log| kept = log.len());
        liar.run_ms(&mut network, 3000, 0..3, &[]);
        take_ahead_without_2(&mut network, &mut liar);
        run_without_2(&mut network, &mut liar, 1000);
        let old = dated(&network, 0, time_ms(&network) + 60_000);
        network.fast.clear();
        network.freeze_ms(AHEAD_MS);
        if is_wiped {
            (kept, notes) = (0, Default::default());
        }
        network.notes = notes;
        network.link(2, true);
        for (kept, ms) in [(kept, up_ms), (usize::MAX, 20_000)] {
            let (challenge, mine, yours) = ([1; 8], None, None);
            network.start_damaged(0, |log| log.truncate(kept));
            network.say(3, 0, Message::Answer { challenge, forgotten: false, mine, yours });
            liar.run_ms(&mut network, ms, 0..3, &[]);
        }
        assert!(time_ms(&network) > old.date().0 + 2000, "{is_wiped}, {up_ms}: it has not gone on");
        network.submit(2, &old, 0);
        carry_as_liar(&mut network, &mut liar, &old);
        late.extend((committed(&network) > 0).then_some((is_wiped, up_ms)));
    }
    assert_eq!(late, []);
}

const UP_MS: [u64; 12] = [0, 10, 20, 50, 100, 200, 300, 400, 600, 900, 1500, 2500];

//! A quorum must acknowledge a draft, so one that knows its true age is among them.

use tidewater_consensus::ParcelId;

use super::*;

/// Takes the chain's time ahead with these clocks and the liars' word, until it `is_ahead`.
fn take_ahead(network: &mut Network, liars: &mut Liars, is_ahead: impl Fn(&Network) -> bool) {
    network.fast.extend((0..3).map(|id| (id, AHEAD_MS)));
    while !is_ahead(network) {
        assert!(network.now_ms() < 60_000, "the time has not gone ahead");
        let time = Timestamp(network.now_ms() + AHEAD_MS);
        for id in liars.ids.clone() {
            network.tell(id, 0..3, Message::Time { earliest: time, latest: time });
        }
        liars.run_ms(network, 100, 0..liars.ids.start, &[]);
    }
}

/// The first liar carries the draft, and all of them acknowledge its parcel by what `name` makes of its id.
fn carry_as_liars(
    network: &mut Network,
    liars: &mut Liars,
    draft: &Batch,
    name: impl Fn(ParcelId) -> ParcelId,
) {
    let (first, honest) = (liars.ids.start, 0..liars.ids.start);
    let parcel = network.parcel(liars.round + 1, first, &[draft.bytes().clone()]);
    network.tell(first, honest.clone(), Message::Parcel(parcel.clone()));
    liars.run_ms(network, 5000, honest, &[name(parcel.id().unwrap())]);
}

fn cut_off(network: &mut Network, liars: &mut Liars, ids: [u16; 2]) {
    (0..5).for_each(|id| network.link(id, true));
    ids.iter().for_each(|&id| network.link(id, false));
    liars.passed_over = ids.map(ValidatorId).into_iter().collect();
}

/// Validators 3 and 4 are cut off while the time is ahead, for over 32 rounds, and for the stall that follows. Then 1 and 2
/// are, so only validator 0 can report the loss. The draft is of 60 s, and over 100 s old.
fn with_one_witness_left(after_the_stall: impl FnOnce(&mut Network)) -> (Network, Batch, Liars) {
    let (mut network, mut liars) = (Network::of(7), Liars::new(5..7));
    network.keeps_logs = true;
    (0..5).for_each(|id| network.start(id));
    liars.run_ms(&mut network, 3000, 0..5, &[]);
    cut_off(&mut network, &mut liars, [3, 4]);
    take_ahead(&mut network, &mut liars, |network| time_ms(network) >= AHEAD_MS);
    liars.run_ms(&mut network, 5000, 0..5, &[]);
    let old = dated(&network, 0, time_ms(&network) + 60_000);
    network.fast.clear();
    network.freeze_ms(AHEAD_MS);
    after_the_stall(&mut network);
    cut_off(&mut network, &mut liars, [1, 2]);
    let stalled_at = network.height(0);
    for id in 5..7 {
        let (challenge, mine, yours) = ([1; 8], None, None);
        network.say(id, 0, Message::Answer { challenge, forgotten: false, mine, yours });
    }
    while network.height(3) < stalled_at + 40 {
        assert!(time_ms(&network) < old.date().0 + 40_000 && network.now_ms() < 200_000);
        liars.run_ms(&mut network, 100, 0..5, &[]);
    }
    (network, old, liars)
}

#[test]
fn two_that_were_cut_off_do_not_help_liars_to_an_old_draft_when_the_others_are_cut_off_in_turn() {
    let (mut network, old, mut liars) = with_one_witness_left(|_| ());
    carry_as_liars(&mut network, &mut liars, &old, |id| id);
    assert_eq!(committed(&network), 0);
    carry_as_liars(&mut network, &mut liars, &old, |id| ParcelId { has_draft: false, ..id });
    assert_eq!(committed(&network), 0, "under a false id");
    let new = dated(&network, 1, time_ms(&network) + 10_000);
    carry_as_liars(&mut network, &mut liars, &new, |id| id);
    assert_eq!(committed(&network), 1);
}

#[test]
fn nor_do_they_when_the_process_of_the_only_witness_has_started_again() {
    for doubts_notes in [false, true] {
        let (mut network, old, mut liars) = with_one_witness_left(|network| {
            (network.keeps_notes, network.doubts_notes) = (true, doubts_notes);
            network.start_damaged(0, |_| ());
        });
        carry_as_liars(&mut network, &mut liars, &old, |id| id);
        assert_eq!(committed(&network), 0, "doubts its note: {doubts_notes}");
    }
}

/// To the three it is just as if the chain had stopped for a moment, 1 and 2 were dead, and nobody lied.
#[test]
#[should_panic(expected = "known issue A7")]
fn nor_do_they_when_the_machine_of_the_only_witness_has_started_again() {
    let (mut network, old, mut liars) = with_one_witness_left(|it| it.start_damaged(0, |_| ()));
    carry_as_liars(&mut network, &mut liars, &old, |id| id);
    assert_eq!(committed(&network), 0, "known issue A7");
}

/// It has run on since the stall, so it knows of the loss. But its report alone records nothing.
#[test]
fn nor_do_they_when_that_machine_starts_again_later_and_its_note_has_reached_the_disk() {
    for (flushes_notes, commits) in [(false, 1), (true, 0)] {
        let (mut network, old, mut liars) = with_one_witness_left(|_| ());
        network.flushes_notes = flushes_notes;
        network.start_damaged(0, |_| ());
        (1..3).for_each(|id| network.cut(0, id));
        for id in 5..7 {
            let (challenge, mine, yours) = ([1; 8], None, None);
            network.say(id, 0, Message::Answer { challenge, forgotten: false, mine, yours });
        }
        liars.run_ms(&mut network, 5000, 0..5, &[]);
        carry_as_liars(&mut network, &mut liars, &old, |id| id);
        assert_eq!(committed(&network), commits);
        let new = dated(&network, 1, time_ms(&network) + 10_000);
        carry_as_liars(&mut network, &mut liars, &new, |id| id);
        assert_eq!(committed(&network), commits + 1);
    }
}

/// Validator 0 starts again with only the last note that it synced.
fn cut_the_power(network: &mut Network, liars: &mut Liars) {
    network.notes.remove(&0);
    network.notes.extend(network.synced_notes[&0].last().map(|&note| (0, note)));
    network.flushes_notes = true;
    network.start_damaged(0, |_| ());
    (1..3).for_each(|id| network.cut(0, id));
    for id in 5..7 {
        let (challenge, mine, yours) = ([1; 8], None, None);
        network.say(id, 0, Message::Answer { challenge, forgotten: false, mine, yours });
    }
    liars.run_ms(network, 5000, 0..5, &[]);
}

#[test]
fn nor_do_they_when_that_machine_loses_power_later_and_with_it_all_that_was_not_synced() {
    for cuts in 1..=2 {
        let (mut network, old, mut liars) = with_one_witness_left(|_| ());
        (0..cuts).for_each(|_| cut_the_power(&mut network, &mut liars));
        carry_as_liars(&mut network, &mut liars, &old, |id| id);
        assert_eq!(committed(&network), 0);
        let new = dated(&network, 1, time_ms(&network) + 10_000);
        carry_as_liars(&mut network, &mut liars, &new, |id| id);
        assert_eq!(committed(&network), 1);
    }
}

/// The draft is of 115 s. It runs out after the loss of 100 s was noted, and is over 130 s old.
#[test]
#[should_panic(expected = "known issue A7")]
fn nor_with_a_draft_that_ran_out_only_after_the_last_note_that_reached_the_disk() {
    for cuts in [false, true] {
        let (mut network, old, mut liars) = with_one_witness_left(|_| ());
        let old = dated_at(&network, 0, old.date().0, old.date().0 + 115_000);
        liars.run_ms(&mut network, 30_000, 0..5, &[]);
        if cuts {
            cut_the_power(&mut network, &mut liars);
        }
        carry_as_liars(&mut network, &mut liars, &old, |id| id);
        assert!(cuts || committed(&network) == 0);
        assert_eq!(committed(&network), 0, "known issue A7");
    }
}

#[test]
fn no_note_is_synced_in_ordinary_rounds_nor_again_for_the_same_loss() {
    for fast_ms in [0, 1900, 100_000] {
        let (mut network, mut liar) = (Network::of(4), Liars::new(3..4));
        (0..3).for_each(|id| network.start(id));
        liar.run_ms(&mut network, 3000, 0..3, &[]);
        network.fast.insert(1, fast_ms);
        liar.run_ms(&mut network, 30_000, 0..3, &[]);
        assert!(network.synced_notes.values().all(Vec::is_empty), "{:?}", network.synced_notes);
    }
    let (mut network, _, mut liars) = with_one_witness_left(|_| ());
    let synced = network.synced_notes[&0].len();
    liars.run_ms(&mut network, 30_000, 0..5, &[]);
    assert!(synced > 0 && network.synced_notes[&0].len() == synced);
}

/// Once the clocks have caught up the syncs end. The last of them is then a stale spare, which all may read at once.
#[test]
fn a_time_that_stands_still_syncs_a_note_a_second_and_a_stale_one_ends_no_later_draft() {
    let (mut network, mut liar) = (Network::of(4), Liars::new(3..4));
    network.keeps_logs = true;
    (0..3).for_each(|id| network.start(id));
    liar.run_ms(&mut network, 3000, 0..3, &[]);
    take_ahead(&mut network, &mut liar, |network| time_ms(network) >= AHEAD_MS);
    network.fast.clear();
    let mut syncs_in = |network: &mut Network, ms| {
        let before = network.synced_notes[&0].len();
        liar.run_ms(network, ms, 0..3, &[]);
        network.synced_notes[&0].len() - before
    };
    let syncs = syncs_in(&mut network, 20_000);
    assert!((1..=20).contains(&syncs), "{syncs}");
    network.freeze_ms(AHEAD_MS);
    syncs_in(&mut network, 10_000);
    assert_eq!(syncs_in(&mut network, 10_000), 0);

    network.flushes_notes = true;
    for id in 0..3 {
        let spare = *network.synced_notes[&id].last().unwrap();
        assert!(spare.0 > Timestamp(time_ms(&network) + 60_000));
        network.notes.insert(id, spare);
        network.start_damaged(id, |_| ());
        let (challenge, mine, yours) = ([1; 8], None, None);
        network.say(3, id, Message::Answer { challenge, forgotten: false, mine, yours });
    }
    syncs_in(&mut network, 15_000);
    assert_eq!(syncs_in(&mut network, 10_000), 0);
    let new = dated(&network, 1, time_ms(&network) + 10_000);
    carry_as_liars(&mut network, &mut liar, &new, |id| id);
    assert_eq!(committed(&network), 1);
}

/// Only validator 0 executes the first heights that are ahead. With its signature the liar alone has their certificates.
#[test]
fn a_draft_does_not_commit_late_if_only_liars_could_certify_that_the_time_went_ahead() {
    let (mut network, mut liar) = (Network::of(4), Liars::new(3..4));
    (0..3).for_each(|id| network.start(id));
    liar.run_ms(&mut network, 3000, 0..3, &[]);
    network.stuck.extend(1..3);
    let stamp = |network: &Network| {
        let last = network.proposed.values().rev().find_map(|round| round.get(&0));
        last.unwrap().0.timestamp().0
    };
    take_ahead(&mut network, &mut liar, |network| stamp(network) >= AHEAD_MS);
    let date = stamp(&network);
    liar.run_ms(&mut network, 1000, 0..3, &[]);
    assert!(time_ms(&network) < AHEAD_MS);
    let signed = network.status(0).ordered_height;
    network.fast.clear();
    network.freeze_ms(AHEAD_MS);
    network.stuck.clear();
    liar.run_ms(&mut network, 200, 0..3, &[]);
    assert!(network.record(0, signed).header().timestamp.0 >= date);
    let old = dated_at(&network, 0, date, date + 20_000);
    carry_as_liars(&mut network, &mut liar, &old, |id| id);
    assert_eq!(committed(&network), 0);
}

/// The same with clocks that are fast from the start, so that no leap is reported.
#[test]
fn nor_if_only_liars_could_certify_a_time_that_was_ahead_from_the_start() {
    let (mut network, mut liar) = (Network::of(4), Liars::new(3..4));
    network.fast.extend((0..3).map(|id| (id, AHEAD_MS)));
    network.stuck.extend(1..3);
    (0..3).for_each(|id| network.start(id));
    liar.run_ms(&mut network, 3000, 0..3, &[]);
    assert!((0..3).all(|id| network.height(id) == 0));
    let signed = network.status(0).ordered_height;
    network.fast.clear();
    network.freeze_ms(AHEAD_MS);
    network.stuck.clear();
    liar.run_ms(&mut network, 200, 0..3, &[]);
    let date = network.record(0, signed).header().timestamp.0;
    let old = dated_at(&network, 0, date, date + 20_000);
    carry_as_liars(&mut network, &mut liar, &old, |id| id);
    assert_eq!(committed(&network), 0);
}

#[test]
fn drafts_commit_beside_f_that_are_dead_or_acknowledge_nothing() {
    for (size, lie) in [5, 7, 9, 13].into_iter().flat_map(|size| [(size, false), (size, true)]) {
        let mut network = Network::of(size);
        let honest = network.chain.committee().quorum() as u16;
        let mut liars = Liars::new(honest..if lie { size } else { honest });
        (0..honest).for_each(|id| network.start(id));
        liars.run_ms(&mut network, 3000, 0..honest, &[]);
        for id in 0..honest {
            let until = time_ms(&network) + 10_000;
            network.submit(id, &dated(&network, 1 + u64::from(id), until), 0);
            network.submit(id, &network.batch(id.into(), until, &[Transaction::Noop {}]), 0);
        }
        liars.run_ms(&mut network, 1000, 0..honest, &[]);
        assert_eq!(committed(&network), 2 * usize::from(honest), "{size} validators, lie: {lie}");
    }
}

/// The liars acknowledge nothing, and validator 4 is away. That leaves enough for a plain batch, and too few for a draft.
#[test]
fn drafts_that_lack_a_quorum_hold_up_no_plain_batch_and_commit_once_there_is_one() {
    let (mut network, mut liars) = (Network::of(7), Liars::new(5..7));
    (0..5).for_each(|id| network.start(id));
    liars.run_ms(&mut network, 3000, 0..5, &[]);
    network.link(4, false);
    liars.passed_over.insert(ValidatorId(4));
    liars.run_ms(&mut network, 3000, 0..5, &[]);
    for turn in 0..10 {
        let until = time_ms(&network) + 60_000;
        network.submit(0, &dated(&network, 1 + turn, until), 0);
        network.submit(0, &network.batch(turn, until, &[Transaction::Noop {}]), 0);
        liars.run_ms(&mut network, 1200, 0..5, &[]);
        assert_eq!(committed(&network) as u64, turn + 1);
    }
    network.link(4, true);
    liars.passed_over = ValidatorSet::EMPTY;
    liars.run_ms(&mut network, 10_000, 0..5, &[]);
    assert_eq!(committed(&network), 20);
}

/// The liars keep the rounds quick and acknowledge nothing, and validator 4 is `far_ms` from everyone. Returns how many
/// of a draft and three plain batches after it commit in 40 s.
fn committed_beside_a_far_validator(far_ms: u64) -> usize {
    let (mut network, mut liars) = (Network::of(7), Liars::new(5..7));
    (0..5).for_each(|id| network.start(id));
    liars.run_ms(&mut network, 3000, 0..5, &[]);
    network.far.insert(4, far_ms);
    liars.passed_over.insert(ValidatorId(4));
    liars.run_ms(&mut network, 10_000, 0..5, &[]);
    let until = time_ms(&network) + 600_000;
    network.submit(0, &dated(&network, 1, until), 0);
    for nonce in 0..3 {
        liars.run_ms(&mut network, 10_000, 0..5, &[]);
        network.submit(0, &network.batch(nonce, until, &[Transaction::Noop {}]), 0);
    }
    liars.run_ms(&mut network, 10_000, 0..5, &[]);
    committed(&network)
}

#[test]
#[should_panic(expected = "known issue far-validator-keeps-drafts-out")]
fn a_draft_commits_beside_liars_and_an_honest_validator_that_is_seconds_away() {
    assert_eq!(committed_beside_a_far_validator(800), 4);
    let committed = committed_beside_a_far_validator(2500);
    assert!(committed >= 3, "plain batches are held up too");
    assert_eq!(committed, 4, "known issue far-validator-keeps-drafts-out");
}

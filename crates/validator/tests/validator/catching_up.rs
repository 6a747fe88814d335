//! A validator that is behind becomes current promptly, whoever it happens to ask.

use tidewater_types::protocol::MAX_HEIGHT_WEIGHT;
use tidewater_types::{
    AccountId, CertifiedHeader, Height, Outline, Posting, Protocol, Round, Transaction, Wire,
};
use tidewater_validator::{Answer, Chunk, Message, Reply, Tuning};

use crate::liars::Liars;
use crate::network::{Network, first_height};

#[test]
fn a_silent_source_does_not_hold_things_up_for_longer_each_time() {
    let (liar, absentee) = (5, 6);
    let mut network = Network::of(7);
    (0..5).chain([absentee]).for_each(|id| network.start(id));
    let boast = Message::Progress { height: Height(u64::MAX), round: Round(0) };

    for absence in 1..=5 {
        network.link(absentee, false);
        network.run_ms(12_000);
        let missed = network.status(0).certified_height;
        network.link(absentee, true);
        network.run_ms_with(3000, |network| network.say(liar, absentee, boast.clone()));
        assert!(network.status(absentee).certified_height >= missed, "after absence {absence}");
    }
}

#[test]
fn an_archive_never_skips_history_by_a_checkpoint() {
    for archive in [false, true] {
        let protocol = Protocol { checkpoint_heights: 300, ..Protocol::default() };
        let mut network = Network::with_protocol(4, protocol);
        network.archive = archive;
        (0..3).for_each(|id| network.start(id));
        network.run_ms(40_000);
        let far_ahead = network.status(0).certified_height;
        network.start(3);
        network.run_ms(2000);
        assert!(network.status(3).certified_height > far_ahead);
        assert_eq!(network.checkpoint_asked_for, !archive);
        assert_eq!(network.records(3).zip(1..).all(|(it, at)| it.height().0 == at), archive);
    }
}

/// It would be logged, and then be part of every receipt of its height.
#[test]
fn a_certificate_padded_with_true_headers_is_refused() {
    let mut network = Network::of(4);
    (0..4).for_each(|id| network.start(id));
    network.run_ms(30_000);
    let by_way_of = |last: u64| {
        let certified = |height| network.record(0, Height(height)).certified.clone();
        let mut certificate = certified(last).certificate.clone();
        certificate.descendants.splice(..0, (2..=last).map(|height| certified(height).header));
        CertifiedHeader { header: certified(1).header, certificate }.verify(&network.chain)
    };
    assert!(by_way_of(10).is_ok());
    assert!(by_way_of(200).is_err());
}

/// A height as heavy as any genesis allows is ordered while one validator is away. Thirteen others
/// then leave, and the remaining 27 are exactly a quorum.
#[test]
fn the_heaviest_height_is_fetched() {
    // The absentee is a leader. With no backup, a height must take two rounds' acknowledgements.
    let protocol =
        Protocol { height_weight: MAX_HEIGHT_WEIGHT, anchors_per_round: 1, ..Protocol::default() };
    let (absentee, mut network) = (10, Network::with_protocol(40, protocol));
    let plenty = 1 << 30;
    network.tuning = Tuning {
        queue_bytes: plenty,
        venue_window: plenty,
        uplink_mbit: plenty as u64,
        window_weight: plenty,
        step_weight: plenty,
        ..network.tuning
    };
    (0..40).for_each(|id| network.start(id));
    network.run_ms(2050);

    network.link(absentee, false);
    let posting = |account| Posting { account: AccountId(account), delta: i64::MAX };
    let wide = [Transaction::Settle((0..14_000).map(posting).collect())];
    for (nonce, carrier) in (0..624).zip((0..40).filter(|id| *id != absentee).cycle()) {
        network.submit(carrier, &network.batch(nonce, u64::MAX, &wide), 0);
    }
    network.run_ms(2000);
    let largest = network.records(0).map(|record| record.encode().len()).max().unwrap();
    assert!(largest > 48_000_000, "the largest height has only {largest} bytes");

    network.link(absentee, true);
    (27..40).for_each(|id| network.link(id, false));
    network.run_ms(1000);
    let before = network.height(0);
    network.run_ms(40_000);
    assert!(network.height(0) > before + 100, "the chain has stopped");
    assert!(network.height(absentee) > before);
}

/// Only one honest validator gets a parcel. With the liar's signatures it certifies that height and
/// goes on, until all that it has left is a checkpoint. The liar then falls silent.
#[test]
fn a_checkpoint_is_taken_from_the_only_honest_validator_that_is_ahead() {
    let protocol =
        Protocol { checkpoint_heights: 64, extra_acks_percent: 0, ..Protocol::default() };
    let (holder, liar, mut network) = (0, 3, Network::with_protocol(4, protocol));
    (network.pruning, network.starved) = (true, [1, 2].into());
    (0..4).for_each(|id| network.start(id));
    network.run_ms(1000);
    network.submit(liar, &network.batch(0, u64::MAX, &[Transaction::Noop {}]), 0);
    network.run_ms(12_000);
    assert!(network.height(holder) > 64 && network.height(1) < 64);

    network.link(liar, false);
    network.starved.clear();
    let before = network.height(holder);
    network.run_ms(60_000);
    assert!(network.height(1) > before + 100, "the chain has stopped");
}

/// The liar begins each height truly, with its certified header.
#[test]
fn a_length_that_the_certified_header_does_not_bear_out_is_not_believed() {
    let (liar, absentee, mut network) = (5, 6, Network::of(7));
    (0..5).for_each(|id| network.start(id));
    network.run_ms(10_000);
    network.start(absentee);
    (0..5).for_each(|id| network.cut(id, absentee));
    let boast = Message::Progress { height: Height(u64::MAX), round: Round(0) };
    let mut asked = Vec::new();
    network.run_ms_with(30_000, |network| {
        network.say(liar, absentee, boast.clone());
        for (_, _, request) in network.history_requests() {
            let Some(height) = first_height(&request) else { continue };
            let certified = network.record(0, height).certified.clone();
            let outline = Outline::of(&vec![0; 60 << 20]);
            let answers = vec![Answer::Outlined { certified, outline, first: Default::default() }];
            network.say(liar, absentee, Message::Reply(Reply::of(request.id, answers)));
            asked.extend(request.chunks);
        }
    });
    assert!(!asked.is_empty() && asked.iter().all(|chunk| matches!(chunk, Chunk::Item(_))));
}

/// One validator returns to find its heights pruned. The liar then leaves for good, and the other
/// three are exactly a quorum.
fn the_chain_resumes_after_an_absence(liar: u16, absent_ms: u64, boasts: bool) -> bool {
    let protocol = Protocol { checkpoint_heights: 64, ..Protocol::default() };
    let (absentee, mut network) = (0, Network::with_protocol(4, protocol));
    network.pruning = true;
    (0..4).for_each(|id| network.start(id));
    network.run_ms(1000);
    network.link(absentee, false);
    network.run_ms(absent_ms);

    network.link(absentee, true);
    if boasts {
        network.boasters.insert(liar);
        network.run_ms(2000);
    }
    network.link(liar, false);
    let witness = 1 + liar % 3;
    let before = network.height(witness);
    network.run_ms(20_000);
    network.height(witness) > before + 100
}

/// The liars and absences after which the chain does not resume.
fn absences_that_halt(boasts: bool) -> Vec<(u16, u64)> {
    let cases = (1..4).flat_map(|liar| [9000, 15_000, 40_000].map(|ms| (liar, ms)));
    cases.filter(|&(liar, ms)| !the_chain_resumes_after_an_absence(liar, ms, boasts)).collect()
}

#[test]
fn pruned_heights_are_passed_by_a_checkpoint() {
    assert_eq!(absences_that_halt(false), []);
}

#[test]
fn a_checkpoint_that_a_departed_liar_began_is_finished_by_the_rest() {
    assert_eq!(absences_that_halt(true), []);
}

/// The liars stay, and serve the manifest but none of the pieces.
#[test]
fn liars_that_begin_a_checkpoint_and_keep_back_its_pieces_delay_nobody() {
    let protocol = Protocol { checkpoint_heights: 64, ..Protocol::default() };
    for absentee in [0, 4, 6] {
        let mut network = Network::with_protocol(10, protocol);
        network.pruning = true;
        (0..10).for_each(|id| network.start(id));
        network.run_ms(1000);
        network.link(absentee, false);
        network.run_ms(15_000);

        let missed = network.height(5);
        network.boasters.extend([7, 8, 9]);
        network.link(absentee, true);
        network.run_ms(3000);
        assert!(network.height(absentee) >= missed, "validator {absentee}");
    }
}

/// More than `f` peers lack it, and the liars serve only its manifest.
#[test]
fn a_checkpoint_that_one_honest_validator_holds_is_found_among_the_liars() {
    let protocol = Protocol { checkpoint_heights: 64, ..Protocol::default() };
    let (absentee, mut network) = (0, Network::with_protocol(7, protocol));
    network.pruning = true;
    (0..7).for_each(|id| network.start(id));
    network.run_ms(1000);
    network.link(absentee, false);
    network.run_ms(15_000);

    let missed = network.height(1);
    network.boasters.extend([5, 6]);
    (2..5).for_each(|id| network.lose_checkpoint(id));
    network.link(absentee, true);
    network.run_ms(10_000);
    assert!(network.height(absentee) >= missed);
}

/// Replays take no positions, and a few heights can hold any number of them.
#[test]
fn batches_that_are_dropped_bring_the_next_checkpoint_closer() {
    let protocol = Protocol { checkpoint_transactions: 16 << 10, ..Protocol::default() };
    let (mut network, mut liars) = (Network::with_protocol(4, protocol), Liars::new(3..4));
    (0..3).for_each(|id| network.start(id));
    let load = [network.replay()];
    network.run_ms_with(10_000, |network| {
        if liars.propose(network, 0..3, &[]) {
            network.tell(3, 0..3, Message::Parcel(network.parcel(liars.round, 3, &load)));
        }
        let since = network.records(0).filter(|one| Some(one.height()) > network.checkpoint(0));
        let batches = since.flat_map(|record| &record.batches);
        assert!(batches.map(|batch| batch.bytes().len()).sum::<usize>() < 3 << 20);
    });
    network.run_ms(1000);
    assert!(network.batches_ordered(0) > 50);
    assert!((0..3).all(|id| network.checkpoint(id) == network.checkpoint(0)));
}

/// The store names what it lacks once a second. Of the six peers, only one still has the heights.
#[test]
fn lost_heights_are_fetched_from_the_one_peer_that_holds_them() {
    let (lost, mut network) = (Height(5)..=Height(9), Network::of(7));
    network.archive = true;
    (0..5).for_each(|id| network.start(id));
    network.run_ms(10_000);
    let mut forged = network.record(0, Height(5)).clone();
    forged.resume = network.record(0, Height(6)).resume.clone();
    (1..4).for_each(|id| network.forget_heights(id, &lost));

    for _second in 0..6 {
        network.forget_heights(0, &lost);
        network.mend(0, lost.clone());
        network.run_ms_with(1000, |network| {
            for (from, liar, request) in network.history_requests() {
                network.reply(liar, from, &request, Some(forged.encode()));
            }
        });
    }
    let headers =
        |id| Vec::from_iter(network.records(id).take(20).map(|one| (*one.header(), &one.resume)));
    assert_eq!(headers(0), headers(4));
}

/// Otherwise the two would never be compared, and a divergence at that height would go unnoticed.
#[test]
fn a_peers_copy_of_a_height_that_is_being_executed_here_waits_for_the_result() {
    let mut source = Network::of(4);
    (0..4).for_each(|id| source.start(id));
    source.run_ms(1000);
    let (mut network, bytes) = (Network::of(4), source.record(1, Height(1)).encode());
    network.stuck.insert(0);
    network.start_holding(0, &Vec::from_iter((1..=4).flat_map(|round| source.proposals(round))));
    network.say(1, 0, Message::Progress { height: Height(1), round: Round(0) });
    network.run_ms(700);
    let (.., request) = network.history_requests().remove(0);
    network.reply(1, 0, &request, Some(bytes));
    network.run_ms(100);
    assert!(network.status(0).ordered_height.0 > 0 && network.height(0) == 0);
    assert!(network.status(0).ordered_height == Height(1));
    network.stuck.clear();
    network.run_ms(20);
    assert_eq!(network.height(0), 1);
}

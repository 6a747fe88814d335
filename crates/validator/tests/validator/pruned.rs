//! The chain needs a validator whose next heights are pruned everywhere, and no further checkpoint will be made without it.

use std::ops::Range;

use tidewater_types::{Height, Kind, Protocol, Round, Transaction, ValidatorId, Wire};
use tidewater_validator::{HeaderSignature, Message};

use crate::liars::Liars;
use crate::network::{Network, first_height, key};

const CHECKPOINT: u64 = 64;

/// The victim is the last of the honest.
fn pruning_beside(ids: Range<u16>) -> (Network, Liars) {
    let protocol = Protocol { checkpoint_heights: CHECKPOINT, ..Protocol::default() };
    let mut network = Network::with_protocol(ids.end, protocol);
    network.pruning = true;
    (0..ids.start).for_each(|id| network.start(id));
    let mut liars = Liars::new(ids.clone());
    liars.passed_over.insert(ValidatorId(ids.start - 1));
    (network, liars)
}

/// The victim's graph is full. Each liar claims the height, and drops its link just before the request is overdue.
#[test]
fn requests_for_heights_leave_room_to_ask_for_a_checkpoint() {
    const VICTIM: u16 = 42;
    const LIARS: Range<u16> = 43..64;
    let (mut network, mut liars) = pruning_beside(LIARS);
    liars.run_ms(&mut network, 1000, 0..LIARS.start, &[]);
    network.starved.insert(VICTIM);
    network.submit(0, &network.batch(0, u64::MAX, &[Transaction::Noop {}]), 0);
    let is_stranded =
        |network: &Network| network.status(0).round > network.status(VICTIM).round + 1;
    while !is_stranded(&network) {
        liars.run_ms(&mut network, 50, 0..LIARS.start, &[]);
    }
    network.run_ms(1000);
    network.overhear();
    let stopped_at = network.height(0);
    assert!(network.height(VICTIM) < CHECKPOINT && stopped_at > 2 * CHECKPOINT);

    let claim = Message::Progress { height: Height(stopped_at), round: Round(0) };
    let mut play = |network: &mut Network| {
        network.overhear();
        for liar in LIARS {
            match (network.now_ms() / 10 + 4 * u64::from(liar)) % 84 {
                0 => network.set_link(VICTIM, liar, false),
                1 => {
                    network.set_link(VICTIM, liar, true);
                    network.say(liar, VICTIM, claim.clone());
                }
                _ => {}
            }
        }
    };
    network.run_ms_with(10_000, &mut play);
    assert!(network.height(VICTIM) < CHECKPOINT);
    assert!(network.height(0) == stopped_at);
    network.starved.clear();
    assert!((0..300).any(|_| {
        network.run_ms_with(1000, &mut play);
        network.height(VICTIM) > stopped_at + 4
    }));
}

/// The victim has executed the checkpoint's height, and little more. Everyone else has that height certified by a later header.
#[test]
fn a_checkpoint_is_taken_whose_certificate_rests_on_a_height_that_cannot_be_computed() {
    const VICTIM: u16 = 6;
    const LIARS: Range<u16> = 7..10;
    let (mut network, mut liars) = pruning_beside(LIARS);
    while network.height(0) < CHECKPOINT - 4 {
        liars.run_ms(&mut network, 10, 0..LIARS.start, &[]);
    }
    network.stuck.extend(0..VICTIM);
    while network.status(VICTIM).ordered_height.0 < CHECKPOINT {
        liars.run_ms(&mut network, 10, 0..LIARS.start, &[]);
    }
    liars.run_ms(&mut network, 100, 0..LIARS.start, &[]);
    network.link(VICTIM, false);
    liars.run_ms(&mut network, 400, 0..VICTIM, &[]);

    // One goes first, and the liars sign only its last header.
    network.stuck.remove(&0);
    network.run_ms(300);
    let signed =
        network.overhear().into_iter().rev().find_map(|(from, _, message)| match message {
            Message::Signature(signed) if from == 0 => Some(signed),
            _ => None,
        });
    let signed = signed.unwrap();
    for liar in LIARS {
        let signature = key(liar).sign(Kind::Header, &network.chain, signed.digest);
        network.tell(liar, 0..VICTIM, Message::Signature(HeaderSignature { signature, ..signed }));
    }
    network.stuck.clear();
    while network.height(0) < CHECKPOINT + 50 {
        liars.run_ms(&mut network, 100, 0..VICTIM, &[]);
    }
    network.run_ms(1000);
    let stopped_at = network.height(0);
    assert!(network.height(VICTIM) < CHECKPOINT && stopped_at < 2 * CHECKPOINT);

    network.link(VICTIM, true);
    assert!((0..3000).any(|_| {
        network.run_ms(100);
        network.overhear();
        network.height(0) > stopped_at + 4
    }));
    assert_eq!(network.checkpoint(VICTIM), Some(Height(CHECKPOINT)));
    network.run_ms(10_000);
    assert!(network.checkpoint(VICTIM) > Some(Height(CHECKPOINT)));
}

/// One honest validator executes a height, and only the liar gets that signature. The liar serves its
/// checkpoint at once, so that the rest would pass the height by that. The first is away meanwhile,
/// and would come back to a later checkpoint. Until then large messages do not reach the archive.
/// Nobody prunes.
fn offered_a_way_past_a_height() -> (Network, Height) {
    let protocol =
        Protocol { checkpoint_heights: 32, extra_acks_percent: 0, ..Protocol::default() };
    let (signer, other, archive, liar) = (0, 1, 2, 3);
    let mut network = Network::with_protocol(4, protocol);
    for id in 0..4 {
        network.archive = id == archive;
        network.start(id);
    }
    network.run_ms(1000);
    network.starved = [other, archive].into();
    network.stuck.insert(liar);
    network.submit(liar, &network.batch(0, u64::MAX, &[Transaction::Noop {}]), 0);
    network.run_ms(1000);
    network.boasters.insert(liar);
    network.starved.insert(signer);
    network.stuck.clear();
    while network.height(liar) < 56 {
        network.run_ms(100);
    }
    let unlogged = Height(network.height(signer) + 1);
    assert!(unlogged.0 < 32);

    network.link(signer, false);
    network.forget_heights(liar, &(Height(1)..=Height(32)));
    network.boasters.clear();
    network.run_ms(1000);
    let shown = network.records(liar).next_back().unwrap().certified.clone();
    network.say(liar, other, Message::Witness(shown));
    network.starved.remove(&other);
    let until_ms = network.now_ms() + 120_000;
    while network.height(other) < 100 && network.now_ms() < until_ms {
        network.run_ms(100);
    }
    let is_logged = (0..3).flat_map(|id| network.records(id)).any(|it| it.height() == unlogged);
    assert!(is_logged || network.height(other) < unlogged.0, "it has passed a height in no log");
    network.link(liar, false);
    network.link(signer, true);
    network.cut(signer, liar);
    network.starved.remove(&signer);
    network.run_ms(20_000);
    network.starved.clear();
    network.run_ms(300_000);
    assert!(network.height(signer) >= 100);
    (network, unlogged)
}

#[test]
fn an_archive_gets_a_height_that_a_liar_would_have_the_rest_pass_by_checkpoints() {
    let (network, _) = offered_a_way_past_a_height();
    assert!(network.height(2) >= 100);
    assert!(network.records(2).zip(1..).all(|(record, at)| record.height().0 == at));
}

#[test]
fn some_honest_log_has_a_height_that_a_liar_would_have_all_pass_by_checkpoints() {
    let (network, unlogged) = offered_a_way_past_a_height();
    let is_logged = (0..3).flat_map(|id| network.records(id)).any(|it| it.height() == unlogged);
    assert!(is_logged);
}

/// Most have pruned the archive's first heights. The one honest holder is away for 80 s, and prunes them a minute after its
/// return. The liar serves one at a time. An archive that went on from a checkpoint meanwhile would not mend its gap in time.
#[test]
fn an_archive_gets_every_height_from_a_holder_that_was_away_and_then_prunes() {
    let (holder, archive, liar) = (4, 5, 6);
    let mut network =
        Network::with_protocol(7, Protocol { checkpoint_heights: 32, ..Protocol::default() });
    (0..archive).for_each(|id| network.start(id));
    while network.height(holder) < 240 {
        network.run_ms(100);
    }
    let old = Height(1)..=Height(200);
    let copies: Vec<_> = network.records(holder).map(|record| record.encode()).collect();
    (0..holder).for_each(|id| network.forget_heights(id, &old));
    network.archive = true;
    network.start(archive);
    network.link(holder, false);

    for second in 0..160 {
        match second {
            80 => network.link(holder, true),
            140 => network.forget_heights(holder, &old),
            _ => {}
        }
        // As the store does, once a second.
        let unbroken =
            network.records(archive).zip(1..).take_while(|(it, at)| it.height().0 == *at);
        let first_lacking = unbroken.count() as u64 + 1;
        if first_lacking < network.height(archive) {
            network.mend(archive, Height(first_lacking)..=Height(first_lacking + 255));
        }
        network.run_ms_with(1000, |network| {
            for (asker, _, request) in network.history_requests() {
                let bytes = first_height(&request).and_then(|at| copies.get(at.0 as usize - 1));
                network.reply(liar, asker, &request, bytes.cloned());
            }
        });
    }
    assert!(network.height(archive) > 240);
    assert_eq!(network.records(archive).filter(|it| old.contains(&it.height())).count(), 200);
}

/// The victim's first answers are lost. Each liar claims the heights, and drops its link just before the request is overdue.
/// The honest are asked only for later heights, which they have pruned too, and rest after saying so.
#[test]
fn the_honest_are_asked_for_the_next_height_although_they_lack_later_ones() {
    goes_on_beside_liars_that_drop_their_links(84, 4);
}

/// The same, in step with the honest peers' rests: more peers are sought only when none but liars are idle.
#[test]
fn the_honest_are_asked_for_the_next_height_although_liars_keep_in_step_with_their_rests() {
    goes_on_beside_liars_that_drop_their_links(108, 0);
}

/// Each does so once in a `period`, and `apart` from the next. Both are in hundredths of a second.
fn goes_on_beside_liars_that_drop_their_links(period: u64, apart: u64) {
    const VICTIM: u16 = 6;
    const LIARS: Range<u16> = 7..10;
    let (mut network, mut liars) = pruning_beside(LIARS);
    liars.run_ms(&mut network, 1000, 0..LIARS.start, &[]);
    network.link(VICTIM, false);
    while network.height(0) < 2 * CHECKPOINT + 30 {
        liars.run_ms(&mut network, 100, 0..VICTIM, &[]);
    }
    network.run_ms(1000);
    let stopped_at = network.height(0);

    let claim = Message::Progress { height: Height(stopped_at), round: Round(0) };
    let mut play = |network: &mut Network| {
        network.overhear();
        for liar in LIARS {
            match (network.now_ms() / 10 + apart * u64::from(liar)) % period {
                0 => network.set_link(VICTIM, liar, false),
                1 => {
                    network.set_link(VICTIM, liar, true);
                    network.say(liar, VICTIM, claim.clone());
                }
                _ => {}
            }
        }
    };
    network.link(VICTIM, true);
    network.starved.insert(VICTIM);
    network.run_ms_with(8000, &mut play);
    network.starved.clear();
    let goes_on = (0..300).any(|_| {
        network.run_ms_with(1000, &mut play);
        network.height(VICTIM) > stopped_at + 4
    });
    assert!(goes_on);
}

/// One archive was away while the others pruned, and the other has lost its disk.
#[test]
fn archives_vote_although_nobody_holds_the_heights_that_they_lack() {
    let protocol = Protocol { checkpoint_heights: CHECKPOINT, ..Protocol::default() };
    let mut network = Network::with_protocol(4, protocol);
    (network.pruning, network.archive) = (true, true);
    (0..4).for_each(|id| network.start(id));
    network.run_ms(1000);
    network.link(0, false);
    while network.height(2) < 4 * CHECKPOINT {
        network.run_ms(100);
    }
    network.salts.insert(1, [99; 8]);
    network.start_holding(1, &[]);
    network.link(0, true);
    network.run_ms(30_000);
    assert!((0..4).all(|id| network.height(id) > 5 * CHECKPOINT));
}

//! A full stock of twins is freed by what `f + 1` validators endorse, and by nothing else.

use std::ops::Range;

use tidewater_consensus::{Citation, Slot, Vertex};
use tidewater_types::{MAX_VALIDATORS, Round, ValidatorId};
use tidewater_validator::thresholds::twin_stock;
use tidewater_validator::{Message, Record, Words};

use crate::network::{Network, plain};

const LIARS: Range<u16> = 5..7;

/// Validator 0 of seven, which signs nothing. So nothing is collected.
fn stalled() -> Network {
    let mut network = Network::of(7);
    network.tuning.twins.burst = 256 << 10;
    network.start_holding(0, &[]);
    network
}

/// For so many seconds each sender relays new twins, and the `endorsers` endorse all that is asked of them that `is_theirs`.
/// Returns how many of each sender's were accepted.
fn flood(
    network: &mut Network,
    seconds: u64,
    senders: Range<u16>,
    endorsers: Range<u16>,
    is_theirs: impl Fn(Citation) -> bool,
) -> Vec<usize> {
    let mut sent = Vec::<(u16, Vertex)>::new();
    network.run_ms_with(seconds * 1000, |network| {
        for sender in senders.clone().flat_map(|sender| [sender; 4]) {
            let twin = network.vertex(1, sender, network.now_ms() << 20 | sent.len() as u64, &[]);
            network.say(sender, 0, Message::Relay(plain(&twin)));
            sent.push((sender, twin));
        }
        for (_, asked, message) in network.overhear() {
            if let Message::AskTwins(mut twins) = message
                && endorsers.contains(&asked)
            {
                twins.retain(|twin| is_theirs(*twin));
                network.say(asked, 0, Message::Endorsed(twins));
            }
        }
    });
    sent.retain(|(_, twin)| network.has_accepted(0, twin));
    senders.map(|id| sent.iter().filter(|(sender, _)| *sender == id).count()).collect()
}

/// One honest peer's stock is full too, so `f + 1` are.
#[test]
fn liars_alone_free_nothing_however_often_they_endorse() {
    let mut network = stalled();
    flood(&mut network, 2, 4..7, LIARS, |_| true);
    let stock = twin_stock(network.chain.committee(), &network.tuning);
    assert!((3 * stock..3 * stock + 3000).contains(&network.status(0).twin_bytes));
    assert_eq!(flood(&mut network, 4, 4..7, LIARS, |_| true), [0; 3]);
}

/// The liars' twins are more than one question holds, and sort before the others.
#[test]
fn what_enough_peers_endorse_frees_a_stock_beside_those_that_liars_keep_full() {
    let mut network = stalled();
    let held = flood(&mut network, 2, 1..4, 0..0, |_| true);
    assert!(held[0] > MAX_VALIDATORS);
    let more = flood(&mut network, 6, 1..4, 3..6, |twin| twin.slot.author.0 == 3);
    assert!(more[..2] == [0; 2] && more[2] > 2 * held[2], "{more:?} more, after {held:?}");
}

fn vouch(network: &mut Network, vouchers: Range<u16>, vertex: &Vertex) {
    let words = Words { echoes: Vec::new(), vouches: vec![vertex.citation()] };
    vouchers.for_each(|id| network.say(id, 0, Message::Words(words.clone())));
    network.run_ms(20);
}

/// With only `f + 1` honest holders, of which it is one, it would never hear enough.
#[test]
fn a_validator_needs_no_peers_word_for_what_it_endorses_itself() {
    let mut network = stalled();
    let twins = [0, 1].map(|twin| network.vertex(1, 6, twin, &[]));
    // They come one at a time, so that the second is the one that is charged for.
    for twin in &twins {
        network.say(6, 0, Message::Relay(plain(twin)));
        network.run_ms(10);
    }
    flood(&mut network, 2, 6..7, 0..0, |_| true);
    vouch(&mut network, 1..4, &twins[1]);
    assert_eq!(flood(&mut network, 2, 6..7, 0..0, |_| true), [1]);
}

/// Which of these validator 0 endorses when it is asked.
fn endorsed<const N: usize>(network: &mut Network, vertices: [&Vertex; N]) -> [bool; N] {
    network.overhear();
    network.say(1, 0, Message::AskTwins(vertices.map(Vertex::citation).to_vec()));
    network.run_ms(200);
    let answer = network.overhear().into_iter().find_map(|(.., message)| match message {
        Message::Endorsed(twins) => Some(twins),
        _ => None,
    });
    vertices.map(|vertex| answer.iter().flatten().any(|it| *it == vertex.citation()))
}

/// It cannot wait until that is delivered, since the asker may be too far behind to vouch.
#[test]
fn a_history_is_endorsed_once_an_honest_validator_has_vouched_for_it() {
    let mut network = Network::of(7);
    let first = network.round(1, 2..7, &[]);
    let (head, other) = (network.vertex(2, 6, 0, &first), network.vertex(1, 6, 1, &[]));
    network.start_holding(0, &[&first[..], &[head.clone(), other.clone()]].concat());
    vouch(&mut network, LIARS, &head);
    assert_eq!(endorsed(&mut network, [&head, &first[4], &other]), [false; 3]);
    vouch(&mut network, 4..5, &head);
    assert_eq!(endorsed(&mut network, [&head, &first[4], &other]), [true, true, false]);
}

/// Liars can have each honest validator echo another history.
#[test]
fn what_a_validator_has_cited_is_endorsed_and_what_it_has_only_echoed_is_not() {
    let mut network = Network::of(7);
    network.start(0);
    let answer = Message::Answer { challenge: [1; 8], forgotten: false, mine: None, yours: None };
    (1..7).for_each(|peer| network.say(peer, 0, answer.clone()));
    let first = network.round(1, 1..7, &[]);
    let head = network.vertex(2, 6, 0, &first);
    network.publish(&first, 0..1);
    network.run_ms(500);
    network.publish(std::slice::from_ref(&head), 0..1);
    let words = Words { echoes: vec![head.citation()], vouches: Vec::new() };
    (4..7).for_each(|peer| network.say(peer, 0, Message::Words(words.clone())));
    network.run_ms(500);
    let is_echo = |it: &Message| matches!(it, Message::Words(it) if it.echoes == words.echoes);
    assert!(network.overhear().iter().any(|(.., it)| is_echo(it)));
    assert_eq!(endorsed(&mut network, [&first[5], &head]), [true, false]);
}

#[test]
fn a_peer_that_keeps_asking_is_answered_only_so_often() {
    let mut network = Network::of(7);
    let vertex = network.vertex(1, 6, 0, &[]);
    network.start_holding(0, std::slice::from_ref(&vertex));
    vouch(&mut network, 1..4, &vertex);
    let question = Message::AskTwins(vec![vertex.citation()]);
    network.run_ms_with(1000, |network| network.say(6, 0, question.clone()));
    let heard = network.overhear();
    let answers = heard.iter().filter(|(.., it)| matches!(it, Message::Endorsed(_))).count();
    assert!((8..=16).contains(&answers), "{answers}");
    assert_eq!(endorsed(&mut network, [&vertex]), [true]);
}

#[test]
fn questions_and_answers_about_slots_that_cannot_exist_change_nothing() {
    let mut network = stalled();
    flood(&mut network, 2, 6..7, 0..0, |_| true);
    let (held, digest) = (network.status(0).twin_bytes, Default::default());
    let slots = [0, 1, u64::MAX].into_iter().flat_map(|round| {
        [6, 7, 255].map(|author| Slot { round: Round(round), author: ValidatorId(author) })
    });
    let wild = Vec::from_iter(slots.map(|slot| Citation { slot, digest }));
    for peer in 1..7 {
        network.say(peer, 0, Message::AskTwins(wild.clone()));
        network.say(peer, 0, Message::Endorsed(wild.clone()));
    }
    network.run_ms(100);
    assert!(!network.overhear().iter().any(|(.., it)| matches!(it, Message::Endorsed(_))));
    let status = network.status(0);
    assert_eq!((status.twin_bytes, status.peers[1].accused), (held, false));
}

/// The same, with a log to start again from.
fn stalled_with_a_log() -> Network {
    let mut network = Network::of(7);
    (network.tuning.twins.burst, network.keeps_logs) = (256 << 10, true);
    network.start_holding(0, &[]);
    network
}

#[test]
fn a_restart_gives_liars_no_new_stocks() {
    let mut network = stalled_with_a_log();
    let held = flood(&mut network, 2, LIARS, 0..0, |_| true);
    assert_eq!(flood(&mut network, 1, LIARS, 0..0, |_| true), [0; 2]);
    network.start_damaged(0, |_| ());
    let more = flood(&mut network, 2, LIARS, 0..0, |_| true);
    assert!(more == [0; 2], "{more:?} more, after {held:?}");
}

/// Liars may have been among those who endorsed, and need not do so again.
#[test]
fn a_restart_takes_back_no_refund() {
    let mut network = stalled_with_a_log();
    let held = flood(&mut network, 2, 1..2, 0..0, |_| true);
    let more = flood(&mut network, 3, 1..2, 4..7, |_| true);
    assert!(more[0] > held[0]);
    let charged = network.status(0).twin_bytes;
    network.start_damaged(0, |_| ());
    assert_eq!(network.status(0).twin_bytes, charged);
}

/// The stock is then over twice full.
#[test]
fn refunds_that_the_log_has_lost_are_asked_for_again() {
    let mut network = stalled_with_a_log();
    flood(&mut network, 5, 1..2, 4..7, |_| true);
    let is_refund = |it: &Record| matches!(it, Record::Charge(it) if it.sender.is_none());
    network.start_damaged(0, |log| log.retain(|record| !is_refund(record)));
    let stock = twin_stock(network.chain.committee(), &network.tuning);
    assert!(network.status(0).twin_bytes > 2 * stock);
    assert!(flood(&mut network, 8, 1..2, 4..7, |_| true)[0] > 0);
}

/// The power goes after each entry in turn of a stretch that has charges, twins and refunds.
#[test]
fn no_cut_of_power_leaves_a_stock_full_for_good() {
    for kept in 0..6 {
        let mut network = stalled_with_a_log();
        flood(&mut network, 3, 1..2, 4..7, |_| true);
        let is_refund = |it: &Record| matches!(it, Record::Charge(it) if it.sender.is_none());
        network.start_damaged(0, |log| {
            log.truncate(log.iter().position(is_refund).unwrap() - 4 + kept);
        });
        flood(&mut network, 1, 1..2, 0..0, |_| true);
        network.start_damaged(0, |_| ());
        let stock = twin_stock(network.chain.committee(), &network.tuning);
        assert!((stock..stock + 1000).contains(&network.status(0).twin_bytes), "{kept}");
        assert!(flood(&mut network, 2, 1..2, 4..7, |_| true)[0] > 0, "{kept}");
    }
}

#[test]
fn a_twin_that_the_log_has_lost_costs_nothing() {
    let mut network = stalled_with_a_log();
    flood(&mut network, 2, 1..2, 0..0, |_| true);
    network.start_damaged(0, |log| log.retain(|record| !matches!(record, Record::Accepted(_))));
    assert_eq!(network.status(0).twin_bytes, 0);
}

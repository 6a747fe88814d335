//! A validator believes no answer that it cannot check, and gives none without a bound.

use tidewater_consensus::Vertex;
use tidewater_types::{Height, Protocol, Wire};
use tidewater_validator::{Item, Message, Phase, Request};

use crate::liars::Liars;
use crate::network::{Network, plain};

/// An old answer says what the validator had signed then. Believing it lets an old disk sign twins.
#[test]
fn an_answer_to_an_earlier_starts_challenge_clears_nobody() {
    const THIS_START: [u8; 8] = [1; 8];
    let mut network = Network::of(4);
    network.start(0);
    for challenge in [[9; 8], THIS_START] {
        let answer = Message::Answer { challenge, forgotten: false, mine: None, yours: None };
        (1..4).for_each(|peer| network.say(peer, 0, answer.clone()));
        network.run_ms(1000);
        assert_eq!(network.status(0).proposals > 0, challenge == THIS_START);
    }
}

/// A liar could otherwise keep a validator from signing, with any vertex of a late round.
#[test]
fn only_a_vertex_that_it_signed_itself_shows_a_validator_that_it_has_forgotten() {
    let [own, anothers] = [0, 1].map(|author| Network::of(4).vertex(1, author, 0, &[]));
    let mut spoiled = own.encode().to_vec();
    *spoiled.last_mut().unwrap() ^= 1;
    let spoiled = Vertex::decode(&spoiled.into()).unwrap();
    for (yours, is_believed) in [(own, true), (anothers, false), (spoiled, false)] {
        let mut network = Network::of(4);
        network.start(0);
        let (challenge, yours) = ([1; 8], Some(yours));
        network.say(1, 0, Message::Answer { challenge, forgotten: false, mine: None, yours });
        network.run_ms(10);
        assert_eq!(network.status(0).phase == Phase::Forgotten, is_believed);
        assert_eq!(
            (network.forgettings(0) == 1, !network.accusations(0, 1)),
            (is_believed, is_believed)
        );
    }
}

#[test]
fn a_running_validator_that_meets_a_later_vertex_of_its_own_marks_that_each_time_and_signs_above_it()
 {
    let mut network = Network::of(4);
    (0..4).for_each(|id| network.start(id));
    network.run_ms(1000);
    let round = network.status(0).round.0;
    let parents = network.proposals(round);
    for ahead in [8, 9] {
        let layer = network.vertex(round + ahead, 0, 0, &parents).layers()[0];
        network.say(1, 0, Message::Relay(plain(&network.sign(round + ahead, 0, vec![layer]))));
        network.run_ms(10);
    }
    assert_eq!((network.status(0).phase, network.forgettings(0)), (Phase::Forgotten, 2));
    let signed = network.status(0).proposed_round.0;
    network.run_ms(3000);
    let skipped = signed + 1..=round + 9;
    assert!(network.proposed.range(skipped).all(|(_, by)| !by.contains_key(&0)));
    assert_eq!(network.status(0).phase, Phase::Running);
}

/// Their answers were enough while its disk seemed sound, and are not once it has forgotten too.
#[test]
fn one_that_finds_out_that_it_has_forgotten_signs_nothing_on_the_word_of_others_that_have() {
    let (mut network, mut others) = (Network::of(4), Liars::new(1..4));
    network.start(0);
    let answer = Message::Answer { challenge: [1; 8], forgotten: true, mine: None, yours: None };
    (1..4).for_each(|peer| network.say(peer, 0, answer.clone()));
    network.run_ms(100);
    assert_eq!(network.status(0).proposals, 1);

    let later = network.vertex(3, 0, 0, &network.round(1, 1..4, &[]));
    network.say(1, 0, Message::Relay(plain(&later)));
    network.run_ms(100);
    others.run_ms(&mut network, 500, 0..1, &[]);
    assert!(network.status(0).round.0 > 10 && network.status(0).proposals == 1);
}

/// A height that orders either may be older than one at which it has already answered a read.
#[test]
fn reads_are_opened_neither_by_its_own_old_vertices_nor_by_others_that_copy_its_salt() {
    let (mut network, mut rounds) = (Network::of(4), vec![Vec::new()]);
    for round in 1..10 {
        let salt = |author| if author == 0 { 0 } else { u64::from_le_bytes([1; 8]) };
        let sign = |author| network.vertex(round, author, salt(author), rounds.last().unwrap());
        rounds.push((0..4).map(sign).collect());
    }
    network.start_holding(0, &rounds.concat());
    network.run_ms(100);
    assert!(network.status(0).ordered_height.0 > 3 && !network.status(0).serves_reads);
}

/// Validator 0 comes back, and for five seconds all the history that it is served is unsigned.
/// Returns how many requests it made in that time.
fn served_forgeries(pruning: bool) -> u64 {
    let protocol = Protocol { checkpoint_heights: 64, ..Protocol::default() };
    let mut network = Network::with_protocol(4, protocol);
    (0..4).for_each(|id| network.start(id));
    network.run_ms(1000);
    network.link(0, false);
    network.run_ms(20_000);
    let (own, missed) = (network.height(0), network.height(1));

    (network.pruning, network.forging, network.served) = (pruning, true, 0);
    network.link(0, true);
    network.run_ms(5000);
    let served = network.served;
    assert!(served > 0 && (network.checkpoints_served > 0) == pruning, "it was not tempted");
    assert!(network.records(0).all(|record| record.verify(&network.chain).is_ok()));
    assert!(network.height(0) < own + 10, "it went on from a forgery");

    network.forging = false;
    network.run_ms(30_000);
    assert!(network.height(0) > missed, "it never recovered");
    served
}

#[test]
fn uncertified_heights_are_refused_and_their_source_is_left_alone() {
    assert!(served_forgeries(false) <= 3);
}

#[test]
fn an_uncertified_checkpoint_is_refused() {
    served_forgeries(true);
}

#[test]
fn a_flood_of_requests_for_history_is_mostly_not_served() {
    let mut network = Network::of(4);
    network.start(0);
    let item = Item::Record(Height(1));
    (0..1000).for_each(|id| network.say(1, 0, Message::Request(Request::of(id, item))));
    network.run_ms(100);
    assert!((1..100).contains(&network.served), "{} were served", network.served);
}

#[test]
fn a_flood_of_challenges_is_mostly_not_answered() {
    const FLOOD: usize = 50_000;
    let mut network = Network::of(4);
    (0..3).for_each(|id| network.start(id));
    network.run_ms(1000);
    network.sent.clear();
    (0..FLOOD).for_each(|_| network.say(3, 0, Message::Challenge([7; 8])));
    network.run_ms(20);
    assert!((100..FLOOD / 2).contains(&network.sent.len()), "{} answers", network.sent.len());
}

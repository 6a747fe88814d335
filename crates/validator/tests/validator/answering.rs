//! What a validator sends to peers that ask, or that have just connected.

use std::collections::BTreeSet;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_consensus::{Slot, UnsignedVertex, Vertex};
use tidewater_types::{Height, Round, ValidatorId, ValidatorSet, Wire};
use tidewater_validator::{Fetch, Hinted, Holdings, Item, MAX_MESSAGE_BYTES, Message, Request};

use crate::liars::Liars;
use crate::network::{Network, key};

fn fetch(wanted: &[&Vertex], held: Holdings) -> Message {
    Message::Fetch(Fetch {
        wanted: wanted.iter().map(|vertex| vertex.citation()).collect(),
        held,
        subscribes: true,
    })
}

/// The answer to a peer that holds nothing, from one with many rounds, and its size in memory.
fn answer_from_a_long_graph(is_loaded: bool, wants_history: bool) -> (Vec<Hinted>, usize) {
    let mut network = Network::of(34);
    let acks = if is_loaded { network.invented_acks() } else { Vec::new() };
    let mut rounds = vec![Vec::new()];
    for round in 1..=if is_loaded { 40 } else { 130 } {
        let sign = |id| network.loaded_vertex(round, id, 0, rounds.last().unwrap(), acks.clone());
        rounds.push((1..34).map(sign).collect());
    }
    network.start_holding(0, &rounds.concat());
    let wanted = Vec::from_iter(rounds.last().unwrap().first().filter(|_| wants_history));
    network.say(1, 0, fetch(&wanted, Holdings::default()));
    network.run_ms(20);
    let answer = network.overhear().into_iter().find_map(|(.., message)| match message {
        Message::Fetched(vertices) => Some(vertices),
        _ => None,
    });
    let bytes = answer.iter().flatten().map(|hinted| hinted.vertex.footprint_bytes()).sum();
    (answer.unwrap(), bytes)
}

#[test]
fn an_answer_is_bounded_in_bytes_and_in_vertices() {
    assert_eq!(answer_from_a_long_graph(true, true).1 >> 12, (1536 << 10) >> 12);
    let (whole_rounds, bytes) = answer_from_a_long_graph(true, false);
    assert_eq!(bytes >> 12, (1536 << 10) >> 12);
    assert!(Message::Fetched(whole_rounds).encode().len() <= MAX_MESSAGE_BYTES);
    assert_eq!(answer_from_a_long_graph(false, false).0.len(), 4096);
}

fn answers(network: &mut Network) -> Vec<Vec<Hinted>> {
    let answer = |(_, _, message)| if let Message::Fetched(it) = message { Some(it) } else { None };
    network.overhear().into_iter().filter_map(answer).collect()
}

/// The holdings are drawn at random, so most are of no graph that could exist.
#[test]
fn an_answer_has_only_what_the_asker_lacks_or_names_and_no_vertex_before_its_parents() {
    let (mut network, mut rng) = (Network::of(7), ChaCha8Rng::seed_from_u64(0));
    let mut rounds = vec![network.round(1, 0..7, &[])];
    for round in 2..=12 {
        let below = rounds.last().unwrap();
        let sign = |id| {
            let parents = Vec::from_iter(below.sample(&mut rng, 6).cloned());
            network.vertex(round, id, 0, &parents)
        };
        rounds.push((0..7).map(sign).collect());
    }
    let (all, mut sent) = (rounds.concat(), 0);
    network.start_holding(0, &all);
    for _ in 0..500 {
        let (floor, count, density) =
            (rng.random_range(0..12u64), rng.random_range(0..12), rng.random());
        let members = || network.chain.committee().members();
        let some = |_| ValidatorSet::from_iter(members().filter(|_| rng.random_bool(density)));
        let filled = Vec::from_iter((0..count).map(some));
        let held = Holdings::decode(&((floor, filled), Vec::<u8>::new()).encode()).unwrap();
        let wanted =
            Vec::from_iter((0..rng.random_range(0..3)).map(|_| all.choose(&mut rng).unwrap()));
        network.say(1, 0, fetch(&wanted, held.clone()));
        network.run_ms(20);

        let [answer] = &answers(&mut network)[..] else { panic!("a request has one answer") };
        let mut to_come = BTreeSet::from_iter(answer.iter().map(|hinted| hinted.vertex.slot()));
        for Hinted { vertex, .. } in answer {
            assert!(to_come.remove(&vertex.slot()), "sent twice");
            assert!(
                held.lacks(vertex.slot()) || wanted.iter().any(|it| it.slot() == vertex.slot())
            );
            let lacked = (vertex.previous_round().iter())
                .map(|author| Slot { round: vertex.round() - 1, author })
                .filter(|parent| held.lacks(*parent));
            assert!(lacked.into_iter().all(|parent| !to_come.contains(&parent)), "sent too soon");
        }
        sent += answer.len();
    }
    assert!(sent > 5000, "only {sent} vertices were sent");
}

/// Twins that `f + 1` have cited are charged to the budget for history, and not to that for vertices.
#[test]
fn a_convict_that_asks_for_twins_again_and_again_is_held_to_its_budgets() {
    let (mut network, liars) = (Network::of(64), 43..64);
    let (acks, mut graph, mut below) = (network.invented_acks(), vec![], vec![]);
    for round in 1..=10 {
        let loaded = |id| network.loaded_vertex(round, id, 0, &below, acks.clone());
        below = [network.round(round, 1..43, &below), liars.clone().map(loaded).collect()].concat();
        graph.extend(below.clone());
    }
    graph.extend(liars.map(|id| network.vertex(1, id, 1, &[])));
    network.start_holding(0, &graph);
    let honest = ValidatorSet::from_iter(network.chain.committee().members().take(43));
    let held =
        Holdings::decode(&((Round(0), vec![honest; 10]), Vec::<u8>::new()).encode()).unwrap();
    let request = fetch(&[&below[0]], held);
    network.run_ms_with(10_000, |network| network.say(63, 0, request.clone()));

    assert!(network.status(0).peers[63].equivocated);
    // Of history it may have 8 MiB at once and 4 MiB a second, and of vertices 2 MiB and half a MiB.
    let mib = network.sent.iter().map(|(_, bytes)| bytes).sum::<usize>() >> 20;
    assert!((40..=55).contains(&mib), "{mib} MiB");
}

#[test]
fn each_vertex_that_a_request_asks_about_is_paid_for_though_none_is_sent() {
    let mut network = Network::of(32);
    network.start_holding(0, &[]);
    let unknown = network.vertex(1, 1, 0, &[]);
    let request = fetch(&[&unknown; 255], Holdings::default());
    network.run_ms_with(2000, |network| network.say(1, 0, request.clone()));
    // Each costs 128 KiB, of 2 MiB at once and 1 MiB a second.
    let answers =
        network.overhear().into_iter().filter(|(.., it)| matches!(it, Message::Fetched(_)));
    assert_eq!(answers.count(), 32);
}

#[test]
fn history_is_served_at_an_equal_share_of_256_mib_a_second_and_a_probe_costs_a_sixteenth() {
    let full = Request::FULL_ROOM;
    // The share is two full replies a second, after four at once. One that asks faster is soon refused all.
    // Other peers have taken what there is to spare.
    for (room, every_ms, asked, served) in [
        (full, 0, 99, 4),
        (0, 0, 99, 64),
        (full, 500, 30, 30),
        (full, 250, 30, 8),
        (Request::MAX_ROOM, 0, 99, 2),
    ] {
        let mut network = Network::of(64);
        network.start_holding(0, &[]);
        for id in 0..asked {
            let request = Request { room, ..Request::of(id, Item::Record(Height(1))) };
            let rival = Request { room: full, ..request.clone() };
            network.say(2 + id as u16 % 62, 0, Message::Request(rival));
            network.say(1, 0, Message::Request(request));
            network.run_ms(every_ms);
        }
        network.run_ms(10);
        // Each rival keeps to its share.
        assert_eq!(network.served - asked, served, "{room} bytes every {every_ms} ms");
    }
}

#[test]
fn a_lone_asker_is_lent_16_mib_a_second_and_no_more() {
    // With its share that is ten full replies a second.
    for (every_ms, served) in [(120, 50..=50), (50, 5..=25)] {
        let mut network = Network::of(64);
        network.start_holding(0, &[]);
        for id in 0..50 {
            network.say(1, 0, Message::Request(Request::of(id, Item::Record(Height(1)))));
            network.run_ms(every_ms);
        }
        assert!(served.contains(&network.served), "{} at every {every_ms} ms", network.served);
    }
}

/// Validator 0 is the only real one of seven, and has just proposed. Some others say that they lack
/// one parent of that. Returns how many times the parent is then sent to everyone.
fn spreads(network: &mut Network, others: &mut Liars, askers: &[u16]) -> usize {
    let round = network.status(0).proposed_round.0;
    while network.status(0).proposed_round.0 == round {
        others.run_ms(network, 10, 0..1, &[]);
    }
    let (round, own) = network.proposed.last_key_value().map(|(at, by)| (*at, &by[&0].0)).unwrap();
    let hidden = own.previous_round().iter().find(|id| id.0 > 0).unwrap();
    // Holdings are only ever made from a graph, so this is the encoding of one with that one gap.
    let below = own.previous_round() - [hidden].into_iter().collect();
    let held = Holdings::decode(&((round - 2, vec![below]), Vec::<u8>::new()).encode()).unwrap();
    let request = fetch(&[own], held);
    network.overhear();
    askers.iter().for_each(|asker| network.say(*asker, 0, request.clone()));
    network.run_ms(20);
    network
        .overhear()
        .iter()
        .filter(|(_, to, it)| *to == 6 && matches!(it, Message::Relay(_)))
        .count()
}

#[test]
fn a_parent_that_two_peers_lack_is_sent_to_everyone_but_not_for_the_same_two_again_soon() {
    let (mut network, mut others) = (Network::of(7), Liars::new(1..5));
    network.start(0);
    let answer = Message::Answer { challenge: [1; 8], forgotten: false, mine: None, yours: None };
    (1..5).for_each(|peer| network.say(peer, 0, answer.clone()));
    others.run_ms(&mut network, 1000, 0..1, &[]);
    let mut spread = |askers: &[u16]| spreads(&mut network, &mut others, askers);
    assert_eq!([spread(&[1]), spread(&[1, 2, 3]), spread(&[3, 4])], [0, 1, 1]);
    assert_eq!((0..70).map(|_| spread(&[1, 2])).position(|count| count > 0), Some(2));
}

/// Peer 6 accuses validator 1, and fetches a vertex of that one's.
#[test]
fn hidden_vertices_are_sent_along_only_between_a_subscription_and_a_stop() {
    let (mut network, mut others) = (Network::of(7), Liars::new(1..5));
    network.start(0);
    let answer = Message::Answer { challenge: [1; 8], forgotten: false, mine: None, yours: None };
    (1..5).for_each(|peer| network.say(peer, 0, answer.clone()));
    others.run_ms(&mut network, 1000, 0..1, &[]);
    let (round, own) = network.proposed.last_key_value().map(|(at, by)| (*at, &by[&0].0)).unwrap();
    let hidden = ValidatorSet::from_iter([ValidatorId(1)]);
    let below = own.previous_round() - hidden;
    let held = Holdings::decode(&((round - 2, vec![below]), Vec::<u8>::new()).encode()).unwrap();
    let wanted = vec![own.citation()];
    let fetch = |subscribes| {
        Message::Fetch(Fetch { wanted: wanted.clone(), held: held.clone(), subscribes })
    };
    let draft =
        UnsignedVertex { accusations: hidden, ..network.vertex(1, 6, 0, &[]).draft().clone() };
    network.publish(&[Vertex::sign(&network.chain, &key(6), draft)], 0..1);
    let is_relayed_after = [fetch(false), fetch(true), Message::StopRelays].map(|message| {
        network.say(6, 0, message);
        others.run_ms(&mut network, 30, 0..1, &[]);
        network.overhear();
        others.run_ms(&mut network, 600, 0..1, &[]);
        network.overhear().iter().any(|(_, to, it)| *to == 6 && matches!(it, Message::Relay(_)))
    });
    assert_eq!(is_relayed_after, [false, true, false]);
}

#[test]
fn a_peer_that_connects_is_told_the_signatures_that_it_may_have_missed() {
    let mut network = Network::of(4);
    (0..3).for_each(|id| network.start(id));
    network.run_ms(2000);
    network.link(1, false);
    network.run_ms(1000);
    network.overhear();
    let last = network.height(1);
    network.link(1, true);
    network.run_ms(20);
    let is_its_last = |(from, _, message): &(u16, u16, Message)| matches!(message, Message::Signature(it) if *from == 1 && it.height.0 == last);
    assert!(network.overhear().iter().any(is_its_last));
}

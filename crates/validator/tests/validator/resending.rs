//! Liars fill the uncollected rounds with large vertices, have themselves convicted, and stop signing.
//!
//! The chain then needs a validator that was away. Each peer guesses that it lacks all of those, which takes several answers.

use std::collections::BTreeSet;
use std::ops::Range;

use tidewater_consensus::{Graph, Valid, Vertex};
use tidewater_types::{Round, Wire};
use tidewater_validator::thresholds::MAX_FETCHED;
use tidewater_validator::{Fetch, Hinted, Holdings, MAX_MESSAGE_BYTES, Message};

use crate::liars::Liars;
use crate::network::Network;

const VICTIM: u16 = 42;
const UNCONVICTED: u16 = 63;
const LAST_ROUND: u64 = 44;
/// The convicts' uncollected vertices up to this round are more than an answer holds.
const HELD_ROUND: u64 = 30;

/// The victim has not started. Returns the liars' vertices too.
fn stopped_chain() -> (Network, Vec<Vertex>) {
    let mut network = Network::of(64);
    let (mut liars, acks) = (Liars::new(VICTIM + 1..64), network.invented_acks());
    (0..VICTIM).for_each(|id| network.start(id));
    for (liar, id) in liars.ids.clone().flat_map(|liar| (0..VICTIM).map(move |id| (liar, id))) {
        let challenge = [id as u8 + 1; 8];
        network.say(
            liar,
            id,
            Message::Answer { challenge, forgotten: false, mine: None, yours: None },
        );
    }
    let (mut last, mut all) = (Vec::new(), Vec::new());
    while liars.round < LAST_ROUND {
        last = liars.next(&network, || acks.clone());
        network.publish(&last, 0..VICTIM);
        all.extend(last.clone());
        network.run_ms(10);
    }
    network.run_ms(500);
    last.extend(network.proposals(LAST_ROUND));
    for twin in 0..2 {
        let sign = |id| network.vertex(LAST_ROUND + 1, id, twin, &last);
        network.publish(&Vec::from_iter((VICTIM + 1..UNCONVICTED).map(sign)), 0..VICTIM);
    }
    network.run_ms(1000);
    (network, all)
}

#[test]
fn a_returning_validator_need_not_ask_every_peer_for_each_part() {
    let (mut network, _) = stopped_chain();
    let stopped_at = network.height(0);
    network.start(VICTIM);
    network.run_ms(5000);
    assert!(network.height(0) > stopped_at + 4);
}

/// Long answers come only every 5 s, all together. With no convicts it takes three such deliveries.
#[test]
fn delayed_answers_cost_hardly_more_round_trips_for_being_about_convicts() {
    let (mut network, _) = stopped_chain();
    let stopped_at = network.height(0);
    network.held_answers.insert(VICTIM, Vec::new());
    network.start(VICTIM);
    for _ in 0..4 {
        network.run_ms(5000);
        for (from, answer) in network.held_answers.insert(VICTIM, Vec::new()).unwrap() {
            assert!(answer.len() <= MAX_MESSAGE_BYTES);
            network.say_bytes(from, VICTIM, answer);
        }
    }
    network.run_ms(2000);
    assert!(network.height(0) > stopped_at + 4, "only {:?}", network.status(VICTIM).round);
}

/// An asker reads only the first of the answers that come together, so the network can choose which parts those are.
#[test]
fn every_part_brings_what_is_needed_next() {
    let (mut network, of_liars) = stopped_chain();
    let of_round = |round| {
        let mut vertices = network.proposals(round);
        vertices.extend(of_liars.iter().filter(|it| it.round().0 == round).cloned());
        vertices
    };
    let mut graph = Graph::new(network.chain.committee());
    let valid = |vertex| Valid::logged(vertex, &network.chain).unwrap();
    for vertex in (1..=HELD_ROUND).flat_map(of_round) {
        graph.accept(&valid(vertex), &[]).unwrap();
    }
    graph.collect(Round(LAST_ROUND - 33));
    let next = of_round(HELD_ROUND + 1);
    let rounds = Fetch {
        wanted: Vec::new(),
        held: Holdings::of(&graph, &BTreeSet::new()),
        subscribes: false,
    };

    // The asker then has all of the next round, but for a twin that nobody else has seen.
    let real = next.iter().find(|it| it.author().0 == UNCONVICTED).unwrap().clone();
    let twin = network.sign(HELD_ROUND + 1, UNCONVICTED, real.layers().to_vec());
    for vertex in next.iter().filter(|it| **it != real).cloned().chain([twin]) {
        graph.accept(&valid(vertex), &[]).unwrap();
    }
    let citer = &network.proposals(HELD_ROUND + 2)[0];
    let held = Holdings::of(&graph, &[real.round()].into());
    let parents = Fetch { wanted: vec![citer.citation()], held, subscribes: false };

    for (fetch, needed) in [(rounds, next[0].clone()), (parents, real)] {
        for part in 0..3 {
            network.say(VICTIM, 0, Message::Fetch(fetch.clone()));
            network.run_ms(4000);
            let brings = |(.., message): (_, _, Message)| match message {
                Message::Fetched(answer) => answer.iter().any(|it| it.vertex == needed),
                _ => false,
            };
            assert!(network.overhear().into_iter().any(brings), "part {part} for {needed:?}");
        }
    }
}

/// Rounds from the first, in which the `authors` cite all. Those that are `loaded` acknowledge all that they may.
fn rounds(
    network: &Network,
    (count, authors): (u64, Range<u16>),
    loaded: impl Fn(u64, u16) -> bool,
) -> Vec<Vec<Vertex>> {
    let mut rounds = Vec::<Vec<Vertex>>::new();
    for round in 1..=count {
        let parents = rounds.last().cloned().unwrap_or_default();
        let acks = |id| if loaded(round, id) { network.invented_acks() } else { Vec::new() };
        let sign = |id| network.loaded_vertex(round, id, 0, &parents, acks(id));
        rounds.push(authors.clone().map(sign).collect());
    }
    rounds
}

/// What `server` answers validator 1, which asks about `root`.
fn answer(network: &mut Network, server: u16, root: &Vertex, held: &Holdings) -> Vec<Hinted> {
    let fetch = Fetch { wanted: vec![root.citation()], held: held.clone(), subscribes: false };
    network.say(1, server, Message::Fetch(fetch));
    network.run_ms(20);
    let answer = |(_, _, message)| if let Message::Fetched(it) = message { Some(it) } else { None };
    network.overhear().into_iter().find_map(answer).unwrap()
}

#[test]
fn a_part_with_its_sure_beginning_fits_a_message() {
    let second_part = |size, count, liars: Range<u16>, is_loaded: bool| {
        let mut network = Network::of(size);
        let rounds = rounds(&network, (count, 2..size), |round, _| is_loaded && round > 1);
        let twins = Vec::from_iter(liars.map(|id| network.vertex(1, id, 1, &[])));
        network.start_holding(0, &[rounds.concat(), twins].concat());
        let (root, held) = (&rounds.last().unwrap()[0], Holdings::default());
        answer(&mut network, 0, root, &held);
        answer(&mut network, 0, root, &held)
    };
    assert_eq!(second_part(34, 140, 33..34, false).len(), MAX_FETCHED);

    // The asker's queue counts them by their size in memory, which is the larger.
    let largest = second_part(256, 3, 171..256, true);
    let in_memory = |it: &Hinted| it.vertex.footprint_bytes() + size_of_val(&it.hints[..]);
    let bytes: usize = largest.iter().map(in_memory).sum();
    assert!(((1536 + 448) << 10..MAX_MESSAGE_BYTES).contains(&bytes));
    assert!(Message::Fetched(largest).encode().len() <= bytes);
}

/// The asker holds another twin in the slot of each of 49 liars. Its request is the same until it has all that are cited.
#[test]
fn twins_that_do_not_fit_one_sure_part_come_in_another_peers() {
    let (mut network, liars) = (Network::of(150), 101..150);
    let rounds = rounds(&network, (6, 20..150), |_, id| liars.contains(&id));
    let (cited, honest): (Vec<_>, Vec<_>) =
        rounds[4].iter().cloned().partition(|it| liars.contains(&it.author().0));
    let twins = liars.map(|id| network.vertex(5, id, 1, &rounds[3]));
    let mut graph = Graph::new(network.chain.committee());
    for vertex in rounds[..4].concat().into_iter().chain(honest).chain(twins) {
        graph.accept(&Valid::logged(vertex, &network.chain).unwrap(), &[]).unwrap();
    }
    let (held, mut brought) = (Holdings::of(&graph, &[Round(5)].into()), Vec::new());
    for server in [0, 16] {
        network.start_holding(server, &rounds.concat());
        brought.extend(answer(&mut network, server, &rounds[5][0], &held));
    }
    let lacking = cited.iter().filter(|twin| brought.iter().all(|it| it.vertex != **twin));
    assert_eq!(lacking.count(), 0);
}

/// The asker holds another twin in each liar's slot of round 5, and the vertex that it asks about cites loaded ones. So it is in
/// round 4, but there it has both. Returns how many of those of round 5 are in no sure part that `servers` send.
fn twins_in_no_sure_part(size: u16, servers: &[u16], disputed: &[u64]) -> usize {
    let (mut network, liars) = (Network::of(size), size - (size - 1) / 3..size);
    let is_liars = |it: &&Vertex| liars.contains(&it.author().0);
    let rounds = rounds(&network, (6, 20..size), |_, id| liars.contains(&id));
    let twins = |round: usize| {
        liars
            .clone()
            .map(|id| network.vertex(round as u64, id, 1, &rounds[round - 2]))
            .collect::<Vec<_>>()
    };
    let honest = Vec::from_iter(rounds[4].iter().filter(|it| !is_liars(it)).cloned());
    let hints = Vec::from_iter(rounds[3].iter().filter(is_liars).map(|it| it.citation()));
    let mut graph = Graph::new(network.chain.committee());
    for vertex in [rounds[..3].concat(), twins(4), rounds[3].clone(), honest, twins(5)].concat() {
        graph.accept(&Valid::logged(vertex, &network.chain).unwrap(), &hints).unwrap();
    }
    let held = Holdings::of(&graph, &disputed.iter().copied().map(Round).collect());
    let mut brought = Vec::new();
    // A new start stands for a network that lets only first parts be read.
    for &server in servers {
        network.start_holding(server, &rounds.concat());
        brought.extend(answer(&mut network, server, &rounds[5][0], &held));
    }
    let cited = rounds[4].iter().filter(is_liars);
    cited.filter(|twin| brought.iter().all(|it| it.vertex != **twin)).count()
}

/// Round 4 is listed for the sake of another vertex that is asked about.
#[test]
fn twins_that_are_held_in_a_lower_listed_round_do_not_fill_the_sure_part() {
    assert_eq!(twins_in_no_sure_part(150, &[0, 16], &[4, 5]), 0);
}

/// Nobody else has sent the vertex, so nobody else is asked.
#[test]
fn twins_that_do_not_fit_one_sure_part_come_in_the_same_peers_next() {
    assert_eq!(twins_in_no_sure_part(150, &[0, 0], &[5]), 0);
    assert_eq!(twins_in_no_sure_part(250, &[0, 0], &[5]), 0);
}

/// They do not fit one message, so the asker's second request must show which have come.
#[test]
fn one_peer_sends_every_cited_twin_in_the_largest_committee() {
    const ASKER: u16 = 2;
    let (mut network, liars) = (Network::of(320), 214..320);
    let rounds = rounds(&network, (6, 20..320), |_, id| liars.contains(&id));
    let twins = |round: usize| {
        let twin = |id| network.vertex(round as u64, id, 1, &rounds[round - 2]);
        Vec::from_iter(liars.clone().map(twin))
    };
    let honest = rounds[4].iter().filter(|it| !liars.contains(&it.author().0)).cloned().collect();
    let held = [rounds[..4].concat(), twins(4), honest, twins(5)].concat();
    network.start_holding(ASKER, &held);
    let (root, peer) = (&rounds[5][0], rounds[5][0].author().0);
    network.publish(&rounds[5][..1], ASKER..ASKER + 1);
    let about_the_root = |(_, _, message)| match message {
        Message::Fetch(fetch) if fetch.wanted == [root.citation()] => Some(fetch),
        _ => None,
    };
    for _ in 0..2 {
        let request = (0..1000).find_map(|_| {
            network.run_ms(10);
            network.overhear().into_iter().find_map(about_the_root)
        });
        // Meanwhile the asker earns back its budget for checking that peer's twins.
        network.freeze_ms(30_000);
        // A new start stands for a network that lets only first parts be read.
        network.start_holding(0, &rounds.concat());
        network.cut(0, ASKER);
        let answer = answer(&mut network, 0, root, &request.unwrap().held);
        network.say(peer, ASKER, Message::Fetched(answer));
    }
    network.run_ms(100);
    assert!(network.has_accepted(ASKER, root));
}

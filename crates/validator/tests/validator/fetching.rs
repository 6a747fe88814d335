//! Whatever liars do, a validator gets the history of an honest peer's vertex from that peer.
//!
//! In the committees of seven, 0 is under attack, 1 is the honest peer, and 5 and 6 lie.

use tidewater_consensus::{Citation, Layer, UnsignedVertex, Vertex};
use tidewater_types::{Digest, Round, ValidatorId, Wire};
use tidewater_validator::{Fetch, Hinted, Holdings, Lane, Message};

use crate::liars::Liars;
use crate::network::{Network, plain};

fn with(vertices: &[Vertex], more: &[&Vertex]) -> Vec<Vertex> {
    vertices.iter().chain(more.iter().copied()).cloned().collect()
}

#[test]
fn a_liars_vertex_is_repaired_by_the_honest_peer_that_cites_it() {
    let mut network = Network::of(7);
    let first = network.round(1, 0..5, &[]);
    let second = network.round(2, 0..5, &first);
    let hidden = network.vertex(1, 6, 0, &[]);
    let bait = network.vertex(2, 5, 0, &with(&first, &[&hidden]));
    let honest = network.vertex(3, 1, 0, &with(&second, &[&bait]));
    let common = [first, second].concat();
    network.start_holding(0, &common);
    network.start_holding(1, &with(&common, &[&hidden, &bait, &honest]));

    network.say(5, 0, Message::Proposal(plain(&bait)));
    network.say(1, 0, Message::Proposal(plain(&honest)));
    network.run_ms(500);
    assert!(network.has_accepted(0, &honest));
}

#[test]
fn a_liars_hints_do_not_spoil_an_honest_peers() {
    let mut network = Network::of(7);
    let first = network.round(1, 0..5, &[]);
    let second = network.round(2, 0..5, &first);
    let [ours, theirs] = [0, 1].map(|twin| network.vertex(1, 6, twin, &[]));
    let bait = network.vertex(2, 5, 0, &with(&first, &[&theirs]));
    let honest = network.vertex(3, 1, 0, &with(&second, &[&bait]));
    let common = [first, second].concat();
    network.start_holding(0, &with(&common, &[&ours]));
    network.start_holding(1, &with(&common, &[&theirs, &bait, &honest]));

    let poisoned = Hinted { hints: vec![ours.citation()], vertex: bait };
    network.say(1, 0, Message::Proposal(plain(&honest)));
    network.run_ms_with(10_000, |network| network.say(5, 0, Message::Proposal(poisoned.clone())));
    assert!(network.has_accepted(0, &honest));
}

#[test]
fn a_liar_cannot_use_up_the_requests_for_a_slot() {
    let mut network = Network::of(7);
    let first = network.round(1, 0..5, &[]);
    let hidden = network.vertex(1, 6, 0, &[]);
    let all = with(&first, &[&hidden]);
    let honest = network.vertex(2, 1, 0, &all);
    network.start_holding(0, &first);
    network.start_holding(1, &with(&all, &[&honest]));

    let mut twin = 0;
    let mut cite_and_never_answer = |network: &mut Network| {
        for message in [Message::Proposal, Message::Relay, Message::Relay] {
            twin += 1;
            network.say(5, 0, message(plain(&network.vertex(2, 5, twin, &all))));
        }
    };
    network.run_ms_with(100, &mut cite_and_never_answer);
    network.say(1, 0, Message::Proposal(plain(&honest)));
    network.run_ms_with(400, &mut cite_and_never_answer);
    assert!(network.has_accepted(0, &honest));
}

#[test]
fn a_round_larger_than_one_answer_is_fetched_in_several() {
    let mut network = Network::of(100);
    let acks = network.invented_acks();
    let loaded = |author| network.loaded_vertex(1, author, 0, &[], acks.clone());
    let mut rounds = vec![(0..99).map(loaded).collect::<Vec<_>>()];
    for round in 2..=8 {
        rounds.push(network.round(round, 0..99, rounds.last().unwrap()));
    }
    network.start_holding(0, &rounds.concat());
    network.start_holding(99, &[]);
    network.run_ms(10_000);
    assert_eq!(network.status(99).round.0, 8);
}

/// What is sent first must be acceptable by itself, or the rest is asked for over and over.
#[test]
fn a_history_larger_than_the_parking_and_the_budgets_is_fetched_in_the_end() {
    let mut network = Network::of(100);
    let acks = network.invented_acks();
    let (mut common, mut hoard, mut below, mut hidden) = (vec![], vec![], vec![], vec![]);
    for round in 1..=30 {
        let parents = [below.clone(), hidden].concat();
        let sign = |id| network.loaded_vertex(round, id, 0, &parents, acks.clone());
        (hidden, below) =
            ((67..100).map(sign).collect::<Vec<_>>(), network.round(round, 0..67, &below));
        hoard.extend(hidden.clone());
        common.extend(below.clone());
    }
    let honest = network.vertex(31, 1, 0, &[below, hidden].concat());
    let mut all = [common.clone(), hoard, vec![honest.clone()]].concat();
    all.sort_by_key(Vertex::slot);
    network.start_holding(0, &common);
    network.start_holding(1, &all);

    network.say(1, 0, Message::Proposal(plain(&honest)));
    network.run_ms(40_000);
    assert!(network.has_accepted(0, &honest));
}

#[test]
fn a_vertex_cannot_be_padded_with_hints() {
    let vertex = Network::of(4).vertex(1, 0, 0, &[]);
    let hint = Citation { slot: vertex.slot(), digest: Digest::default() };
    let padded = Message::Proposal(Hinted { hints: vec![hint; 50_000], vertex });
    assert!(Message::decode(&padded.encode()).is_err());
}

/// The liar has two chains of twelve rounds, and has shown one to each.
#[test]
fn a_chain_of_twins_is_not_repaired_one_round_for_each_round_trip() {
    let mut network = Network::of(7);
    let (mut common, mut below, mut chains) = (Vec::new(), Vec::new(), [Vec::new(), Vec::new()]);
    for round in 1..=12 {
        for (twin, chain) in (0..).zip(&mut chains) {
            let parents = with(&below, &Vec::from_iter(chain.last()));
            chain.push(network.vertex(round, 6, twin, &parents));
        }
        below = network.round(round, 0..5, &below);
        common.extend(below.clone());
    }
    let honest = network.vertex(13, 1, 0, &with(&below, &[&chains[1][11]]));
    let holding = |chain: &[Vertex]| {
        let mut vertices = [&common, chain].concat();
        vertices.sort_by_key(Vertex::round);
        vertices
    };
    network.start_holding(0, &holding(&chains[0]));
    network.start_holding(1, &with(&holding(&chains[1]), &[&honest]));

    network.say(1, 0, Message::Proposal(plain(&honest)));
    network.run_ms(150);
    assert!(network.has_accepted(0, &honest));
}

#[test]
fn a_chain_of_large_twins_does_not_crowd_the_wanted_vertex_out_of_an_answer() {
    let mut network = Network::of(34);
    let load = network.invented_acks();
    let (mut common, mut below, mut chain) = (Vec::new(), Vec::new(), Vec::new());
    for round in 1..=5 {
        let parents = with(&below, &Vec::from_iter(&chain));
        let twins =
            [0, 1].map(|twin| network.loaded_vertex(round, 33, twin, &parents, load.clone()));
        below = network.round(round, 2..30, &below);
        chain = vec![twins[0].clone()];
        common.extend(below.iter().cloned().chain(twins));
    }
    let hidden = network.vertex(6, 33, 0, &with(&below, &[&chain[0]]));
    let sixth = network.round(6, 2..30, &below);
    let honest = network.vertex(7, 1, 0, &with(&sixth, &[&hidden]));
    common.extend(sixth);
    network.start_holding(0, &common);
    network.start_holding(1, &with(&common, &[&hidden, &honest]));

    network.say(1, 0, Message::Proposal(plain(&honest)));
    network.run_ms(500);
    assert!(network.has_accepted(0, &honest));
}

#[test]
fn rounds_are_served_to_a_peer_whose_graph_is_below_its_own_last_vertex() {
    let mut network = Network::of(4);
    let mut rounds = vec![network.round(1, 0..4, &[])];
    for round in 2..=12 {
        rounds.push(network.round(round, 0..4, rounds.last().unwrap()));
    }
    network.start_holding(0, &rounds.concat());
    network.start_holding(3, &[]);
    let last = plain(&rounds[11][3]);
    network.run_ms_with(3000, |network| network.say(3, 0, Message::Proposal(last.clone())));
    assert_eq!(network.status(3).round.0, 12);
}

#[test]
fn a_request_pays_for_the_history_that_is_searched_and_not_sent() {
    let mut network = Network::of(34);
    let mut rounds = vec![network.round(1, 0..34, &[])];
    for round in 2..=90 {
        rounds.push(network.round(round, 0..34, rounds.last().unwrap()));
    }
    network.start_holding(0, &rounds.concat());
    let everything = Message::Fetch(Fetch {
        wanted: vec![rounds[89][1].citation()],
        held: Holdings::default(),
        subscribes: true,
    });
    network.run_ms_with(1000, |network| network.say(33, 0, everything.clone()));
    network.sent.clear();

    network.run_ms_with(1000, |network| network.say(33, 0, everything.clone()));
    network.sent.dedup_by_key(|(at_ms, _)| *at_ms);
    assert!(network.sent.len() < 25, "{} of 100 requests were served", network.sent.len());
}

#[test]
fn two_far_validators_with_no_link_get_each_others_vertices_from_the_rest() {
    let mut network = Network::of(4);
    network.world = true;
    (0..4).for_each(|id| network.start(id));
    network.cut(0, 1);
    while network.height(0).min(network.height(1)) < 20 {
        network.run_ms(100);
        assert!(network.now_ms() < 30_000);
    }
}

#[test]
fn a_vertex_whose_parents_fit_no_digest_is_not_accepted_before_they_are_collected() {
    let mut network = Network::of(4);
    (0..3).for_each(|id| network.start(id));
    network.run_ms(500);
    let mut layers = network.proposals(2)[0].layers().to_vec();
    layers[0].digest.0[0] ^= 1;
    let dangling = network.sign(2, 3, layers);
    network.publish(std::slice::from_ref(&dangling), 0..3);
    while network.status(0).round.0 < network.chain.protocol().collection_depth {
        assert!(!network.has_accepted(0, &dangling) && network.now_ms() < 30_000);
        network.run_ms(10);
    }
}

/// Liars fill one validator's parking with vertices that can never be accepted, show everyone else
/// vertices that it must then fetch, and leave. The chain now needs that validator.
#[test]
fn an_honest_validator_is_served_whatever_liars_have_parked_there() {
    let (victim, liars, mut network) = (0, 101..150u16, Network::of(150));
    (0..101).for_each(|id| network.start(id));
    liars.clone().for_each(|id| network.link(id, false));
    while network.status(1).round.0 < 9 {
        network.run_ms(10);
    }

    // Well-shaped, signed, and no twins. They cite all the honest, under a digest that fits none.
    let authors = (0..101).map(ValidatorId).collect();
    let slots = (2..9).flat_map(|round| liars.clone().map(move |id| (round, id)));
    let dangle = |(round, id)| {
        network.sign(
            round,
            id,
            vec![Layer { round: Round(round - 1), authors, digest: Digest([7; 32]) }],
        )
    };
    let junk: Vec<_> = slots.take(256).map(dangle).collect();

    // Everyone but the victim is sent an old and a current vertex of each liar.
    let (top, acks) = (network.status(1).round.0, network.invented_acks());
    for id in liars.clone() {
        network.link(id, true);
        let vertex = network.loaded_vertex(top + 1, id, 0, &network.proposals(top), acks.clone());
        network.publish(&[network.loaded_vertex(1, id, 0, &[], acks.clone()), vertex], 1..101);
    }
    network.run_ms(10);
    liars.clone().for_each(|id| network.link(id, false));

    // Only what was asked for is parked, so each liar first has itself asked.
    let mut most_parked = 0;
    for id in liars {
        network.link(id, true);
        let own = junk.iter().find(|vertex| vertex.author().0 == id).unwrap();
        network.say(id, victim, Message::Proposal(plain(own)));
        network.run_ms(60);
        network.say(id, victim, Message::Fetched(junk.iter().map(plain).collect()));
        network.run_ms(20);
        most_parked = most_parked.max(network.status(victim).parked_bytes);
        network.link(id, false);
    }
    assert!(most_parked > network.tuning.parked_bytes / 2, "only {most_parked} bytes were parked");
    let before = network.height(1);
    network.run_ms(3000);
    assert!(network.height(1) > before + 20);
    assert!(network.requests_by[&victim] < 500, "{} requests", network.requests_by[&victim]);
}

/// It is as far from its peers as can be, and the graph that it lacks grows as it fetches.
#[test]
fn a_late_starter_among_150_outruns_the_chain() {
    let mut network = Network::of(150);
    network.world = true;
    let late = 148;
    (0..150).filter(|id| *id != late).take(110).for_each(|id| network.start(id));
    network.run_ms(5000);
    network.start(late);
    network.run_ms(4500);
    assert!(network.status(late).serves_reads);
}

#[test]
fn a_peer_is_sent_the_authors_that_it_accuses_unless_it_accuses_more_than_could_be_lying() {
    for (accused, is_sent) in [(1..6, true), (1..7, false)] {
        let (mut network, mut liars) = (Network::of(13), Liars::new(12..13));
        (0..12).for_each(|id| network.start(id));
        liars.accusations = accused.map(ValidatorId).collect();
        liars.run_ms(&mut network, 1500, 0..12, &[]);
        let wanted = vec![network.proposals(liars.round - 2)[0].citation()];
        network.say(
            12,
            0,
            Message::Fetch(Fetch { wanted, held: Holdings::default(), subscribes: true }),
        );
        liars.run_ms(&mut network, 100, 0..12, &[]);
        network.sent.clear();
        liars.run_ms(&mut network, 500, 0..12, &[]);
        assert_eq!(!network.sent.is_empty(), is_sent);
    }
}

/// Six is far from all the rest, who are a quorum without it and whose rounds are shorter than its
/// round trip. It never signs, so it cannot say whom it accuses, and fetching is all that it has.
#[test]
fn a_far_validator_keeps_up_with_a_quorum_of_which_it_cannot_hear_some() {
    let mut network = Network::of(7);
    network.world = true;
    network.tuning.waits.min_round /= 10;
    (0..5).for_each(|id| network.start(id));
    network.start_holding(6, &[]);
    [0, 1].into_iter().for_each(|unheard| network.cut(unheard, 6));
    network.run_ms(5000);
    let mut lag = 0;
    network.run_ms_with(5000, |network| {
        lag = lag.max(network.status(1).round.since(network.status(6).round));
    });
    assert!(lag <= 6, "it fell {lag} rounds behind");
}

/// Its vertices come too late to be accepted, so the graph never shows whom it accuses.
#[test]
fn a_peer_that_is_far_behind_is_sent_the_authors_that_it_accuses() {
    let mut network = Network::of(13);
    (0..12).for_each(|id| network.start(id));
    network.run_ms(5000);
    let stale = network.vertex(2, 12, 1, &network.proposals(1));
    let accusations = [ValidatorId(1)].into_iter().collect();
    let stale = network.sign_draft(UnsignedVertex { accusations, ..stale.draft().clone() });
    network.say(12, 0, Message::Proposal(plain(&stale)));
    let wanted = vec![network.proposals(network.status(0).round.0)[0].citation()];
    network.say(
        12,
        0,
        Message::Fetch(Fetch { wanted, held: Holdings::default(), subscribes: true }),
    );
    network.run_ms(100);
    network.sent.clear();
    network.run_ms(500);
    assert!(!network.sent.is_empty());
}

#[test]
fn an_answer_of_whole_rounds_goes_behind_parcels_and_one_of_a_few_vertices_ahead() {
    let network = Network::of(100);
    let first = network.round(1, 0..100, &[]);
    let rounds = [network.round(2, 0..100, &first), first].concat();
    let lane = |sent: &[Vertex]| {
        Message::lane(&Message::Fetched(sent.iter().map(plain).collect()).encode())
    };
    assert!(lane(&rounds[..4]) < Lane::Parcel && lane(&rounds) > Lane::Parcel);
}

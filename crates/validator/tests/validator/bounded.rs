//! Bounded history on real validators: convictions, the stock of twins, and the slow path.

use std::collections::BTreeSet;

use tidewater_consensus::{Citation, Equivocation, UnsignedVertex, Vertex};
use tidewater_types::{Effort, ValidatorId};
use tidewater_validator::thresholds::{CONVICTION_PERIOD_ROUNDS, twin_stock};
use tidewater_validator::{Fetch, Holdings, Message, Words};

use crate::liars::Liars;
use crate::network::{Network, plain};
use crate::suspicion::honest_of;

/// Two vertices of `liar` for the next round.
fn twins_of(network: &Network, liar: u16) -> [Vertex; 2] {
    let round = network.status(0).round.0;
    [0, 1].map(|twin| network.vertex(round + 1, liar, twin, &network.proposals(round)))
}

fn proof([first, second]: &[Vertex; 2]) -> Message {
    Message::Proofs(vec![Equivocation::of(first, second)])
}

fn run_to_round(network: &mut Network, round: u64) {
    while network.status(0).round.0 < round {
        network.run_ms(10);
    }
}

/// The liar goes on signing one good vertex in every round, so nothing but the proof keeps it uncited.
#[test]
fn twins_that_one_validator_has_seen_stop_everyone_citing_their_author_and_nobody_else() {
    let (mut network, honest, _) = honest_of(7);
    let (mut bystander, mut liar) = (Liars::new(5..6), Liars::new(6..7));
    let mut run = |network: &mut Network, liar: &mut Liars, ms| {
        network.run_ms_with(ms, |network| {
            let vertices = [bystander.next(network, Vec::new), liar.next(network, Vec::new)];
            network.publish(&vertices.concat(), honest.clone());
        });
    };
    run(&mut network, &mut liar, 1000);
    let parents = network.proposals(liar.round - 1);
    network.publish(&[network.vertex(liar.round, 6, 1, &parents)], 0..1);
    run(&mut network, &mut liar, 2000);
    for vertex in (liar.round - 10..liar.round).flat_map(|round| network.proposals(round)) {
        let cited = vertex.previous_round();
        assert!(cited.contains(ValidatorId(5)) && !cited.contains(ValidatorId(6)));
    }
}

#[test]
fn a_conviction_ends_with_the_next_period_and_its_proof_is_then_worth_nothing() {
    let (mut network, ..) = honest_of(4);
    let convicts = |network: &Network| {
        let last = network.proposals(network.status(0).round.0);
        last.iter().filter(|vertex| vertex.draft().convicts.contains(ValidatorId(3))).count()
    };
    network.run_ms(1000);
    let twins = twins_of(&network, 3);
    network.publish(&twins, 0..1);
    run_to_round(&mut network, 2 * CONVICTION_PERIOD_ROUNDS - 1);
    assert_eq!(convicts(&network), 3);

    network.run_ms(500);
    network.tell(3, 0..3, proof(&twins));
    network.run_ms(500);
    assert_eq!(convicts(&network), 0);
    network.publish(&twins_of(&network, 3), 0..1);
    network.run_ms(500);
    assert_eq!(convicts(&network), 3);
}

/// Two of four once signed twins, as after old copies of their disks were restored, and now behave. The slow
/// path carries their vertices, whether or not the twins are in the graph.
#[test]
fn with_more_than_f_convicted_rounds_go_on_by_the_slow_path_or_else_by_the_operators_override() {
    for (holds_twins, is_lifted) in [(false, false), (true, false), (true, true)] {
        let mut network = Network::of(4);
        network.lift_history_bound = is_lifted;
        (0..4).for_each(|id| network.start(id));
        network.run_ms(1000);
        for convict in [2, 3] {
            let twins = [1, 2].map(|twin| network.vertex(1, convict, twin, &[]));
            let shown =
                if holds_twins { Message::Proposal(plain(&twins[0])) } else { proof(&twins) };
            network.tell(convict, 0..2, shown);
        }
        network.run_ms(2000);
        let before = network.height(0);
        network.run_ms(10_000);
        assert!(network.status(1).peers[2..].iter().all(|peer| peer.equivocated));
        assert!(network.height(0) > before + 5, "{holds_twins} and {is_lifted}");
    }
}

#[test]
fn a_vertex_that_never_looks_honest_is_made_public_once_the_rounds_have_stood_still_for_long() {
    let (mut network, top) = needing_a_heavy_vertex(false);
    network.run_ms(8000);
    assert!(network.proposals(top + 1).is_empty());
    network.run_ms(3000);
    assert_eq!(network.proposals(top + 1).len(), 4);
}

#[test]
fn with_the_operators_override_it_is_cited_at_once() {
    let (mut network, top) = needing_a_heavy_vertex(true);
    network.run_ms(1000);
    assert_eq!(network.proposals(top + 1).len(), 4);
}

/// Validator 5 is needed for every quorum. Its vertex of the round that is returned rests on more hidden history than
/// an honest validator's would, as one does if those who made that history public for it have since lost their disks.
fn needing_a_heavy_vertex(is_lifted: bool) -> (Network, u64) {
    let (mut network, honest) = (Network::of(7), 0..5);
    network.lift_history_bound = is_lifted;
    honest.clone().for_each(|id| network.start(id));
    network.run_ms(1500);
    network.link(4, false);
    network.run_ms(500);
    let top = (0..4).map(|id| network.status(id).round.0).max().unwrap() + 1;
    let mut hoard: Vec<Vertex> = Vec::new();
    for round in top - 10..top {
        let mut parents = network.proposals(round - 1);
        parents.extend(hoard.last().cloned());
        hoard.push(network.vertex(round, 6, 0, &parents));
    }
    let mut parents = network.proposals(top - 1);
    parents.extend(hoard.last().cloned());
    let needed = network.vertex(top, 5, 0, &parents);
    network.publish(&hoard, honest.clone());
    network.publish(std::slice::from_ref(&needed), honest);
    let own = vec![needed.citation()];
    network.tell(5, 0..4, Message::Words(Words { echoes: own.clone(), vouches: own }));
    // It also helps to make the other four's public.
    let others = Vec::from_iter(network.proposals(top).iter().map(Vertex::citation));
    network.tell(5, 0..4, Message::Words(Words { echoes: others.clone(), vouches: others }));
    (network, top)
}

#[test]
fn a_validator_that_was_away_is_sent_the_proofs_that_count() {
    let mut network = Network::of(7);
    (0..5).for_each(|id| network.start(id));
    network.run_ms(1000);
    network.publish(&twins_of(&network, 6), 0..1);
    network.run_ms(5000);
    network.start(5);
    network.run_ms(30);
    assert!(network.status(5).peers[6].equivocated);
}

#[test]
fn a_false_proof_convicts_nobody_and_a_repeated_one_is_not_checked() {
    let mut network = Network::of(4);
    network.start_holding(0, &[]);
    let twins = [0, 1].map(|twin| network.vertex(1, 3, twin, &[]));
    let checks = [(); 2].map(|()| {
        network.say(1, 0, proof(&twins));
        Effort::of(|| network.run_ms(10)).1.total()
    });
    assert_eq!(checks, [2, 0]);

    let framed = [0, 1].map(|twin| network.vertex(1, 1, twin, &[]).draft().clone());
    let framed = framed.map(|draft| Vertex::sign(&network.chain, &crate::network::key(2), draft));
    network.say(2, 0, proof(&framed));
    network.run_ms(10);
    assert!(!network.status(0).peers[1].equivocated && network.accusations(0, 2));
}

/// Nothing is certified, so nothing is collected, and the rate limit alone would allow 4 MB a second.
#[test]
fn a_peer_can_make_a_stalled_validator_hold_only_its_stock_of_twins() {
    let mut network = Network::of(4);
    network.start_holding(0, &[]);
    let mut twins = 0..;
    network.run_ms_with(3000, |network| {
        for twin in twins.by_ref().take(20) {
            network.say(1, 0, Message::Relay(plain(&network.vertex(1, 3, twin, &[]))));
        }
    });
    let (held, stock) =
        (network.status(0).twin_bytes, twin_stock(network.chain.committee(), &network.tuning));
    assert!((stock..stock + 1000).contains(&held), "{held} bytes");
}

/// Each honest validator cites another `chain` of twins just before the proof comes, and the liar
/// leaves. A quorum needs all three. Returns whether the rounds went on by the slow path.
fn goes_on_after_citing_twins(chain: u64) -> bool {
    let (mut network, honest, mut liars) = honest_of(4);
    while liars.round < 11 - chain {
        liars.run_ms(&mut network, 10, honest.clone(), &[]);
    }
    run_to_round(&mut network, 11);
    for id in honest.clone() {
        let mut below = None;
        for round in 12 - chain..=11 {
            let mut parents = network.proposals(round - 1);
            parents.extend(below);
            let twin = network.vertex(round, 3, id.into(), &parents);
            network.say(3, id, Message::Proposal(plain(&twin)));
            below = Some(twin);
        }
    }
    network.run_ms(1000);
    assert!(network.proposals(12).iter().all(|own| own.previous_round().contains(ValidatorId(3))));
    assert!(honest.into_iter().all(|id| network.status(id).round.0 > 15));
    network.overhear().iter().any(|(.., it)| matches!(it, Message::Words(_)))
}

/// The three chains weigh more than a share, so none may cite both the others' vertices.
#[test]
fn the_slow_path_makes_citable_what_the_honest_signed_before_a_conviction() {
    assert!(goes_on_after_citing_twins(3));
}

#[test]
fn what_they_signed_before_a_conviction_needs_no_slow_path_if_it_is_light() {
    assert!(!goes_on_after_citing_twins(1));
}

fn echoes(network: &mut Network) -> Vec<Citation> {
    let heard = network.overhear().into_iter().filter(|(_, to, _)| *to == 1);
    let words =
        heard.filter_map(|(.., it)| if let Message::Words(it) = it { Some(it) } else { None });
    words.flat_map(|words| words.echoes).filter(|echo| echo.slot.author.0 == 3).collect()
}

/// Two echoes in one slot could have two twins delivered, and so double what liars can make public.
#[test]
fn a_word_is_said_once_for_a_slot_and_repeated_after_a_restart() {
    let mut network = Network::of(4);
    let twins = [0, 1].map(|twin| network.vertex(1, 3, twin, &[]));
    let heard = [Network::start, Network::restart].into_iter().zip(&twins).map(|(start, twin)| {
        start(&mut network, 0);
        let answer =
            Message::Answer { challenge: [1; 8], forgotten: false, mine: None, yours: None };
        (1..4).for_each(|peer| network.say(peer, 0, answer.clone()));
        network.say(3, 0, Message::Proposal(plain(twin)));
        let words = Words { echoes: vec![twin.citation()], vouches: Vec::new() };
        (2..4).for_each(|peer| network.say(peer, 0, Message::Words(words.clone())));
        network.run_ms(500);
        let mut echoes = echoes(&mut network);
        echoes.dedup();
        echoes
    });
    assert_eq!(Vec::from_iter(heard), [[twins[0].citation()]; 2]);
}

/// Otherwise a liar that is not yet convicted could have new twins of the others made public in every round.
#[test]
fn a_vertex_that_cites_a_convict_is_echoed_only_if_its_parents_did_not_tell_of_the_conviction() {
    for (tellers, is_echoed) in [(2, true), (3, false)] {
        let mut network = Network::of(7);
        network.start(0);
        let answer =
            Message::Answer { challenge: [1; 8], forgotten: false, mine: None, yours: None };
        (1..6).for_each(|peer| network.say(peer, 0, answer.clone()));
        network.say(1, 0, proof(&[0, 1].map(|twin| network.vertex(1, 6, twin, &[]))));
        let mut parents = network.round(1, 1..7, &[]);
        for parent in &mut parents[..tellers] {
            let convicts = [ValidatorId(6)].into_iter().collect();
            *parent = network.sign_draft(UnsignedVertex { convicts, ..parent.draft().clone() });
        }
        let citer = network.vertex(2, 3, 0, &parents);
        let words = Words { echoes: vec![citer.citation()], vouches: Vec::new() };
        network.publish(&parents, 0..1);
        network.publish(&[citer], 0..1);
        network.run_ms(100);
        (1..4).for_each(|peer| network.say(peer, 0, Message::Words(words.clone())));
        network.run_ms(500);
        assert_eq!(echoes(&mut network).contains(&words.echoes[0]), is_echoed);
    }
}

/// The asker would charge them to our stock of twins there, and then drop the twins that it needs from us.
#[test]
fn an_answer_of_whole_rounds_holds_no_twins_that_only_a_liar_has_shown() {
    let mut network = Network::of(7);
    let (mut rounds, mut twins) = (vec![Vec::new()], Vec::new());
    for round in 1..=4 {
        twins.extend((0..5).map(|twin| network.vertex(round, 6, twin, rounds.last().unwrap())));
        rounds.push(network.round(round, 1..6, rounds.last().unwrap()));
    }
    let mut held = [rounds.concat(), twins].concat();
    held.sort_by_key(Vertex::round);
    network.start_holding(0, &held);
    network.say(
        1,
        0,
        Message::Fetch(Fetch { wanted: Vec::new(), held: Holdings::default(), subscribes: true }),
    );
    network.run_ms(20);
    let answer = network.overhear().into_iter().find_map(|(.., message)| match message {
        Message::Fetched(vertices) => Some(vertices),
        _ => None,
    });
    let mut sent = Vec::from_iter(answer.unwrap().into_iter().map(|hinted| hinted.vertex));
    sent.sort_by_key(Vertex::slot);
    assert_eq!(sent, rounds.concat());
}

#[test]
fn a_healthy_chain_says_no_words() {
    let (mut network, ..) = honest_of(7);
    network.world = true;
    network.run_ms(2000);
    network.overhear();
    network.run_ms(5000);
    assert!(!network.overhear().iter().any(|(.., it)| matches!(it, Message::Words(_))));
}

/// Every round is late, and nobody lies. Words would only make the network slower still.
#[test]
fn nor_does_one_that_is_merely_slow() {
    let (mut network, honest, _) = honest_of(7);
    network.far.extend(honest.map(|id| (id, 400)));
    network.run_ms(10_000);
    assert!(network.height(0) > 3);
    assert!(!network.overhear().iter().any(|(.., it)| matches!(it, Message::Words(_))));
}

#[test]
fn in_a_stall_words_are_repeated_to_a_few_peers_at_a_time_in_turn() {
    let mut network = Network::of(7);
    network.tuning.serving.burst = 60;
    network.start(0);
    let answer = Message::Answer { challenge: [1; 8], forgotten: false, mine: None, yours: None };
    let vouch =
        Words { echoes: Vec::new(), vouches: vec![network.vertex(1, 6, 0, &[]).citation()] };
    for message in [answer, Message::Words(vouch)] {
        (1..5).for_each(|peer| network.say(peer, 0, message.clone()));
    }
    network.run_ms(500);
    network.overhear();
    let told = [(); 4].map(|()| {
        network.run_ms(1000);
        let words =
            network.overhear().into_iter().filter(|(.., it)| matches!(it, Message::Words(_)));
        Vec::from_iter(words.map(|(_, to, _)| to))
    });
    assert_eq!(told, [[1, 2], [3, 4], [5, 6], [1, 2]]);
}

/// A validator that was far behind has dropped the words of the latest rounds, and may need a quorum's to sign again.
/// Here the older words alone fill a second's allowance, as they do at 150 validators after ten minutes of lockstep.
#[test]
fn the_words_of_the_last_rounds_do_not_wait_behind_those_of_a_long_stall() {
    const TOP: u64 = 14;
    let mut network = Network::of(7);
    network.tuning.serving.burst = 1000;
    network.start(0);
    let answer = Message::Answer { challenge: [1; 8], forgotten: false, mine: None, yours: None };
    (1..5).for_each(|peer| network.say(peer, 0, answer.clone()));
    let mut vertices = Vec::new();
    for round in 1..=TOP {
        vertices = network.round(round, 1..7, &vertices);
        network.publish(&vertices, 0..1);
        let spoken_of = if round < TOP - 1 { &vertices[..] } else { &vertices[..1] };
        let vouches = Vec::from_iter(spoken_of.iter().map(Vertex::citation));
        let words = Message::Words(Words { echoes: Vec::new(), vouches });
        (1..5).for_each(|peer| network.say(peer, 0, words.clone()));
        network.run_ms(10);
    }
    network.run_ms(1000);
    let mut told_within = |ms, round| {
        network.overhear();
        network.run_ms(ms);
        let tells = |it: &Message| matches!(it, Message::Words(words) if words.vouches.iter().any(|vouch| vouch.slot.round.0 == round));
        let told = network.overhear().into_iter().filter(|(.., it)| tells(it));
        BTreeSet::from_iter(told.map(|(_, to, _)| to)).len()
    };
    assert_eq!([told_within(2000, TOP), told_within(6000, 1)], [6, 6]);
}

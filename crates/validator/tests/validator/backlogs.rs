//! Liars keep what they have sent a returning validator unread, so that it never asks an honest peer for what it lacks.
//!
//! They have stopped signing, so the chain needs that validator.

use std::collections::VecDeque;
use std::ops::Range;

use tidewater_consensus::Vertex;
use tidewater_types::{Domain, Height, Round, ValidatorId};
use tidewater_validator::Message;

use crate::liars::Liars;
use crate::network::{Network, plain};

const VICTIM: u16 = 42;
const LIARS: Range<u16> = 43..64;
/// These never answer, since the copies in an answer would push their own vertices out of the parking.
const AUTHORS: Range<u16> = 55..64;
const LAST_ROUND: u64 = 20;
const LOT: Domain = Domain::new("tidewater/fetch-from");

struct Scene {
    network: Network,
    /// The liars' vertices that the victim has parked.
    parked: Vec<Vertex>,
    /// The liars whose answers it awaits, and the last that it has asked for whole rounds.
    asked: VecDeque<u16>,
    source: Option<u16>,
}

impl Scene {
    /// The victim has missed some rounds. Its links to the liars are up again, and it has asked them all.
    fn new() -> Self {
        let (mut network, mut liars) = (Network::of(LIARS.end), Liars::new(LIARS));
        (0..=VICTIM).for_each(|id| network.start(id));
        liars.passed_over.insert(ValidatorId(VICTIM));
        let mut parked = Vec::new();
        while liars.round < LAST_ROUND {
            if liars.round == 4 {
                network.link(VICTIM, false);
            }
            let vertices = liars.next(&network, Vec::new);
            network.publish(&vertices, 0..if liars.round < 4 { LIARS.start } else { VICTIM });
            parked.extend(vertices);
            network.run_ms(10);
        }
        network.run_ms(1000);
        network.overhear();
        let top = network.status(VICTIM).round;
        parked.retain(|vertex| (top + 2..=top + 16).contains(&vertex.round()));
        for liar in LIARS {
            network.set_link(VICTIM, liar, true);
            let progress = Message::Progress { height: Height(0), round: Round(LAST_ROUND) };
            network.say(liar, VICTIM, progress);
        }
        network.publish(&parked, VICTIM..VICTIM + 1);
        network.run_ms(400);
        let mut scene = Self { network, parked, asked: VecDeque::new(), source: None };
        scene.listen();
        scene
    }

    fn listen(&mut self) {
        for (from, to, message) in self.network.overhear() {
            if let (VICTIM, Message::Fetch(fetch)) = (from, message) {
                self.asked.extend((!self.asked.contains(&to)).then_some(to));
                self.source = fetch.wanted.is_empty().then_some(to).or(self.source);
            }
        }
    }

    /// The liar that has owed an answer for longest gives this one, unless it is the source of whole rounds.
    fn answer(&mut self, answer: &Message) {
        let at = self.asked.iter().position(|id| Some(*id) != self.source && !AUTHORS.contains(id));
        if let Some(liar) = at.and_then(|at| self.asked.remove(at)) {
            self.network.say(liar, VICTIM, answer.clone());
        }
    }

    /// Brings up the victim's other links, and gives the liars a turn before each tick.
    fn goes_on(mut self, mut liars: impl FnMut(&mut Self, u64)) -> bool {
        self.network.link(VICTIM, true);
        (0..1500).any(|tick| {
            self.listen();
            liars(&mut self, tick);
            self.network.run_ms(10);
            self.network.height(0) > LAST_ROUND + 4
        })
    }
}

/// The liars take turns to answer with what is parked already, which uses up every step. So the relays of the one that was
/// asked for whole rounds are never all read.
#[test]
fn a_liar_whose_relays_never_end_does_not_keep_others_from_being_asked_for_rounds() {
    let scene = Scene::new();
    let kept = scene.parked.iter().filter(|vertex| AUTHORS.contains(&vertex.author().0));
    let copies = Message::Fetched(kept.cycle().take(28 * 128).map(plain).collect());
    let (held, source) = (Message::Relay(plain(&scene.network.proposals(1)[0])), scene.source);
    assert!(scene.goes_on(|scene, tick| {
        (0..300).for_each(|_| scene.network.say(source.unwrap(), VICTIM, held.clone()));
        if tick % 28 == 0 {
            (0..2).for_each(|_| scene.answer(&copies));
        }
    }));
}

/// Nobody else has the twin that the victim is shown, so whole rounds do not bring it the other. Every second vertex of the
/// liars' answers is beyond the horizon, so that a step reads only two.
#[test]
fn answers_that_are_slow_to_read_do_not_keep_others_from_being_asked_for_parents() {
    let mut scene = Scene::new();
    let Scene { network, parked, .. } = &mut scene;
    let top = network.status(VICTIM).round.0;
    let mut parents = network.proposals(top);
    parents.truncate(network.chain.committee().quorum());
    let twin = network.vertex(top + 1, LIARS.start, 1, &parents);
    network.publish(&[twin], VICTIM..VICTIM + 1);
    let pair = [parked.last().unwrap().clone(), network.vertex(1000, LIARS.start, 0, &[])];
    let slow = Message::Fetched(pair.iter().cycle().take(4096).map(plain).collect());
    assert!(scene.goes_on(|scene, tick| {
        if tick < 3 || tick % 600 == 0 {
            scene.answer(&slow);
        }
    }));
}

/// The same twin. These liars know the victim's clock, and give up a place only in a step whose lot falls to one of them.
#[test]
fn liars_that_can_foresee_the_lot_do_not_keep_others_from_being_asked_for_parents() {
    let Scene { mut network, parked, .. } = Scene::new();
    let top = network.status(VICTIM).round.0;
    let mut parents = network.proposals(top);
    parents.truncate(network.chain.committee().quorum());
    let twin = network.vertex(top + 1, LIARS.start, 1, &parents);
    network.publish(&[twin], VICTIM..VICTIM + 1);
    network.run_ms(10);

    // A new link ends a request. The next is about another vertex, so the last does not count as a failure.
    let mut turns = [0; LIARS.end as usize];
    let mut give_up = |network: &mut Network, liar: u16| {
        turns[usize::from(liar)] ^= 1;
        let round = Round(top + 2 + turns[usize::from(liar)]);
        let own = parked.iter().find(|it| it.author().0 == liar && it.round() == round).unwrap();
        [false, true].into_iter().for_each(|up| network.set_link(VICTIM, liar, up));
        network.say(liar, VICTIM, Message::Proposal(plain(own)));
        network.say(liar, VICTIM, Message::Progress { height: Height(0), round: Round(0) });
    };
    LIARS.for_each(|liar| give_up(&mut network, liar));
    network.run_ms(20);
    network.overhear();
    network.run_ms(200);
    (0..VICTIM).for_each(|id| network.set_link(VICTIM, id, true));
    network.run_ms(50);

    let (mut places, mut last) = (VecDeque::new(), 0);
    assert!((0..3000).any(|_| {
        for (from, to, message) in network.overhear() {
            if let (VICTIM, Message::Fetch(_)) = (from, message) {
                places.push_back(to);
            }
        }
        let lot = |id: &u16| LOT.hash_value(&(network.now_ms() + 10, ValidatorId(*id)));
        let winner = (0..LIARS.end).filter(|id| *id != VICTIM).min_by_key(lot).unwrap();
        let wins = LIARS.contains(&winner) && !places.contains(&winner) && winner != last;
        if places.len() > 3 || places.len() == 3 && wins {
            last = places.pop_front().unwrap();
            give_up(&mut network, last);
        }
        network.run_ms(10);
        network.height(0) > LAST_ROUND + 4
    }));
}

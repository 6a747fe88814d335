//! Liars try to use up the honest validators' stocks of twins with each other, so that none can take a vertex that it needs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tidewater_consensus::{Layer, Vertex};
use tidewater_types::protocol::MAX_LAYERS;
use tidewater_types::{Protocol, Round, ValidatorSet, Wire};
use tidewater_validator::thresholds::twin_stock;
use tidewater_validator::{Fetch, Hinted, Holdings, Message, Words};

use crate::network::{Network, plain};

/// The last honest validator is cut off, so a round ends only when the liars sign.
struct Scene {
    network: Network,
    /// The honest validators that are linked.
    honest: Range<u16>,
    /// The first of these signs nothing but twins.
    liars: Range<u16>,
    /// The round that the honest have signed, and the liars have not.
    round: u64,
    /// What the other liars have signed in each round, and what they cite next.
    lies: BTreeMap<u64, Vec<Vertex>>,
    parents: Vec<Vertex>,
    twins: u64,
}

impl Scene {
    fn on(mut network: Network) -> Self {
        let committee = network.chain.committee();
        let (quorum, size) = (committee.quorum() as u16, committee.size() as u16);
        (0..quorum).for_each(|id| network.start(id));
        let (honest, liars, (lies, parents)) = (0..quorum - 1, quorum..size, Default::default());
        let mut scene = Self { network, honest, liars, round: 1, lies, parents, twins: 0 };
        scene.wait_for_the_honest();
        scene.go_on(12);
        scene
    }

    /// All the honest are linked for so many rounds.
    fn go_on(&mut self, rounds: u64) {
        self.network.link(self.honest.end, true);
        self.abstain(rounds);
        self.network.link(self.honest.end, false);
        self.abstain(2);
    }

    fn signed(&self, round: u64) -> Vec<Vertex> {
        let mut signed = self.network.proposals(round);
        signed.retain(|vertex| self.honest.contains(&vertex.author().0));
        signed
    }

    fn wait_for_the_honest(&mut self) {
        for tick in 1.. {
            if self.signed(self.round).len() == self.honest.len() {
                break;
            }
            self.network.run_ms(10);
            // Lockstep's pauses take no steps.
            self.network.freeze_ms(if tick % 16 == 0 { 3000 } else { 0 });
            self.network.overhear();
        }
    }

    /// The liars sign so many rounds, and vote for a leader only if the honest refuse it.
    fn abstain(&mut self, rounds: u64) {
        for _ in 0..rounds {
            let Self { network, round, parents, liars, honest, .. } = &*self;
            let lies = network.round(*round, liars.start + 1..liars.end, parents);
            let mut leaders = network.leaders_of(0, *round);
            leaders.truncate(1 + leaders.iter().position(|id| honest.contains(&id.0)).unwrap_or(0));
            self.network.publish(&lies, 0..self.liars.start);
            self.parents = [&self.signed(self.round)[..], &lies].concat();
            self.lies.insert(self.round, lies);
            self.round += 1;
            self.wait_for_the_honest();
            let honest = self.signed(self.round);
            leaders.retain(|id| honest.iter().any(|it| !it.draft().refusals.contains(*id)));
            self.parents.retain(|parent| !leaders.contains(&parent.author()));
        }
    }

    /// One more twin, as large as can be. It cites the honest, and the twin `below` if there is one.
    fn twin(&mut self, round: u64, author: u16, below: Option<&Vertex>) -> Hinted {
        self.twins += 1;
        let mut parents = self.signed(round - 1);
        parents.push(below.unwrap_or(&self.lies[&(round - 1)][0]).clone());
        let acks = self.network.invented_acks();
        let mut draft =
            self.network.loaded_vertex(round, author, self.twins, &parents, acks).draft().clone();
        draft.layers.extend((1..MAX_LAYERS).filter_map(|back| {
            let round = round - 1 - back as u64;
            let late = self.lies[&round].get(back)?;
            let (authors, digest) =
                (ValidatorSet::from_iter([late.author()]), Layer::digest_of(&[late.digest().0]));
            Some(Layer { round: Round(round), authors, digest })
        }));
        let hints = Vec::from_iter(below.map(Vertex::citation));
        Hinted { hints, vertex: self.network.sign_draft(draft) }
    }

    /// Each honest validator is shown chains of five twins. Two liars then ask it for the last of a chain, together with
    /// its own latest vertex, and so seem to lack four of that one's parents.
    fn launder(&mut self) {
        let everyone = ValidatorSet::from_iter(self.network.chain.committee().members());
        let held = ((self.round - 6, vec![everyone; 6]), Vec::<u8>::new()).encode();
        let held = Holdings::decode(&held).unwrap();
        let (first, mut requests) = (self.liars.start, Vec::new());
        for second in first + 1..self.liars.end {
            for own in self.signed(self.round) {
                let (to, mut last) = (own.author().0, None);
                for round in self.round - 5..self.round {
                    let twin = self.twin(round, first, last.as_ref());
                    last = Some(twin.vertex.clone());
                    self.network.say(second, to, Message::Relay(twin));
                }
                let wanted = vec![own.citation(), last.unwrap().citation()];
                let fetch = Fetch { wanted, held: held.clone(), subscribes: false };
                requests.push((second, to, Message::Fetch(fetch)));
            }
        }
        self.network.run_ms(20);
        for of_one in requests.chunks(self.honest.len()) {
            of_one.iter().for_each(|(_, to, it)| self.network.say(first, *to, it.clone()));
            self.network.run_ms(10);
        }
        requests.into_iter().for_each(|(second, to, it)| self.network.say(second, to, it));
        self.network.run_ms(500);
        self.network.overhear();
    }

    /// The one that is cut off is a round behind. It is linked to validator 0 for a moment, and asks for whole rounds. The first
    /// liar has shown validator 0 a vertex of that round, and shows the asker another before the answer comes.
    fn slip_in_a_twin(&mut self) {
        let (liar, asker, round, parents) =
            (self.liars.start, self.honest.end, self.round, self.parents.clone());
        let acks = self.network.invented_acks();
        let [first, twin] = [0, 1]
            .map(|salt| self.network.loaded_vertex(round, liar, salt, &parents, acks.clone()));
        self.abstain(1);
        self.network.publish(&[twin], 0..1);
        self.network.run_ms(100);
        self.network.freeze_ms(1000);
        self.network.set_link(asker, 0, true);
        self.network.set_link(asker, liar, true);
        self.network.run_ms(20);
        self.network.say(liar, asker, Message::Relay(plain(&first)));
        self.network.run_ms(100);
        self.network.link(asker, false);
    }

    /// The other liars show each honest validator twins of its own, and fall silent. The one that was cut off is back.
    fn goes_on_after_a_split(&mut self) -> bool {
        for to in self.honest.clone() {
            for liar in self.liars.start + 1..self.liars.end {
                let twin = self.twin(self.round, liar, None);
                self.network.say(liar, to, Message::Proposal(twin));
            }
        }
        self.round += 1;
        self.wait_for_the_honest();
        goes_on_with(self.honest.end, &mut self.network)
    }
}

/// Links the validator that was `away`, and gives the heights some minutes to go on.
/// It asks twice, since the first heights may all come from rounds before the attack.
fn goes_on_with(away: u16, network: &mut Network) -> bool {
    network.link(away, true);
    (0..2).all(|_| {
        let stalled_at = network.height(0);
        (0..300).any(|_| {
            network.run_ms(50);
            network.freeze_ms(1000);
            network.overhear();
            network.height(0) > stalled_at + 3
        })
    })
}

/// A small committee, with a small stock and a deep graph, stands in for one of 106, where one pass is enough.
#[test]
fn twins_that_liars_ask_for_beside_an_honest_vertex_are_not_sent_to_everyone() {
    let protocol = Protocol { collection_depth: 96, ..Protocol::default() };
    let mut network = Network::with_protocol(31, protocol);
    network.tuning.twins.burst = 160 << 10;
    let mut scene = Scene::on(network);
    scene.launder();
    scene.go_on(64);
    scene.launder();
    let (held, shown) = (scene.network.status(0).twin_bytes, 2 * 9 * 5 * 2500);
    assert!(held <= shown, "{held} bytes of twins, of which liars sent {shown}");
    assert!(scene.goes_on_after_a_split());
}

/// The asker convicts the liar at once, but its proof is slow to arrive. Nobody cites what validator 0 was shown.
#[test]
fn a_liar_whose_proof_is_delayed_cannot_fill_an_honest_stock_through_whole_rounds() {
    let protocol = Protocol { collection_depth: 96, ..Protocol::default() };
    let mut network = Network::with_protocol(16, protocol);
    network.tuning.twins.burst = 64 << 10;
    let mut scene = Scene::on(network);
    let asker = scene.honest.end;
    scene.network.muffled.insert(asker);
    for _ in 0..64 {
        scene.slip_in_a_twin();
    }
    scene.network.muffled.clear();
    for liar in scene.liars.start + 1..scene.liars.end {
        let first = scene.twin(scene.round, liar, None);
        scene.network.set_link(asker, liar, true);
        scene.network.say(liar, asker, Message::Proposal(first));
    }
    assert!(scene.goes_on_after_a_split());
}

/// A vertex's own chain counts against no share. Each liar shows one of every uncollected round to `f + 1` honest validators,
/// and has it made public. The others were shown twins of it first, and each chain fills several stocks there.
#[test]
fn public_chains_of_twins_that_outweigh_every_stock_are_fetched_all_the_same() {
    let protocol = Protocol { collection_depth: 256, ..Protocol::default() };
    let mut network = Network::with_protocol(16, protocol);
    network.tuning.twins.burst = 64 << 10;
    network.tuning.waits.min_round = Duration::ZERO;
    let (holders, victims, away, liars) = (0..6, 6..10, 10, 11..16);
    (0..=away).for_each(|id| network.start(id));
    while network.status(0).round.0 < protocol.collection_depth {
        network.run_ms(50);
    }
    network.link(away, false);
    network.run_ms(500);
    let (last, mut heads) = (network.status(0).proposed_round.0, Vec::new());
    for liar in liars.clone() {
        let mut below = None;
        for round in 1..=last {
            let mut parents = network.proposals(round - 1);
            network.publish(&[network.vertex(round, liar, 1, &parents)], victims.clone());
            parents.extend(below);
            let vertex = network.loaded_vertex(round, liar, 0, &parents, network.invented_acks());
            network.tell(liar, holders.clone(), Message::Proposal(plain(&vertex)));
            below = Some(vertex);
        }
        heads.extend(below.as_ref().map(Vertex::citation));
    }
    let words = Message::Words(Words { echoes: heads.clone(), vouches: heads });
    liars.for_each(|liar| network.tell(liar, holders.clone(), words.clone()));
    network.run_ms(1000);
    assert!(network.proposals(last + 1)[0].previous_round().len() > 11, "the chains are cited");
    assert!(goes_on_with(away, &mut network));
}

/// One honest validator is away, so the liars choose who sees their chains delivered: validator 0 alone, which cites them. To
/// the victim they are twins that nothing backs. It fetches them from validator 0, and the liars fill each stock as it grows.
///
/// Returns the bytes of twins that the victim holds after so many seconds, and what the chains and the liars' usual stocks come to.
fn held_after_a_ratchet(mut network: Network, seconds: u64) -> (usize, usize) {
    let committee = network.chain.committee();
    let (faulty, size) = (committee.max_faulty() as u16, committee.size() as u16);
    let (holders, victim, away) = (0..faulty + 1, faulty + 1, 2 * faulty);
    let (liars, acks) = (away + 1..size, network.invented_acks());
    network.tuning.waits.min_round = Duration::ZERO;
    (0..=away).for_each(|id| network.start(id));
    while network.status(0).round.0 < network.chain.protocol().collection_depth {
        network.run_ms(50);
    }
    network.link(away, false);
    network.run_ms(500);
    let (last, mut heads) = (network.status(0).proposed_round.0, Vec::new());
    let mut allowed = liars.len() * twin_stock(committee, &network.tuning);
    for liar in liars.clone() {
        let mut below = None;
        for round in 1..=last {
            let mut parents = network.proposals(round - 1);
            network.publish(&[network.vertex(round, liar, 1, &parents)], victim..victim + 1);
            parents.extend(below);
            let vertex = network.loaded_vertex(round, liar, 0, &parents, acks.clone());
            network.tell(liar, holders.clone(), Message::Proposal(plain(&vertex)));
            allowed += vertex.footprint_bytes();
            below = Some(vertex);
        }
        heads.extend(below.as_ref().map(Vertex::citation));
    }
    for liar in liars.clone() {
        let echoes = Words { echoes: heads.clone(), vouches: Vec::new() };
        network.tell(liar, holders.clone(), Message::Words(echoes));
        network.say(liar, 0, Message::Words(Words { echoes: Vec::new(), vouches: heads.clone() }));
    }
    network.run_ms(1000);
    let (parents, mut salts) = (network.proposals(last - 1), 2..);
    for _ in 0..seconds * 4 {
        for (liar, salt) in liars.clone().flat_map(|liar| [liar; 8]).zip(&mut salts) {
            let junk = network.loaded_vertex(last, liar, salt, &parents, acks.clone());
            network.say(liar, victim, Message::Relay(plain(&junk)));
        }
        network.run_ms(10);
        network.freeze_ms(240);
        network.overhear();
    }
    (network.status(victim).twin_bytes, allowed)
}

#[test]
fn liars_get_no_larger_stocks_for_what_one_honest_peer_is_charged() {
    let protocol = Protocol { collection_depth: 64, ..Protocol::default() };
    let mut network = Network::with_protocol(16, protocol);
    network.tuning.twins.burst = 64 << 10;
    let (held, allowed) = held_after_a_ratchet(network, 15);
    assert!(held <= 2 * allowed, "{held} bytes, of {allowed}");
}

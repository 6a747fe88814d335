//! Random graphs that `f` liars and an unkind network could make.
//!
//! Votes and refusals sit on the thresholds, liars sign up to three twins a round, and some of their vertices
//! cite parents that do not exist, which only collection can waive.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use tidewater_consensus::{Layer, ParcelId, UnsignedVertex, Valid, Vertex};
use tidewater_types::protocol::{MAX_LAYERS, MAX_PARCEL_WEIGHT};
use tidewater_types::{Digest, Round, ValidatorId, ValidatorSet};

use tidewater_consensus::testing::{Built, Fixture, layers, parcel, slot};

const ROUNDS: u64 = 50;

struct Weather<'a> {
    fixture: &'a Fixture,
    rng: &'a mut ChaCha8Rng,
    /// How likely a vertex is to cite each author beyond its quorum.
    generosity: f64,
    /// How likely it is to hear the same authors first, and the same twin, as the others do.
    conformity: f64,
    slots: BTreeMap<(u64, usize), Vec<Vertex>>,
}

/// The vertices of a graph, parents first.
pub fn hostile_graph(fixture: &Fixture, rng: &mut ChaCha8Rng) -> Vec<Built> {
    let committee = fixture.chain.committee();
    let mut authors: Vec<_> = (0..committee.size()).collect();
    authors.shuffle(rng);
    let liars = authors[..committee.max_faulty()].to_vec();
    let generosity = *[0.0, 0.3, 0.5, 0.8, 0.95].choose(rng).unwrap();
    let conformity = rng.random_range(0.0..1.0);
    let mut weather = Weather { fixture, rng, generosity, conformity, slots: BTreeMap::new() };

    let mut all = Vec::new();
    let wariness = *[0.0, 0.2, 0.5].choose(weather.rng).unwrap();
    for round in 1..=ROUNDS {
        authors.shuffle(weather.rng);
        let most = if weather.rng.random_bool(wariness) { committee.max_faulty() } else { 0 };
        let refused = Vec::from_iter(authors.sample(weather.rng, most).copied());
        for author in 0..committee.size() {
            let lies = liars.contains(&author);
            for twin in 0..if lies { weather.rng.random_range(1..=3) } else { 1 } {
                let parents = weather.parents(round, &authors);
                let mut cited = layers(&parents);
                if lies && weather.rng.random_bool(0.1) {
                    cited.extend(weather.invented_layer(round, &cited));
                }
                let vertex = fixture.sign_draft(UnsignedVertex {
                    slot: slot(round, author),
                    salt: [twin; 8],
                    layers: cited,
                    acks: weather.acks(round, committee.size()),
                    refusals: weather.refusals(&refused),
                    ..UnsignedVertex::default()
                });
                weather.slots.entry((round, author)).or_default().push(vertex.clone());
                all.push(Built { valid: Valid::logged(vertex, &fixture.chain).unwrap(), parents });
            }
        }
    }
    all
}

/// A graph in which all draw lots. Each liar's twins show its ticket, none, or another round's.
pub fn graph_with_tickets(fixture: &Fixture, rng: &mut ChaCha8Rng) -> Vec<Built> {
    let committee = fixture.chain.committee();
    let mut authors: Vec<_> = (0..committee.size()).collect();
    let (generosity, conformity) = (rng.random_range(0.0..1.0), rng.random_range(0.5..1.0));
    let mut weather = Weather { fixture, rng, generosity, conformity, slots: BTreeMap::new() };
    let mut all = Vec::new();
    for round in 1..=ROUNDS / 2 {
        authors.shuffle(weather.rng);
        for author in 0..committee.size() {
            let mut tickets = vec![Some(round)];
            if author >= committee.quorum() {
                tickets.extend([None, Some(round + 1)]);
                tickets.shuffle(weather.rng);
            }
            for drawn_for in tickets {
                let ticket = drawn_for.map(|round| fixture.ticket(slot(round, author)));
                let draft = UnsignedVertex {
                    slot: slot(round, author),
                    ticket,
                    ..UnsignedVertex::default()
                };
                let built = fixture.build_draft(draft, weather.parents(round, &authors));
                weather.slots.entry((round, author)).or_default().push(built.vertex().clone());
                all.push(built);
            }
        }
    }
    all
}

impl Weather<'_> {
    /// When most hear the round before in one order, some vertices get every vote and some few.
    fn parents(&mut self, round: u64, usual_order: &[usize]) -> Vec<Vertex> {
        let (chain, rng) = (&self.fixture.chain, &mut *self.rng);
        let mut heard = usual_order.to_vec();
        if !rng.random_bool(self.conformity) {
            heard.shuffle(rng);
        }
        let cite = |(rank, author): (usize, usize)| {
            let prompt = rank < chain.committee().quorum() || rng.random_bool(self.generosity);
            let late = rng.random_range(2..2 * chain.protocol().collection_depth);
            let twins =
                self.slots.get(&(round.checked_sub(if prompt { 1 } else { late })?, author));
            let twins = twins.filter(|_| prompt || rng.random_bool(0.6))?;
            if rng.random_bool(self.conformity) { twins.first() } else { twins.choose(rng) }
                .cloned()
        };
        heard.into_iter().enumerate().filter_map(cite).collect()
    }

    /// Some of those whom a round's vertices may refuse.
    fn refusals(&mut self, refused: &[usize]) -> ValidatorSet {
        let some = refused.iter().filter(|_| self.rng.random_bool(0.6));
        some.map(|id| ValidatorId(*id as u16)).collect()
    }

    /// Acknowledgements of recent and lapsed parcels, some of them twins, and heavy enough to make
    /// heights full.
    fn acks(&mut self, round: u64, size: usize) -> Vec<ParcelId> {
        let mut acks = Vec::new();
        for _ in 0..self.rng.random_range(0..=size) {
            let oldest = *[1, 1, 2, 9].choose(self.rng).unwrap();
            let named = round.saturating_sub(self.rng.random_range(0..=oldest)).max(1);
            let (carrier, twin) = (self.rng.random_range(0..3), self.rng.random_ratio(1, 4));
            let weight = MAX_PARCEL_WEIGHT / (1 + carrier as u32);
            acks.push(ParcelId { weight, ..parcel(slot(named, carrier), twin.into()) });
        }
        acks.sort();
        acks.dedup_by_key(|ack| ack.slot);
        acks
    }

    /// A parent that nobody signed, in a round that some views have collected and some have not.
    fn invented_layer(&mut self, round: u64, cited: &[Layer]) -> Option<Layer> {
        let chain = &self.fixture.chain;
        let round =
            Round(round) - (chain.protocol().collection_depth + self.rng.random_range(4..10));
        let is_free = |id: &ValidatorId| cited.iter().all(|layer| !layer.authors.contains(*id));
        let authors = [chain.committee().members().find(is_free)?].into_iter().collect();
        let fits = cited.len() < MAX_LAYERS && Round(0) < round && round < cited.last()?.round;
        fits.then_some(Layer { round, authors, digest: Digest([1; 32]) })
    }
}

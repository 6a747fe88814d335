//! A search for a fork: several views of one hostile graph must order the same heights.
//!
//! Views differ in the order of delivery, in how much they ever see, in when they collect, and in
//! whether they jump to a height that another ordered. `SEEDS=20000` searches further.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_consensus::{
    Citation, Commit, Decision, Graph, Orderer, ParcelId, UnsignedVertex, Valid, Verdict, Vertex,
    decide,
};
use tidewater_types::protocol::MAX_PARCEL_WEIGHT;
use tidewater_types::{Protocol, Round, Time, ValidatorId};

use crate::hostile::hostile_graph;
use tidewater_consensus::testing::{Built, Fixture, all_anchors, slot};

const VIEWS: usize = 6;

/// One height, as the first view to reach it ordered it.
#[derive(Debug, PartialEq)]
struct Ordered {
    time: Time,
    vertices: Vec<Citation>,
    parcels: Vec<ParcelId>,
    resume: Bytes,
}

/// How often the search met each case. It proves nothing about one that it never meets.
#[derive(Debug, Default)]
struct Coverage {
    compared: u64,
    indirect_commits: u64,
    indirect_skips: u64,
    /// Heights whose anchor was a backup's.
    backups: u64,
    jumps: u64,
    parcels: u64,
}

struct Search<'a> {
    seed: u64,
    rng: ChaCha8Rng,
    fixture: Fixture,
    log: Vec<Ordered>,
    coverage: &'a mut Coverage,
}

impl Search<'_> {
    fn view(&mut self, all: &BTreeMap<Citation, Built>) {
        let (committee, protocol) =
            (self.fixture.chain.committee(), *self.fixture.chain.protocol());
        let (mut graph, mut orderer) =
            (Graph::new(committee), Orderer::genesis(committee, protocol));
        let disorder = self.rng.random_range(1..24);
        let loss = *[0.0, 0.0, 0.2, 0.5, 0.8].choose(&mut self.rng).unwrap();
        let diligence = *[0.3, 0.7].choose(&mut self.rng).unwrap();
        let mut arrivals: Vec<_> = all.keys().filter(|_| !self.rng.random_bool(loss)).collect();
        arrivals.sort_by_cached_key(|at| at.slot.round.0 * 2 + self.rng.random_range(0..disorder));

        let mut waiting = BTreeMap::new();
        for &arrival in arrivals {
            // What was lost is fetched only if something cites it.
            let mut wanted = vec![arrival];
            while let Some(at) = wanted.pop() {
                let is_known = at.slot.round <= graph.collected() || graph.get(at).is_some();
                if !is_known && waiting.insert(at, &all[&at]).is_none() {
                    wanted.extend(all[&at].parents.iter().map(Vertex::citation));
                }
            }
            waiting
                .retain(|at, built| at.slot.round > graph.collected() && !built.accept(&mut graph));
            while let Some(commit) = orderer.next(&graph) {
                if self.rng.random_bool(diligence) {
                    orderer = Orderer::resume(&self.fixture.chain, &commit.resume).unwrap();
                    graph.collect(orderer.collected());
                }
                self.compare(commit);
            }
            let ahead = &self.log[orderer.height().0 as usize..];
            if let Some(target) = ahead[..ahead.len().min(6)].choose(&mut self.rng)
                && self.rng.random_bool(0.01)
            {
                orderer = Orderer::resume(&self.fixture.chain, &target.resume).unwrap();
                graph.collect(orderer.collected());
                self.coverage.jumps += 1;
            }
        }
    }

    fn compare(&mut self, commit: Commit) {
        for decision in commit.decisions.iter().filter(|decision| !decision.direct) {
            match decision.verdict {
                Some(Verdict::Skip) => self.coverage.indirect_skips += 1,
                _ => self.coverage.indirect_commits += 1,
            }
        }
        let is_backup = |last: &[Decision; 2]| last[0].slot.round == last[1].slot.round;
        self.coverage.backups += u64::from(commit.decisions.last_chunk().is_some_and(is_backup));
        let vertices = commit.vertices.iter().map(Vertex::citation).collect();
        let Commit { height, time, parcels, resume, .. } = commit;
        self.coverage.parcels += parcels.len() as u64;
        let ordered = Ordered { time, vertices, parcels, resume };
        match self.log.get(height.0 as usize - 1) {
            None => self.log.push(ordered),
            Some(first) => {
                assert_eq!(*first, ordered, "seed {} forks at {:?}", self.seed, height);
                self.coverage.compared += 1;
            }
        }
    }
}

fn search(seed: u64, coverage: &mut Coverage) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let protocol = Protocol {
        collection_depth: rng.random_range(4..8),
        anchors_per_round: rng.random_range(1..5),
        anchor_pool_percent: rng.random_range(1..=100),
        leader_set_size: rng.random_range(1..10),
        extra_acks_percent: *[0, 0, 10, 34].choose(&mut rng).unwrap(),
        height_weight: u64::from(MAX_PARCEL_WEIGHT) * rng.random_range(1..4),
        ..Protocol::default()
    };
    let size = *[4, 4, 4, 5, 6, 7, 7, 8, 9, 10].choose(&mut rng).unwrap();
    // At the slower pace, leaders retire.
    let mut fixture = Fixture::new(size, protocol);
    fixture.round_ms = [100, 1000][seed as usize % 2];
    let all = hostile_graph(&fixture, &mut rng).into_iter();
    let all = all.map(|built| (built.vertex().citation(), built)).collect();
    let mut search = Search { seed, rng, fixture, log: Vec::new(), coverage };
    (0..VIEWS).for_each(|_| search.view(&all));

    assert!(search.log.is_sorted_by_key(|height| height.time), "seed {seed}");
    let mut slots: Vec<_> =
        search.log.iter().flat_map(|height| &height.vertices).map(|at| at.slot).collect();
    slots.sort();
    assert!(slots.is_sorted_by(|a, b| a < b), "seed {seed} ordered a slot twice");
    let mut parcels = BTreeSet::new();
    for height in &search.log {
        let weight: u64 = height.parcels.iter().map(|parcel| u64::from(parcel.weight)).sum();
        assert!(weight <= protocol.height_weight, "seed {seed} overfilled a height");
        let are_new = height.parcels.iter().all(|parcel| parcels.insert(parcel.slot));
        assert!(are_new, "seed {seed} ordered two parcels of one slot");
    }
}

#[test]
fn no_view_of_a_hostile_graph_forks() {
    let seeds = std::env::var("SEEDS").map_or(400, |seeds| seeds.parse().unwrap());
    let mut coverage = Coverage::default();
    (0..seeds).for_each(|seed| search(seed, &mut coverage));
    println!("{seeds} seeds: {coverage:?}");
    let Coverage { compared, indirect_commits, indirect_skips, backups, jumps, parcels } = coverage;
    assert!(compared.min(parcels) > 40 * seeds, "{coverage:?}");
    assert!(indirect_commits.min(indirect_skips).min(backups).min(jumps) > seeds, "{coverage:?}");
}

/// A validator looks at an open slot on every step. If that took twins times twins, this would not
/// end.
#[test]
fn a_flood_of_twins_leaves_an_open_slot_cheap_to_look_at() {
    let fixture = Fixture::new(4, all_anchors(8));
    let mut graph = Graph::new(fixture.chain.committee());
    let mut previous: Vec<Vertex> = Vec::new();
    for round in 1..=4 {
        // Validators 0 and 1 cite the liar, 3, and the others do not: no commit, and no skip.
        let cited = |author| previous.iter().take(if author < 2 { 4 } else { 3 }).cloned();
        let firsts: Vec<_> =
            (0..4).map(|by| fixture.build(slot(round, by), 0, cited(by).collect())).collect();
        assert!(firsts.iter().all(|built| built.accept(&mut graph)));
        let (chain, like) = (&fixture.chain, firsts[3].vertex());
        for salt in (1..10_000).map(u64::to_le_bytes).filter(|_| round == 2 || round == 3) {
            let twin = Vertex::sign(
                chain,
                &fixture.venue,
                UnsignedVertex { salt, ..like.draft().clone() },
            );
            graph.accept(&Valid::logged(twin, chain).unwrap(), &[]).unwrap();
        }
        previous = firsts.iter().map(|built| built.vertex().clone()).collect();
    }
    for _ in 0..1000 {
        let anchors = |_| vec![ValidatorId(3)];
        assert_eq!(decide(&graph, Round(2), Round(2), anchors)[0].verdict, None);
    }
}

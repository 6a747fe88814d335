//! Random graphs with twins, delivered to several validators in different orders, each collecting
//! at its own pace. Their heights must be prefixes of one another.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_consensus::{Graph, Orderer, Valid, Vertex, decide};
use tidewater_types::{Protocol, Round, Timestamp, ValidatorId};

use crate::fixture::{Built, Fixture, all_anchors, slot};

const ROUNDS: u64 = 50;

/// The first `f` validators sign up to three twins a round. Everybody cites at random.
fn random_graph(fixture: &Fixture, rng: &mut ChaCha8Rng) -> Vec<Built> {
    let committee = fixture.chain.committee();
    let generosity = rng.random_range(0.5..1.0);
    let mut all: Vec<Built> = Vec::new();
    let mut by_author: Vec<Vec<Vertex>> = vec![Vec::new(); committee.size()];
    for round in 1..=ROUNDS {
        let start = all.len();
        for author in 0..committee.size() {
            let twins = if author < committee.max_faulty() { rng.random_range(1..=3) } else { 1 };
            for twin in 0..twins {
                let mut others: Vec<_> = by_author.iter().collect();
                others.shuffle(rng);
                let cite = |(rank, vertices): (usize, &Vec<Vertex>)| {
                    let prompt = rank < committee.quorum() || rng.random_bool(generosity);
                    let back = if prompt { 1 } else { rng.random_range(2..10) };
                    let in_slot: Vec<_> =
                        vertices.iter().filter(|v| v.round().0 + back == round).collect();
                    let favourite = in_slot.first().filter(|_| rng.random_bool(generosity));
                    favourite.or(in_slot.choose(rng)).map(|vertex| (*vertex).clone())
                };
                let parents = others.into_iter().enumerate().filter_map(cite).collect();
                all.push(fixture.build(slot(round, author), twin, parents));
            }
        }
        for built in &all[start..] {
            by_author[built.vertex().author().index()].push(built.vertex().clone());
        }
    }
    all
}

type Heights = Vec<(Timestamp, Vec<Vertex>, bytes::Bytes)>;

fn heights_seen_by_one(fixture: &Fixture, vertices: &[Built], rng: &mut ChaCha8Rng) -> Heights {
    let chain = &fixture.chain;
    let mut graph = Graph::new(chain.committee());
    let mut orderer = Orderer::genesis(chain.committee(), *chain.protocol());
    let disorder = rng.random_range(1..12);
    let mut arrivals: Vec<_> = vertices.iter().collect();
    arrivals.sort_by_cached_key(|built| {
        built.vertex().round().0 * 2 + rng.random_range(0..2 * disorder)
    });

    let (mut waiting, mut heights) = (Vec::new(), Vec::new());
    for built in arrivals {
        waiting.push(built);
        waiting.sort_by_key(|built| built.vertex().round());
        waiting.retain(|built| {
            built.vertex().round() > graph.collected() && !built.accept(&mut graph)
        });
        while let Some(commit) = orderer.next(&graph) {
            if rng.random_bool(0.3) {
                orderer = Orderer::resume(chain, &commit.resume).unwrap();
                graph.collect(orderer.collected());
            }
            heights.push((commit.timestamp, commit.vertices, commit.resume));
        }
    }
    heights
}

#[test]
fn heights_agree_under_twins_collection_and_any_order_of_delivery() {
    let mut committed = 0;
    for seed in 0..150 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let protocol = Protocol {
            collection_depth: rng.random_range(4..8),
            anchors_per_round: rng.random_range(1..4),
            anchor_pool_percent: rng.random_range(30..=100),
            ..Protocol::default()
        };
        let fixture = Fixture::new(rng.random_range(4..=9), protocol);
        let vertices = random_graph(&fixture, &mut rng);
        let first = heights_seen_by_one(&fixture, &vertices, &mut rng);
        for _ in 0..3 {
            let other = heights_seen_by_one(&fixture, &vertices, &mut rng);
            let shared = first.len().min(other.len());
            assert_eq!(first[..shared], other[..shared], "seed {seed}");
        }

        assert!(first.is_sorted_by_key(|(timestamp, ..)| *timestamp), "seed {seed}");
        let mut slots: Vec<_> =
            first.iter().flat_map(|(_, ordered, _)| ordered).map(Vertex::slot).collect();
        slots.sort();
        assert!(slots.is_sorted_by(|a, b| a < b), "seed {seed} ordered a slot twice");
        committed += first.len();
    }
    assert!(committed > 2000, "only {committed} heights were compared");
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
            let (key, layers) = (&fixture.venue, like.layers().to_vec());
            let twin = Vertex::sign(chain, key, like.slot(), Timestamp(0), salt, layers, vec![]);
            graph.accept(&Valid::logged(twin, chain).unwrap(), &[]).unwrap();
        }
        previous = firsts.iter().map(|built| built.vertex().clone()).collect();
    }
    for _ in 0..1000 {
        let anchors = |_| [ValidatorId(3)].into_iter().collect();
        assert_eq!(decide(&graph, Round(2), Round(2), anchors)[0].verdict, None);
    }
}

//! What a liar can make of its report and of its signed copy. It has seen every certificate.

use std::sync::Arc;

use bytes::Bytes;
use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use tidewater_hand_over::{Heights, Proposal, Report, Snapshot};
use tidewater_ledger::State;
use tidewater_types::{Height, HeightRecord, Kind, ValidatorId};
use tidewater_validator::Execution;

use crate::network::{Network, key};

fn record(network: &Network, height: u64) -> Arc<HeightRecord> {
    network.certified.iter().find(|it| it.height().0 == height).unwrap().clone()
}

/// The true state at any certified height, whatever slices wait there.
pub fn snapshot(network: &Network, height: Height) -> Snapshot {
    let opening = State::genesis(network.chain.genesis());
    let mut execution = Execution::new(network.chain.latest().into(), 1, opening, None);
    (1..=height.0).for_each(|at| execution.replay(&record(network, at)).unwrap());
    execution.settle().unwrap();
    let (mut state, header) = (execution.into_state(), *record(network, height.0).header());
    let mut parts = vec![hex::encode(state.begin_checkpoint(&header))];
    parts.extend(std::iter::from_fn(|| state.next_piece()).map(|(_, piece)| hex::encode(piece)));
    serde_json::from_value(json!({"header": header.digest(), "parts": parts})).unwrap()
}

/// Its report, but as if no slice waited.
pub fn at_its_last_height(network: &mut Network, liar: u16) -> Report {
    let report = network.report(liar).unwrap();
    Report { state: Some(snapshot(network, report.heights.last().unwrap().height)), ..report }
        .signed(&network.chain, &key(liar))
}

/// Drops some of `heights`, or alters one.
fn spoil(heights: &Heights, rng: &mut ChaCha8Rng) -> Heights {
    let mut records = heights.all().to_vec();
    if records.is_empty() {
        return Heights::default();
    }
    let at = rng.random_range(0..records.len());
    match rng.random_range(0..6) {
        0 => drop(records.drain(..at)),
        1 => drop(records.remove(at)),
        2 => records.shuffle(rng),
        3 => Arc::make_mut(&mut records[at]).batches.clear(),
        4 => Arc::make_mut(&mut Arc::make_mut(&mut records[at]).certified).header.state.0[0] ^= 1,
        _ => {
            Arc::make_mut(&mut Arc::make_mut(&mut records[at]).certified).certificate =
                Default::default()
        }
    }
    records.into_iter().collect()
}

fn flip_bits(all: &mut [Bytes], rng: &mut ChaCha8Rng) {
    for bytes in all {
        let mut flipped = bytes.to_vec();
        flipped[rng.random_range(0..bytes.len())] ^= 1;
        *bytes = flipped.into();
    }
}

/// Its report, with one or two lies.
pub fn report(network: &mut Network, liar: u16) -> Report {
    let mut report = network.report(liar).unwrap();
    for _ in 0..network.rng.random_range(1..=2) {
        let newest = network.highest() - network.rng.random_range(0..2);
        let any = Height(network.rng.random_range(1..=newest.0));
        match network.rng.random_range(0..9) {
            0 | 1 => {
                report.heights = [record(network, newest.0)].into_iter().collect();
                report.state = Some(snapshot(network, newest));
            }
            2 => report.state = Some(snapshot(network, any)),
            3 => report.heights = spoil(&report.heights, &mut network.rng),
            4 => flip_bits(&mut report.remains.vertices, &mut network.rng),
            5 => flip_bits(&mut report.remains.parcels, &mut network.rng),
            6 => report.stranded = [record(network, newest.0)].into_iter().collect(),
            7 => report.replays_from = Height(u64::MAX),
            _ => {
                let made = (any.0..=newest.0).map(|at| record(network, at)).collect();
                report.unlogged = spoil(&made, &mut network.rng);
                (report.drained, report.state) = (true, None);
            }
        }
    }
    report.signed(&network.chain, &key(liar))
}

/// Its copy of the plan, with a true signature, and lies in all that the digest does not cover.
pub fn copy(network: &mut Network, liar: u16, mut copy: Proposal) -> Proposal {
    let (seat, key) = (ValidatorId(liar), key(liar));
    copy.hand_over.validators = vec![(seat, copy.plan().sign(&network.chain, &key))];
    let any = Height(network.rng.random_range(1..=network.highest().0));
    copy.state = network.rng.random_bool(0.5).then(|| snapshot(network, any));
    copy.landmarks = Default::default();
    let whole = copy.heights.clone();
    copy.heights = spoil(&whole, &mut network.rng);
    if let Some(rebuilt) = &mut copy.rebuilt {
        // It may hold certificates for heights that the plan makes again.
        let all = rebuilt.heights.all().to_vec();
        let seen = all.iter().filter(|it| it.height() <= network.highest()).count();
        let (moved, rest) = all.split_at(network.rng.random_range(0..=seen));
        if !moved.is_empty() {
            let moved = moved.iter().map(|it| record(network, it.height().0));
            let longer = whole.all().iter().cloned().chain(moved).collect();
            copy.heights = spoil(&longer, &mut network.rng);
        }
        rebuilt.heights = rest.iter().cloned().collect();
        let kind = [Kind::Header, Kind::Vertex][network.rng.random_range(0..2)];
        let signatures = rest.iter().map(|it| key.sign(kind, &network.chain, it.header().digest()));
        rebuilt.signatures = vec![(seat, signatures.collect())];
        rebuilt.remains = Default::default();
    }
    copy.rebuilt.take_if(|it| it.heights.all().is_empty());
    copy
}

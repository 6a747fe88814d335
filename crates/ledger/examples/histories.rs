//! Prints random hostile histories with their results and roots, for the Go ledger to replay.
//!
//! Usage: `histories SEED COUNT`. See `.ci/differential`.

#[path = "../tests/common/mod.rs"]
mod common;

use common::council::{Politics, with_council};
use common::{NOW, World};
use serde_json::{Value, json};
use tidewater_ledger::{Block, State, reference};
use tidewater_types::api::BatchJson;
use tidewater_types::{Batch, HeightRecord, Order, Position, Time, Wire};

fn main() {
    let numbers = Vec::from_iter(std::env::args().skip(1).filter_map(|it| it.parse::<u64>().ok()));
    let [seed, count] = numbers[..] else { panic!("usage: histories SEED COUNT") };
    println!("{}", Value::from_iter((seed * count..(seed + 1) * count).map(history)));
}

/// The same batch, but that some nets and some of their trades have references.
fn with_references(batch: Batch) -> Batch {
    if !batch.is_net() {
        return batch;
    }
    let (mut json, dice) = (json!(BatchJson::from(&batch)), batch.digest().0);
    let net = &mut json["txs"][0];
    if dice[0] % 3 > 0 {
        net["ref"] = json!(format!("N{}", dice[1]));
    }
    let trades = net["net"].as_array_mut().expect("it is a net");
    for (trade, die) in trades.iter_mut().zip(&dice[2..]).filter(|(_, die)| *die % 2 == 0) {
        trade["ref"] = json!(format!("T{die}"));
    }
    let json: BatchJson = serde_json::from_value(json).expect("only references were added");
    json.try_into().expect("only references were added")
}

fn history(seed: u64) -> Value {
    let (mut world, mut politics) = (World::with_nets(seed, 0), Politics::new(seed));
    let mut genesis = with_council(world.genesis.clone());
    (genesis.private, genesis.protocol_version) = (seed % 2 == 1, 12 + (seed / 2 % 2) as u32);
    let mut state = State::genesis(&genesis);
    let height = |number: u64| {
        let mut batches = Vec::from_iter(world.batches(60).into_iter().map(with_references));
        batches.extend(world.numbered_and_ended((1 << 30) + number / 2, 6));
        politics.meddle(state.council().expect("it has one"), &mut batches);
        // Some pledges lapse halfway, and then the clock is set back twice.
        let time = match number {
            ..20 => Time::from(NOW - 1),
            20..26 => NOW.into(),
            _ => Time { setbacks: number / 6, ms: NOW - u64::from(number % 6 < 3) },
        };
        let block = Block { time, first_position: Position(0), batches: &batches };
        let results = reference::execute(&mut state, block).results;
        let secrets = state.secrets(&batches, &results, &[]);
        let council = state.council().expect("it has one");
        let (mut notes, noted_at) = politics.notes(council);
        // A later version has the rehearsal's rule, which no document states.
        let mut pending = council.pending.iter().flat_map(|it| &it.decree.orders);
        if pending.any(|order| matches!(order, Order::Version(14..))) {
            notes.clear();
        }
        state.take_notes(&notes, noted_at);
        let (root, has_ended) = (state.root(), state.closing_decree().is_some());
        if has_ended {
            state.begin_epoch(root);
        }
        json!({
            "notes": notes,
            "notedAt": noted_at,
            "hasEnded": has_ended,
            "time": time,
            "batches": Vec::from_iter(batches.iter().map(|batch| hex::encode(batch.bytes()))),
            "results": Vec::from_iter(results.iter().map(|result| hex::encode(result.encode()))),
            "root": root,
            "resultsRoot": HeightRecord::tree_of(&results, secrets.as_ref()).root(),
        })
    };
    json!({"seed": seed, "genesis": genesis, "heights": Value::from_iter((0..40).map(height))})
}

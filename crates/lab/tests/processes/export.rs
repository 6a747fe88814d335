//! The exported log replays to the exported balances.

use std::fmt::Write;
use std::fs;

use serde::Deserialize;
use tidewater_ledger::{Block, State, reference};
use tidewater_types::*;
use tidewater_workload::Workload;

use crate::Bench;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    height: Height,
    position: Position,
    venue: VenueId,
    nonce: u64,
    #[serde(default)]
    cosigners: Vec<VenueId>,
    tx: Instruction,
    outcome: String,
}

#[test]
fn the_exported_log_replays_to_the_exported_balances() {
    replay_export("short-maker", 20_000);
}

#[test]
fn the_export_has_cosigners_references_and_rooms() {
    let log = replay_export("capped", 20_059);
    assert!(log.contains(r#""cosigners":["#) && log.contains(r#""ref":"T-"#));
}

/// Gives the text of the log.
fn replay_export(name: &str, numbers: u32) -> String {
    let bench = Bench::generated(name, 4);
    bench.passes(&["--export"]);

    let (workload, key) =
        (Workload::open(&bench.workload()).unwrap(), SecretKey::from_seed([1; 32]));
    let chain = Chain::new(workload.offline_genesis(&key)).unwrap();
    let mut state = State::genesis(chain.genesis());
    let text = fs::read_to_string(bench.out().join("log.jsonl")).unwrap();
    let log: Vec<Entry> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!(
        log.len(),
        workload.trace().unwrap().lines.iter().map(|line| line.count).sum::<usize>()
    );
    assert!(log.is_sorted_by_key(|entry| entry.height));

    for (Entry { position, venue, nonce, cosigners, tx, outcome, .. }, expected) in
        log.into_iter().zip(0..)
    {
        assert_eq!(position, Position(expected));
        let timestamp = Timestamp(0);
        let terms = BatchTerms {
            chain: chain.id(),
            venue,
            first_nonce: Nonce(nonce),
            valid_until: timestamp,
            after: None,
        };
        let batches = [Batch::draft(&chain, &key, terms, &cosigners, &[tx]).unwrap()];
        let block = Block { timestamp, first_position: position, batches: &batches };
        assert_eq!(
            reference::execute(&mut state, block).results[0].outcomes.get(0).unwrap().code(),
            outcome
        );
    }
    let mut balances = String::from("account,balance\n");
    for number in 0..numbers {
        writeln!(balances, "{number},{}", state.account(AccountId(number)).unwrap().balance)
            .unwrap();
    }
    assert!(fs::read_to_string(bench.out().join("balances.csv")).unwrap() == balances);
    text
}

//! The exported log replays to the exported balances.

use std::fmt::Write;
use std::fs;

use serde::Deserialize;
use tidewater_lab::workload::Workload;
use tidewater_ledger::{Block, State, reference};
use tidewater_types::*;

use crate::Bench;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    height: Height,
    position: Position,
    venue: VenueId,
    nonce: Nonce,
    tx: Instruction,
    outcome: String,
}

#[test]
fn the_exported_log_replays_to_the_exported_balances() {
    let bench = Bench::generated("short-maker", 4);
    bench.passes(&["--export"]);

    let (workload, key) =
        (Workload::open(&bench.workload()).unwrap(), SecretKey::from_seed([1; 32]));
    let chain = Chain::new(workload.offline_genesis(&key)).unwrap();
    let mut state = State::genesis(chain.genesis());
    let log = fs::read_to_string(bench.out().join("log.jsonl")).unwrap();
    let log: Vec<Entry> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!(
        log.len(),
        workload.trace().unwrap().lines.iter().map(|line| line.count).sum::<usize>()
    );
    assert!(log.is_sorted_by_key(|entry| entry.height));

    for (Entry { position, venue, nonce, tx, outcome, .. }, expected) in log.into_iter().zip(0..) {
        assert_eq!(position, Position(expected));
        let timestamp = Timestamp(0);
        let terms = BatchTerms {
            chain: chain.id(),
            venue,
            first_nonce: nonce,
            valid_until: timestamp,
            after: None,
        };
        let batches = [Batch::sign(&chain, &key, terms, &[tx]).unwrap()];
        let block = Block { timestamp, first_position: position, batches: &batches };
        assert_eq!(
            reference::execute(&mut state, block).results[0].outcomes.get(0).unwrap().code(),
            outcome
        );
    }
    let mut balances = String::from("account,balance\n");
    for number in 0..20_000 {
        writeln!(balances, "{number},{}", state.account(AccountId(number)).unwrap().balance)
            .unwrap();
    }
    assert!(fs::read_to_string(bench.out().join("balances.csv")).unwrap() == balances);
}

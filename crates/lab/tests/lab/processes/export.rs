//! The exported log replays to the exported balances.

use std::fmt::Write;
use std::fs;

use serde::Deserialize;
use tidewater_ledger::{Block, State, reference};
use tidewater_types::*;
use tidewater_workload::Workload;

use super::Bench;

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
    #[serde(default)]
    trades: Vec<String>,
}

#[test]
fn the_exported_log_replays_to_the_exported_balances() {
    replay_export("short-maker", 20_000);
}

#[test]
fn the_export_has_cosigners_references_and_rooms() {
    let (log, _) = replay_export("capped", 20_059);
    assert!(log.contains(r#""cosigners":["#) && log.contains(r#""ref":"T-"#));
}

#[test]
fn the_export_has_each_trades_outcome_and_the_report_the_share_that_settled() {
    let (log, report) = replay_export("netting", 20_000);
    let entries = log.lines().map(|line| serde_json::from_str::<Entry>(line).unwrap());
    let trades = Vec::from_iter(entries.flat_map(|entry| entry.trades));
    let settled = trades.iter().filter(|&code| code == "ok").count() as f64 / trades.len() as f64;
    let number = |key: &str| report[key].as_f64().unwrap();
    assert!((number("settled_share") - settled).abs() < 0.001, "{settled}");
    assert!(number("gross_settled_share") < settled && number("offered_tps") > 900.0);
}

/// Gives the text of the log, and the report.
fn replay_export(name: &str, numbers: u32) -> (String, serde_json::Value) {
    let bench = Bench::generated(name, 4);
    let report = bench.passes(&["--export"]);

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

    for (Entry { position, venue, nonce, cosigners, tx, outcome, trades, .. }, expected) in
        log.into_iter().zip(0..)
    {
        assert_eq!(position, Position(expected));
        let timestamp = Timestamp(0);
        let terms = BatchTerms {
            chain: chain.id(),
            venue,
            first_nonce: Nonce(nonce),
            deadline: Some(timestamp.into()),
            after: None,
        };
        let batches = [Batch::draft(&chain, &key, terms, &cosigners, &[tx]).unwrap()];
        let block = Block { time: timestamp.into(), first_position: position, batches: &batches };
        let outcomes = reference::execute(&mut state, block).results.remove(0).outcomes;
        assert_eq!(outcomes.get(0).unwrap().code(), outcome);
        if batches[0].is_net() {
            assert_eq!(Vec::from_iter(outcomes.items().iter().map(|one| one.code())), trades);
        }
    }
    let mut balances = String::from("account,balance\n");
    for number in 0..numbers {
        writeln!(balances, "{number},{}", state.account(AccountId(number)).unwrap().balance)
            .unwrap();
    }
    assert!(fs::read_to_string(bench.out().join("balances.csv")).unwrap() == balances);
    (text, report)
}

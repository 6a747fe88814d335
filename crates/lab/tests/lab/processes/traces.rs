//! Workloads as a stranger might write them.

use serde_json::{Value, json};

use super::{Bench, count};

const LEDGER: &str = r#"
    venues = 3
    assets = ["USD"]
    accounts = [
        { count = 1, asset = 0, venue = 0, balance = 1000, mandates = [1] },
        { count = 20000, asset = 0, venue = 1, balance = 5, funder = 0 },
    ]
"#;

fn bench(scenario: &str, lines: &[Value]) -> Bench {
    let trace: String = lines.iter().map(|line| format!("{line}\n\n")).collect();
    let bench = Bench::generated("standard", 1).with("ledger.toml", LEDGER);
    bench.with("scenario.toml", scenario).with("trace.jsonl", &trace)
}

fn noops(count: usize) -> Vec<Value> {
    vec![json!({"noop": {}}); count]
}

#[test]
fn odd_lines_are_answered_or_set_aside() {
    let pay = |amount: i64| json!({"settle": [[1, -amount], [2, amount.to_string()]]});
    let widest: Vec<_> =
        (1..=16_384).map(|account| json!([account, account % 2 * 2 - 1])).collect();
    let every_kind = json!([
        {"open": {"asset": 0}},
        {"mandate": {"account": 1, "venue": 2, "allow": true}},
        {"funder": {"account": 2, "from": null}},
        {"sweep": {"from": 3, "to": 20001, "keep": 1}},
        {"settle": widest},
        pay(i64::MAX),
    ]);
    let lines = [
        json!({"at_ms": 0, "venue": 1, "txs": every_kind}),
        json!({"at_ms": 100, "venue": 1, "txs": []}),
        json!({"at_ms": 200, "venue": 1, "txs": [pay(1), {"settle": [[1, 0], [2, 0]]}]}),
        json!({"at_ms": 300, "venue": 0, "txs": noops(30_000), "ordered": true}),
        json!({"at_ms": 400, "venue": 2, "txs": noops(50), "ordered": true, "max_batch": 1}),
        json!({"at_ms": 1000, "venue": 1, "txs": [pay(2)], "via": [3]}),
        json!({"at_ms": 1100, "venue": 1, "txs": [pay(3)], "via": [0, 1, 2]}),
        // A conflict, a replay, a late conflict, the last nonce below the ceiling, and a nonce that the
        // counter reaches later. The replay has its original's bytes, and so shares its answer.
        json!({"at_ms": 1200, "venue": 1, "txs": [pay(4)], "first_nonce": 7_000_000_000u64, "via": [0]}),
        json!({"at_ms": 1200, "venue": 1, "txs": [pay(5)], "first_nonce": 7_000_000_000u64, "via": [1]}),
        json!({"at_ms": 1900, "venue": 1, "txs": [pay(4)], "first_nonce": 7_000_000_000u64}),
        json!({"at_ms": 1900, "venue": 1, "txs": [pay(6)], "first_nonce": 7_000_000_000u64}),
        json!({"at_ms": 1900, "venue": 1, "txs": noops(1), "first_nonce": (5_000_000_000_000u64 << 20) - 1}),
        json!({"at_ms": 1900, "venue": 2, "txs": noops(1), "first_nonce": 50}),
        json!({"at_ms": 2900, "venue": 2, "txs": noops(2)}),
    ];
    let scenario = "validators = 4\nfaults = [{ at_s = 0.5, action = 'kill', validators = [3] }]";
    let report = bench(scenario, &lines).passes(&[]);
    let expected = json!({
        "all": 14, "unanswered": 0, "forced": 6, "forced_unanswered": 0, "refused": 2,
        "hostile": 0, "hostile_unanswered": 0,
    });
    assert_eq!(report["lines"], expected);
    assert!(count(&report["checked"]["proofs_of_no_commit"]) >= 3);
}

#[test]
fn any_size_of_committee_will_do() {
    for validators in [1, 2, 3, 5] {
        let line = json!({"at_ms": 0, "venue": 0, "txs": noops(1)});
        bench(&format!("validators = {validators}"), &[line]).passes(&[]);
    }
}

#[test]
fn a_table_beside_the_scenario_is_a_delay_profile() {
    let line = json!({"at_ms": 0, "venue": 1, "txs": noops(1), "via": [0]});
    let bench = bench("validators = 1\nnetwork = 'moon.csv'", &[line]);
    let report = bench.with("moon.csv", "from,a,b\na,0,700\nb,700,0\n").passes(&[]);
    assert!(report["cycle_ms"]["max"].as_f64().unwrap() >= 700.0);
}

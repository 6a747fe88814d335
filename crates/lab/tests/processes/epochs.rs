//! The chain changes under load: its validators, its venues and its version.

use std::collections::BTreeSet;
use std::fs;

use serde_json::{Value, json};

use crate::{Bench, count, list};

fn each(list_of: &Value, key: &str) -> Value {
    list(list_of).iter().map(|entry| entry[key].clone()).collect()
}

fn exported(bench: &Bench) -> Vec<Value> {
    let text = fs::read_to_string(bench.out().join("log.jsonl")).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn five_changes_go_through_with_f_validators_crashed() {
    let report = Bench::generated("epochs-crash", 18).passes(&[]);
    assert_eq!(each(&report["epochs"], "epoch"), json!([0, 1, 2, 3, 4, 5]));
    assert_eq!(each(&report["decrees"], "outcome"), json!(["ok", "ok", "ok", "ok", "ok"]));
    assert_eq!(list(&report["epochs"][5]["validators"])[3..], [7, 8, 9, 10]);
    assert!(report["change_ratio"].is_number() && report["change_cycle_ms"]["p99"].is_number());
}

#[test]
fn retired_keys_and_f_liars_fool_no_venue() {
    let scenario = r#"
        validators = 4
        spares = 1
        liars = [{ validators = [0], behaviour = "old-keys" }]
        decrees = [{ at_s = 0, orders = [{ unseat = 3 }, { seat = 4 }] }]
    "#;
    let report = Bench::generated("standard", 25).with("scenario.toml", scenario).passes(&[]);
    assert!(count(&report["client"]["requests_answered_falsely"]) > 0);
}

#[test]
fn an_upgrade_can_be_rolled_back_until_the_decree_and_a_sleeper_follows_it() {
    let scenario = r#"
        validators = 4
        faults = [
            { at_s = 1, action = "upgrade", validators = [0] },
            { at_s = 3, action = "downgrade", validators = [0] },
            { at_s = 5, action = "upgrade", validators = [0, 1, 2] },
            { at_s = 7, action = "kill", validators = [3] },
            { at_s = 13, action = "restart", validators = [3] },
            { at_s = 17, action = "upgrade", validators = [3] },
        ]
        decrees = [{ at_s = 8, orders = [{ version = NEXT }] }]
    "#;
    let next = tidewater_types::protocol::REHEARSAL_VERSION;
    let scenario = scenario.replace("NEXT", &next.to_string());
    let report = Bench::generated("standard", 20).with("scenario.toml", &scenario).passes(&[]);
    assert_eq!(each(&report["epochs"], "protocol_version"), json!([next - 1, next]));
}

#[test]
fn venues_are_admitted_and_re_keyed_under_load_and_every_line_is_paid_once() {
    let scenario = r#"
        validators = 4
        decrees = [
            { at_s = 1, orders = [{ admit = 61 }] },
            { at_s = 2, orders = [{ admit = 60 }, { rekey = 0 }] },
            { at_s = 4, orders = [{ list = { name = "EUR", decimals = 2, venue = 60, supply = 9 } }] },
        ]
    "#;
    let line = |at_ms, venue| json!({ "at_ms": at_ms, "venue": venue, "txs": [{ "noop": {} }] });
    let lines = (0..8000).step_by(20).flat_map(|at_ms| [line(at_ms, 0), line(at_ms, 60)]);
    let trace = String::from_iter(lines.map(|line| format!("{line}\n")));
    let bench = Bench::generated("standard", 1).with("scenario.toml", scenario);
    let bench = bench.with("trace.jsonl", &trace);
    let report = bench.passes(&["--export"]);
    assert_eq!(each(&report["decrees"], "serial"), json!([1, 1, 2]));
    assert_eq!(each(&report["decrees"], "outcome"), json!(["bad_orders", "ok", "ok"]));

    let (decrees, others): (Vec<_>, Vec<_>) =
        exported(&bench).into_iter().partition(|entry| entry["tx"]["decree"].is_object());
    let orders = json!([{ "admit": 60 }, { "rekey": 0 }]);
    assert_eq!(decrees[1]["tx"], json!({ "decree": { "serial": 1, "orders": orders } }));
    let paid =
        BTreeSet::from_iter(others.iter().map(|it| (count(&it["venue"]), count(&it["nonce"]))));
    assert_eq!(paid, (0..400).flat_map(|nonce| [(0, nonce), (60, nonce)]).collect());
    assert_eq!(others.len(), paid.len());
}

//! The council changes the chain under load.

use serde_json::{Value, json};

use super::{Bench, count, list};

fn column<'a>(rows: &'a Value, key: &str) -> Vec<&'a Value> {
    list(rows).iter().map(|row| &row[key]).collect()
}

#[test]
fn five_changes_fail_no_cycle_even_while_f_validators_are_down() {
    for name in ["epochs", "epochs-crash"] {
        let report = Bench::generated(name, 12).passes(&[]);
        assert_eq!(column(&report["decrees"], "outcome"), ["ok"; 7]);
        let committees = column(&report["epochs"], "validators");
        assert_eq!((committees.len(), &list(committees[5])[5..]), (6, list(&json!([7, 8]))));
    }
}

#[test]
fn after_a_past_the_heir_loses_its_disk_and_comes_back() {
    let scenario = r#"
        validators = 4
        faults = [
            { at_s = 1, action = "wipe", validators = [0] },
            { at_s = 2, action = "restart", validators = [0] },
        ]
    "#;
    let report =
        Bench::generated("standard", 4).with("scenario.toml", scenario).passes(&["--past"]);
    assert_eq!(column(&report["epochs"], "validators")[2], &json!([1, 2, 3, 4]));
    assert!(report["catch_up_s"][0].is_f64() && count(&report["checked"]["lines_of_views"]) > 0);
}

#[test]
fn the_next_program_keeps_the_old_rule_until_the_version_is_raised() {
    let report = Bench::generated("upgrade", 24).passes(&[]);
    assert_eq!(column(&report["decrees"], "outcome"), ["ok", "ok", "bad_orders"]);
    assert_eq!(column(&report["epochs"], "protocol_version"), [13, 14]);
}

/// The lab warns unless the new key pays above the thief's ids, and its replay checks every key.
#[test]
fn a_new_key_pays_above_the_ids_that_a_thief_has_used() {
    let scenario = r#"
        validators = 4
        pests = [{ kind = "thief" }]
        decrees = [{ at_s = 4, orders = [{ suspend = 59 }, { rekey = 59 }] }]
    "#;
    let line = |at_ms| format!("{}\n", json!({"at_ms": at_ms, "venue": 0, "txs": [{"noop": {}}]}));
    let trace = String::from_iter((0..8000).step_by(100).map(line));
    let bench = Bench::generated("standard", 1).with("scenario.toml", scenario);
    let report = bench.with("trace.jsonl", &trace).passes(&[]);
    assert_eq!(list(&report["epochs"]).len(), 2);
    assert!(count(&report["pests"]["thief"]["receipts"]) > 0, "{}", report["pests"]);
}

#[test]
fn a_validator_that_keeps_the_old_program_stops_at_the_new_version() {
    let scenario = r#"
        validators = 4
        faults = [{ at_s = 0, action = "upgrade", validators = [0, 1, 2] }]
        decrees = [{ at_s = 1, orders = [{ version = 14 }] }]
    "#;
    let bench = Bench::generated("standard", 4).with("scenario.toml", scenario);
    let output = bench.command(&["--patience-s=10"]).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains("start a later program"), "{said}");
}

#[test]
fn a_validator_that_a_decree_has_seated_can_be_cut_off() {
    let scenario = r#"
        validators = 4
        faults = [{ at_s = 1, action = "cut", validators = [0] }, { at_s = 2, action = "heal" }]
    "#;
    Bench::generated("standard", 3).with("scenario.toml", scenario).passes(&["--past"]);
}

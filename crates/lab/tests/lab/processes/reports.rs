//! A report says what was run, and how much of it was waste.

use std::fs;

use super::{Bench, list};

#[test]
fn a_report_names_its_conditions() {
    let bench = Bench::generated("aligned", 4);
    let report = bench.passes(&["--node-set", "execution_threads=3"]);
    assert!(report["workload"] == "aligned" && report["seed"] == 1, "{report}");
    assert_eq!(report["execution_threads"], 3);
    assert_eq!(report["fast_signatures"], true);
    assert_eq!(report["last_15_s_cycle_ms"], report["cycle_ms"]);
    let target = &report["targets"][0];
    assert!(
        target["value"] == report["cycle_ms"]["p99"] && target["at_most"] == 1000.0,
        "{target}"
    );
    let page = fs::read_to_string(bench.out().join("report.html")).unwrap();
    let [commit, machine] = ["commit", "machine"].map(|key| report[key].as_str().unwrap());
    assert!(!commit.is_empty() && machine.contains(" cores, "), "{report}");
    assert!(
        ["aligned, seed 1", commit, machine, "against at most 1000"]
            .iter()
            .all(|words| page.contains(words))
    );
}

#[test]
fn copies_that_honest_validators_carry_are_the_duplicate_share() {
    let line = |tenth: u32| {
        format!(
            r#"{{"at_ms": {tenth}00, "venue": 0, "via": [0, 1, 2], "txs": [{{"noop": {{}}}}]}}"#
        )
    };
    let trace = (1..40).map(line).collect::<Vec<_>>().join("\n");
    let report = Bench::generated("standard", 4).with("trace.jsonl", &trace).passes(&[]);
    assert!(report["duplicate_share"].as_f64().unwrap() > 0.0, "{report}");
}

/// All are down when the timed part ends, so none has counted anything.
#[test]
fn a_duplicate_share_of_no_transactions_is_not_a_missed_target() {
    let line = |ms| format!(r#"{{"at_ms": {ms}, "venue": 0, "txs": [{{"noop": {{}}}}]}}"#);
    let scenario = "validators = 4
        faults = [
            { at_s = 1.0, action = 'kill', validators = [0, 1, 2, 3] },
            { at_s = 3.0, action = 'restart', validators = [0, 1, 2, 3] },
        ]";
    let bench = Bench::generated("standard", 4).with("scenario.toml", scenario);
    let bench = bench.with("trace.jsonl", &[100, 2000].map(line).join("\n"));
    let report = bench.passes(&[]);
    let targets = list(&report["targets"]);
    assert!(targets.iter().all(|target| target["figure"] != "Duplicate share"), "{report}");
    let page = fs::read_to_string(bench.out().join("report.html")).unwrap();
    assert!(page.contains("not measured"));
}

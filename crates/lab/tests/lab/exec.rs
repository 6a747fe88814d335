//! `tidewater-lab exec` on a generated workload, as a script would call it.

use std::path::Path;
use std::process::Command;

fn lab(dir: &Path, words: &str) -> Vec<u8> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater-lab"));
    let output = command.args(words.split(' ')).current_dir(dir).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

#[test]
fn exec_reports_that_both_sides_agree() {
    let dir = tempfile::tempdir().unwrap();
    lab(dir.path(), "generate short-maker load --accounts 100000 --rate 5000 --seconds 6");
    let report = lab(dir.path(), "exec load --threads 4 --block 700");
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    assert_eq!((&report["equal"], &report["max_executions"]), (&true.into(), &2.into()));
    for side in ["serial", "parallel"] {
        for key in ["execute_ns", "root_ns", "cpu_ns"] {
            assert!(report[side][key].is_number(), "{side}.{key}");
        }
    }
}

#[test]
fn exec_counts_trades_and_finds_that_more_settle_netted_than_gross() {
    let dir = tempfile::tempdir().unwrap();
    lab(dir.path(), "generate netting load --accounts 100000 --rate 5000 --seconds 6");
    let report = lab(dir.path(), "exec load --threads 3 --block 700");
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    let number = |key: &str| report[key].as_f64().unwrap();
    assert!(report["equal"] == true && number("transactions") > 20_000.0, "{report}");
    assert!(number("gross_settled_share") + 0.1 < number("settled_share"), "{report}");
    assert!(number("settled_share") < 1.0, "{report}");
}

#[test]
fn exec_passes_over_the_lines_that_a_client_refuses() {
    let dir = tempfile::tempdir().unwrap();
    let line = |terms: &str| {
        format!(
            r#"{{"at_ms": 0, "venue": 0, {terms}, "txs": [{{"noop": {{}}}}, {{"noop": {{}}}}]}}"#
        )
    };
    let forced = |first: u64| line(&format!(r#""first_nonce": {first}"#));
    // The second is signed, and is above the ceiling. Only the third runs.
    let trace =
        [forced(u64::MAX), forced(u64::MAX - 1), forced(0), line(r#""max_batch": 0"#)].join("\n");
    for (name, text) in [
        ("scenario.toml", "validators = 4"),
        ("ledger.toml", "venues = 1\nassets = ['USD']"),
        ("trace.jsonl", &trace),
    ] {
        std::fs::write(dir.path().join(name), text).unwrap();
    }
    // With blocks of one, the nonce after the last there is would pass for the last.
    for block in ["5000", "1"] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater-lab"));
        let output = command.arg("exec").arg(dir.path()).args(["--threads", "2", "--block", block]);
        let output = output.output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!((&report["equal"], &report["transactions"]), (&true.into(), &2.into()));
    }
}

//! `tidewater-lab exec` on a generated workload, as a script would call it.

use std::process::Command;

#[test]
fn exec_reports_that_both_sides_agree() {
    let dir = tempfile::tempdir().unwrap();
    let lab = |words: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater-lab"));
        let output = command.args(words.split(' ')).current_dir(&dir).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    };
    lab("generate short-maker load --accounts 100000 --rate 5000 --seconds 6");
    let report = lab("exec load --threads 3 --block 700");
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    assert_eq!((&report["equal"], &report["max_executions"]), (&true.into(), &2.into()));
    for side in ["serial", "parallel"] {
        for key in ["execute_ns", "root_ns", "cpu_ns"] {
            assert!(report[side][key].is_number(), "{side}.{key}");
        }
    }
}

//! Every fault, under load, with every promise checked.

use std::fs;
use std::path::Path;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::{Bench, count, eventually, excused, list, processes_in, report};

#[track_caller]
fn assert_all_caught_up(report: &Value, returns: usize) {
    let catch_ups = list(&report["catch_up_s"]);
    assert!(catch_ups.len() == returns && catch_ups.iter().all(Value::is_f64), "{catch_ups:?}");
}

#[test]
fn the_chain_goes_on_with_f_validators_killed() {
    Bench::generated("crash", 6).passes(&[]);
}

#[test]
fn the_chain_goes_on_with_f_validators_cut_off_without_a_sign() {
    let report = Bench::generated("dark-regions", 6).passes(&[]);
    assert_eq!(count(&report["client"]["requests_unreachable"]), 0, "a connection was ended");
}

#[test]
fn nothing_commits_while_too_many_are_cut_and_they_come_back_at_the_heal() {
    let scenario = r#"
        validators = 7
        network = "world"
        faults = [
            { at_s = 1, action = "cut", validators = [0, 1, 2, 3, 4] },
            { at_s = 7, action = "heal" },
        ]
    "#;
    let report = Bench::generated("standard", 9).with("scenario.toml", scenario).passes(&[]);
    assert!(count(&report["checked"]["lines_sent_without_quorum"]) > 0);
    assert_all_caught_up(&report, 5);
}

#[test]
fn receipts_hold_after_every_validator_is_killed_and_restarted() {
    let report = Bench::generated("restart-all", 9).passes(&[]);
    assert_all_caught_up(&report, 7);
    assert!(count(&report["checked"]["receipts_looked_up_again"]) > 0);
}

#[test]
fn receipts_hold_after_a_restart_in_stages_from_checkpoints() {
    let checkpoints = ["--protocol-set", "checkpoint_heights=8"];
    assert_all_caught_up(&Bench::generated("restart-staged", 9).passes(&checkpoints), 7);
}

#[test]
fn receipts_hold_through_a_hand_over_under_load_from_which_one_is_absent() {
    let scenario = r#"
        validators = 7
        network = "world"
        faults = [
            { at_s = 1, action = "kill", validators = [6] },
            { at_s = 2, action = "migrate" },
            { at_s = 3, action = "restart", validators = [6] },
        ]
    "#;
    let report = Bench::generated("standard", 15).with("scenario.toml", scenario).passes(&[]);
    assert!(count(&report["checked"]["receipts_looked_up_again"]) > 0);
}

#[test]
fn wiped_validators_come_back() {
    assert_all_caught_up(&Bench::generated("wipe", 9).passes(&[]), 2);
}

#[test]
fn validators_on_an_old_disk_come_back_and_never_read_backwards() {
    assert_all_caught_up(&Bench::generated("rollback", 9).passes(&[]), 2);
}

#[test]
fn paused_validators_come_back() {
    assert_all_caught_up(&Bench::generated("pause", 9).passes(&[]), 2);
}

#[test]
fn nothing_sent_without_a_quorum_commits_before_the_heal() {
    let report = Bench::generated("partition", 12).passes(&[]);
    assert!(count(&report["checked"]["lines_sent_without_quorum"]) > 0);
    assert!(list(&report["recoveries"]).iter().all(|heal| heal["first_receipt_ms"].is_u64()));
}

#[test]
fn faults_and_liars_may_overlap() {
    let scenario = r#"
        validators = 7
        network = "world"
        liars = [
            { at_s = 0, validators = [6], behaviour = "equivocate" },
            { at_s = 4, validators = [6], behaviour = "forge" },
        ]
        faults = [
            { at_s = 1, action = "snapshot", validators = [0] },
            { at_s = 2, action = "pause", validators = [1] },
            { at_s = 3, action = "rollback", validators = [0] },
            { at_s = 3, action = "partition", validators = [2, 3] },
            { at_s = 4, action = "kill", validators = [1, 6] },
            { at_s = 5, action = "restart", validators = [0, 1, 6] },
            { at_s = 7, action = "heal" },
        ]
    "#;
    Bench::generated("standard", 9).with("scenario.toml", scenario).passes(&[]);
}

#[test]
fn a_run_that_ends_without_a_quorum_fails_but_breaks_no_promise() {
    let scenario = r#"
        validators = 4
        faults = [{ at_s = 1, action = "kill", validators = [0, 1] }]
    "#;
    let output = Bench::generated("standard", 3)
        .with("scenario.toml", scenario)
        .command(&[])
        .output()
        .unwrap();
    let report = report(&output);
    assert!(!output.status.success() && count(&report["unanswered"]) > 0);
    assert_eq!(list(&report["violations"]), [] as [Value; 0]);
    assert_eq!(report["cycle_ms"]["max"], Value::Null);
}

#[test]
fn a_validator_that_stops_unbidden_is_a_violation() {
    let bench = Bench::generated("standard", 4);
    let (run, _progress) = bench.playing(&["--patience-s", "2"]);
    // The run would be over in seconds, so it is held until it has a death to notice.
    kill_process(Pid::from_child(&run), Signal::STOP).unwrap();
    let validator = processes_in(Path::new("validator-3/config.toml"));
    let ours = processes_in(&bench.out()).into_iter().find(|pid| validator.contains(pid));
    kill_process(Pid::from_raw(ours.unwrap()).unwrap(), Signal::KILL).unwrap();
    eventually("its last thread has ended", || {
        let status = fs::read_to_string(format!("/proc/{}/status", ours.unwrap())).unwrap();
        status.contains("State:\tZ") && status.contains("Threads:\t1\n")
    });
    kill_process(Pid::from_child(&run), Signal::CONT).unwrap();

    let output = run.wait_with_output().unwrap();
    assert!(!output.status.success());
    assert_eq!(report(&output)["violations"][0]["promise"], "keeps_running");
    assert!(bench.out().join("logs/validator-3.log").exists());
}

#[test]
fn the_lab_plays_the_operators_of_a_restart_from_which_one_does_not_return() {
    let scenario = r#"
        validators = 7
        faults = [{ at_s = 2, action = "kill", validators = [0, 1, 2, 3, 4, 5, 6] },
                  { at_s = 3, action = "restart", validators = [0, 1, 2, 3, 4, 5] }]
    "#;
    let bench = Bench::generated("standard", 6).with("scenario.toml", scenario);
    let output = bench.command(&[]).output().unwrap();
    let report = report(&output);
    assert!(output.status.success() && report["unanswered"] == 0, "{report}");
    let warnings = list(&report["warnings"]);
    assert!(
        warnings.iter().any(|it| excused(it.as_str().unwrap()) == Some(vec![6])),
        "{warnings:?}"
    );
}

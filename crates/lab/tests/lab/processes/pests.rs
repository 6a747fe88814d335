//! Pests on real validators. What each kind puts on the wire is tested in `tests/pests.rs`.

use std::fs;
use std::time::{Duration, Instant};

use serde_json::Value;

use super::disk::bytes_in;
use super::{Bench, count, list, report};

/// Pesters one validator through the second half of a short run.
///
/// The lab's bound on disk allows for all that the rate limiter might let through. This one goes by what was sent.
fn pestered(kinds: &[&str]) -> (Value, Bench) {
    /// The honest load and the rounds, with a block for each sync.
    const USUAL_BYTES_PER_S: u64 = 1 << 20;
    let pest = |kind: &&str| format!("[[pests]]\nat_s = 2\nkind = \"{kind}\"\n");
    let scenario = format!("validators = 1\n{}", String::from_iter(kinds.iter().map(pest)));
    let bench = Bench::generated("standard", 4).with("scenario.toml", &scenario);
    let (started, mut most) = (Instant::now(), 0);
    let report = std::thread::scope(|scope| {
        let run = scope.spawn(|| bench.command(&[]).output().unwrap());
        while !run.is_finished() {
            most = most.max(bytes_in(&bench.out()));
            std::thread::sleep(Duration::from_millis(50));
        }
        report(&run.join().unwrap())
    });
    // A stranger's bytes are never logged. A venue's are logged once, and their outcomes take no more.
    let sent = ["wide", "noops"].map(|kind| count(&report["pests"][kind]["sent_bytes"]));
    let allowed = 2 * (sent[0] + sent[1]) + USUAL_BYTES_PER_S * started.elapsed().as_secs();
    assert!(most <= allowed, "it took {most} bytes of {allowed}");
    (report, bench)
}

#[test]
fn strangers_break_no_promise_and_leave_no_process() {
    let kinds = ["pages", "slow-log", "forged", "idle"];
    let (report, bench) = pestered(&kinds);
    assert_eq!(list(&report["violations"]), [] as [Value; 0]);
    for kind in kinds {
        assert!(count(&report["pests"][kind]["requests"]) > 0, "{}", report["pests"]);
    }
    assert_eq!(count(&report["pests"]["forged"]["receipts"]), 0);
    assert_eq!(count(&report["lines"]["hostile"]), 0);
    assert_eq!(super::processes_in(&bench.out()), [] as [i32; 0]);
}

#[test]
fn a_hostile_venue_is_checked_and_not_timed() {
    let (report, bench) = pestered(&["wide", "noops"]);
    assert_eq!(list(&report["violations"]), [] as [Value; 0]);
    let trace = fs::read_to_string(bench.workload().join("trace.jsonl")).unwrap();
    let its_own = trace.lines().filter(|line| line.contains(r#""venue":59,"#)).count();
    assert!(its_own > 0 && report["lines"]["hostile"] == its_own);
    assert!(list(&report["slowest_lines"]).iter().all(|line| line["venue"] != 59));
    assert!(report["client"]["hostile_signed"].as_u64() > Some(0), "{}", report["client"]);
    for kind in ["wide", "noops"] {
        assert!(count(&report["pests"][kind]["granted"]) > 0, "{}", report["pests"]);
    }
}

#[test]
fn a_run_in_which_nobody_was_pestered_does_not_pass() {
    // The pest is a process with a clock of its own. It must find the validator dead, though the kill be late.
    let scenario = r#"
        validators = 1
        pests = [{ at_s = 12, kind = "pages" }]
        faults = [{ at_s = 1.5, action = "kill", validators = [0] }]
    "#;
    let bench = Bench::generated("standard", 1).with("scenario.toml", scenario);
    let report = report(&bench.command(&[]).output().unwrap());
    assert!(report["passed"] == false && report["pests"]["pages"]["requests"] == 0, "{report}");
    assert!(list(&report["warnings"]).contains(&"the `pages` pests sent nothing".into()));
}

//! However a run ends, it leaves no process and no validator data.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};

use super::{Bench, eventually, processes_in};

fn is_tidy(bench: &Bench) -> bool {
    let mut left = fs::read_dir(bench.out()).unwrap().flatten();
    processes_in(&bench.out()).is_empty()
        && left.all(|entry| entry.path().is_file() || entry.file_name() == "logs")
}

fn ended_by(signal: Signal) -> Bench {
    let scenario = "validators = 4\nfaults = [{ at_s = 0, action = 'pause', validators = [0] }]";
    let bench = Bench::generated("standard", 600).with("scenario.toml", scenario);
    let (mut run, _progress) = bench.playing(&[]);
    let is_paused = |pid| {
        fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| stat.contains(") T "))
    };
    eventually("a validator is paused", || processes_in(&bench.out()).into_iter().any(is_paused));
    kill_process(Pid::from_child(&run), signal).unwrap();
    assert!(!run.wait().unwrap().success());
    bench
}

#[test]
fn a_finished_run_leaves_only_its_report() {
    let bench = Bench::generated("standard", 2);
    let report = bench.passes(&[]);
    assert!(is_tidy(&bench) && !bench.out().join("logs").exists());
    let written = fs::read(bench.out().join("report.json")).unwrap();
    assert_eq!(serde_json::from_slice::<serde_json::Value>(&written).unwrap(), report);
    assert!(fs::read_to_string(bench.out().join("report.html")).unwrap().contains("<svg"));
}

#[test]
fn an_interrupted_run_tidies_up_before_it_ends() {
    assert!(is_tidy(&ended_by(Signal::INT)));
    assert!(is_tidy(&ended_by(Signal::TERM)));
}

#[test]
fn a_killed_run_is_tidied_up_after() {
    let bench = ended_by(Signal::KILL);
    eventually("nothing is left", || is_tidy(&bench));
}

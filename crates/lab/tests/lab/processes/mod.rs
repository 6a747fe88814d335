//! Small runs of real validator processes. They check answers, never speed.
//!
//! They need the `tidewater` program beside `tidewater-lab`, as `cargo test --workspace` leaves it.

mod disk;
mod epochs;
mod export;
mod faults;
mod liars;
mod machines;
mod memory;
mod pests;
mod privacy;
mod reports;
mod tidiness;
mod traces;

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStderr, Command, Output, Stdio};

use serde_json::Value;
use tempfile::TempDir;

/// A workload's folder, with room beside it for what runs leave.
struct Bench(TempDir);

impl Bench {
    /// A named workload for seven validators, of whom two may be faulty.
    fn generated(name: &str, seconds: u32) -> Self {
        Self::of_rate(name, seconds, 1000)
    }

    fn of_rate(name: &str, seconds: u32, rate: u32) -> Self {
        let bench = Self(tempfile::tempdir().unwrap());
        let size = ["--validators", "7", "--accounts", "20000", "--rate", &rate.to_string()];
        let mut generate = lab(["generate", name]);
        generate.arg(bench.workload()).args(size).args(["--seconds", &seconds.to_string()]);
        assert!(generate.status().unwrap().success());
        bench
    }

    /// Replaces one of the workload's files.
    fn with(self, file: &str, text: &str) -> Self {
        fs::write(self.workload().join(file), text).unwrap();
        self
    }

    fn workload(&self) -> PathBuf {
        self.0.path().join("workload")
    }

    fn out(&self) -> PathBuf {
        self.0.path().join("out")
    }

    fn command(&self, flags: &[&str]) -> Command {
        let mut run = lab(["run"]);
        run.arg(self.workload()).arg("--out").arg(self.out()).args(flags);
        // A new test should ask for this itself. `.ci/past` gives it to all.
        if std::env::var_os("WITH_A_PAST").is_some() && !flags.contains(&"--past") {
            run.arg("--past");
        }
        run
    }

    /// Starts a run, and waits until its trace begins. Its progress needs somewhere to go.
    fn playing(&self, flags: &[&str]) -> (Child, BufReader<ChildStderr>) {
        let mut run =
            self.command(flags).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut progress = BufReader::new(run.stderr.take().unwrap());
        let mut said = String::new();
        while !said.lines().any(|line| line.starts_with("playing")) {
            assert!(progress.read_line(&mut said).unwrap() > 0, "the run never played:\n{said}");
        }
        (run, progress)
    }

    /// Runs the workload, which must pass with no warning, and gives its report.
    fn passes(&self, flags: &[&str]) -> Value {
        passed(&self.command(flags).output().unwrap())
    }
}

fn lab<const N: usize>(arguments: [&str; N]) -> Command {
    let mut lab = Command::new(env!("CARGO_BIN_EXE_tidewater-lab"));
    lab.args(arguments);
    lab
}

fn report(output: &Output) -> Value {
    let last_line =
        String::from_utf8_lossy(&output.stdout).lines().last().map(serde_json::from_str);
    last_line.unwrap_or_else(|| panic!("{}", String::from_utf8_lossy(&output.stderr))).unwrap()
}

fn passed(output: &Output) -> Value {
    passed_but_for(|_| false, output)
}

/// The same, but the report may have warnings that are `expected`.
fn passed_but_for(expected: impl Fn(&str) -> bool, output: &Output) -> Value {
    let (report, said) = (report(output), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success() && report["passed"] == true, "{said}");
    assert!(
        list(&report["violations"]).is_empty()
            && list(&report["warnings"]).iter().all(|it| expected(it.as_str().unwrap())),
        "{said}"
    );
    assert!(report["unanswered"] == 0 && count(&report["checked"]["receipts"]) > 0, "{said}");
    report
}

/// The validators that a warning says were excused by SIGUSR1, if it is of that kind.
fn excused(warning: &str) -> Option<Vec<u64>> {
    serde_json::from_str(warning.split_once("SIGUSR1")?.1.split_once("silent peers ")?.1).ok()
}

fn list(value: &Value) -> &[Value] {
    value.as_array().unwrap()
}

fn count(value: &Value) -> u64 {
    value.as_u64().unwrap_or(0)
}

/// The processes whose command line names something in `dir`.
fn processes_in(dir: &Path) -> Vec<i32> {
    let names_dir = |pid: &i32| {
        let command = fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        String::from_utf8_lossy(&command).contains(dir.to_str().unwrap())
    };
    let pids = fs::read_dir("/proc").unwrap().flatten();
    pids.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).filter(names_dir).collect()
}

/// Waits for something that must happen sooner or later.
fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    for _ in 0..2400 {
        if holds() {
            return;
        }
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    panic!("gave up waiting until {what}");
}

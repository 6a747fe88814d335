//! A run fits the disk that it has, or says so before it starts.

use std::fs;
use std::io::Read;
use std::path::Path;
use std::process::Output;
use std::time::Duration;

use super::{Bench, count, passed_but_for};

pub fn bytes_in(dir: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(file) if file.is_file() => file.len(),
        _ => bytes_in(&entry.path()),
    };
    fs::read_dir(dir).into_iter().flatten().flatten().map(size).sum()
}

#[test]
fn a_run_that_cannot_fit_does_not_start() {
    let bench = Bench::generated("standard", 20);
    for (flags, culprit) in
        [(&["--disk-mb=2"][..], "7 data folders"), (&["--disk-mb=2", "--export"], "the export")]
    {
        let output = bench.command(flags).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(2), "{said}");
        assert!(said.contains(&format!("would not fit its disk: {culprit}")), "{said}");
        assert_eq!(fs::read_dir(bench.out()).unwrap().count(), 0);
    }
}

const LIMIT_MB: u64 = 90;

/// Runs a workload whose history is too large. Gives its output, and the most bytes that it took.
fn run_within_the_limit(flags: &[&str]) -> (Output, u64) {
    let (bench, limit) = (Bench::of_rate("standard", 40, 8000), format!("--disk-mb={LIMIT_MB}"));
    let (mut run, mut progress) = bench.playing(&[&[&limit, "--export"], flags].concat());
    let mut most = 0;
    while !bench.out().join("report.html").exists() && run.try_wait().unwrap().is_none() {
        most = most.max(bytes_in(&bench.out()));
        std::thread::sleep(Duration::from_millis(100));
    }
    let mut output = run.wait_with_output().unwrap();
    progress.read_to_end(&mut output.stderr).unwrap();
    (output, most)
}

#[test]
fn a_run_whose_history_is_too_large_prunes_it_and_fits_with_its_export() {
    let (output, most) = run_within_the_limit(&[]);
    let report = passed_but_for(|it| it.starts_with("venues were held back"), &output);
    assert!(count(&report["protocol"]["checkpoint_heights"]) < 4096, "{report}");
    assert!(most <= LIMIT_MB << 20, "it took {most} bytes");
}

#[test]
fn a_run_fits_its_disk_although_its_rounds_are_slow() {
    let (output, most) = run_within_the_limit(&["--node-set=timers.min_round_ms=700"]);
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() || said.contains("stopped before it outgrew"), "{said}");
    assert!(most <= LIMIT_MB << 20, "it took {most} bytes");
}

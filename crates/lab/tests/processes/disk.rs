//! A run fits the disk that it has, or says so before it starts.

use std::fs;
use std::path::Path;
use std::time::Duration;

use crate::{Bench, count, passed};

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

#[test]
fn a_run_whose_history_is_too_large_prunes_it_and_fits_with_its_export() {
    const LIMIT_MB: u64 = 90;
    let bench = Bench::of_rate("standard", 40, 8000);
    let (mut run, _progress) = bench.playing(&[&format!("--disk-mb={LIMIT_MB}"), "--export"]);
    let mut most = 0;
    while !bench.out().join("report.html").exists() && run.try_wait().unwrap().is_none() {
        most = most.max(bytes_in(&bench.out()));
        std::thread::sleep(Duration::from_millis(100));
    }
    let report = passed(&run.wait_with_output().unwrap());
    assert!(count(&report["protocol"]["checkpoint_heights"]) < 4096, "{report}");
    assert!(most <= LIMIT_MB << 20, "it took {most} bytes");
}

//! Stamps a release build with the commit that it is built from, for `tidewater --version`.
//!
//! Builds with assertions say `unknown`, or every commit would have the tests built again.

#![allow(clippy::disallowed_methods, reason = "it has no runtime")]

use std::env::var_os;
use std::path::Path;
use std::process::Command;

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
}

fn commit() -> Option<String> {
    // A copy of the sources may lie within some other repository.
    git(&["ls-files", "--error-unmatch", "build.rs"])?;
    let moves = ["HEAD", "logs/HEAD"].map(|file| git(&["rev-parse", "--git-path", file]));
    let sources = ["..", "../../Cargo.toml", "../../Cargo.lock"].map(String::from);
    for path in moves.into_iter().flatten().chain(sources).filter(|path| Path::new(path).exists()) {
        println!("cargo::rerun-if-changed={path}");
    }
    git(&["describe", "--always", "--dirty", "--exclude=*"])
}

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    let commit = var_os("CARGO_CFG_DEBUG_ASSERTIONS").map_or_else(commit, |_| None);
    println!("cargo::rustc-env=TIDEWATER_COMMIT={}", commit.as_deref().unwrap_or("unknown"));
}

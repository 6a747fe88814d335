//! Folders that do not outlive the program that made them.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

/// A folder that is deleted when this is dropped, or soon after this process is killed.
pub struct Scratch {
    dir: PathBuf,
    sweeper: Child,
}

impl Scratch {
    /// Takes charge of `dir`, which need not exist yet.
    pub fn new(dir: &Path) -> Result<Self> {
        // The pipe closes when this process ends. The pause lets its validators die first.
        const SWEEPER: &str = r#"read _; sleep 1; rm -rf -- "$0""#;
        let sweeper = (Command::new("sh").args(["-c", SWEEPER]).arg(dir).process_group(0))
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .context("starting sh")?;
        Ok(Self { dir: dir.into(), sweeper })
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // A large network leaves tens of gigabytes, which go much faster side by side.
        std::thread::scope(|scope| {
            for entry in fs::read_dir(&self.dir).into_iter().flatten().flatten() {
                scope.spawn(move || fs::remove_dir_all(entry.path()));
            }
        });
        fs::remove_dir_all(&self.dir).ok();
        self.sweeper.kill().and_then(|()| self.sweeper.wait()).ok();
    }
}

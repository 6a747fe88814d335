//! Validator processes that cannot outlive the program that started them.
//!
//! They join the process group of a *keeper*, a shell that waits on a pipe from this process and
//! then kills its whole group. The pipe closes however this process ends, SIGKILL included.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
pub use rustix::process::Signal;
use rustix::process::{Pid, Resource, Rlimit};
use tidewater_client::{Fault, Remote};
use tidewater_types::ValidatorId;
use tokio::signal::unix::{SignalKind, signal};

/// The kernel sends SIGHUP to an orphaned group that has a paused member.
const KEEPER: &str = "trap '' HUP; read _; kill -KILL 0";
const LAST_WORDS_LINES: usize = 5;

/// Running validators. Dropping it kills them all, and waits until they are gone.
#[derive(Debug)]
pub struct Fleet {
    keeper: Child,
    members: BTreeMap<ValidatorId, Member>,
}

#[derive(Debug)]
struct Member {
    process: Child,
    log: PathBuf,
}

/// A validator that ended without being killed by its fleet.
#[derive(Clone, Debug)]
pub struct Exit {
    /// Which one.
    pub validator: ValidatorId,
    /// How it ended.
    pub status: ExitStatus,
    /// The end of its log.
    pub last_words: String,
}

impl fmt::Display for Exit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { validator, status, last_words } = self;
        write!(f, "validator {validator} stopped ({status}); its log ends:\n{last_words}")
    }
}

impl Fleet {
    /// A fleet with nobody in it yet.
    pub fn new() -> Result<Self> {
        let keeper = (Command::new("sh").args(["-c", KEEPER]).process_group(0))
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .context("starting sh")?;
        Ok(Self { keeper, members: BTreeMap::new() })
    }

    /// Starts a validator, ending any earlier process of its. Its output is appended to `log`.
    pub fn start(&mut self, id: ValidatorId, command: &[String], log: &Path) -> Result<u32> {
        self.kill(&[id]);
        let spawn = || -> io::Result<Child> {
            let output = File::options().create(true).append(true).open(log)?;
            (Command::new(&command[0]).args(&command[1..]).process_group(self.keeper.id() as i32))
                .stdin(Stdio::null())
                .stdout(output.try_clone()?)
                .stderr(output)
                .spawn()
        };
        let process = spawn().with_context(|| format!("starting {}", command[0]))?;
        let pid = process.id();
        self.members.insert(id, Member { process, log: log.into() });
        Ok(pid)
    }

    /// A validator's process id, if it has a process.
    pub fn pid(&self, id: ValidatorId) -> Option<u32> {
        self.members.get(&id).map(|member| member.process.id())
    }

    /// Signals those of `ids` that are running.
    pub fn signal(&self, ids: &[ValidatorId], signal: Signal) {
        for member in ids.iter().filter_map(|id| self.members.get(id)) {
            // A child keeps its pid until it is waited for, so this can neither miss nor stray.
            rustix::process::kill_process(Pid::from_child(&member.process), signal).ok();
        }
    }

    /// Plays the operators of `validators`, and returns once each is healthy or has been told to
    /// start without the peers that it waits for. Says whether any was told.
    pub async fn excuse_silent_peers(&self, validators: &[(ValidatorId, Remote)]) -> bool {
        let operate = async |(id, remote): &(ValidatorId, Remote)| loop {
            match remote.health().await {
                Ok(()) => return false,
                Err(fault) if asks_for_signal(&fault) => {
                    self.signal(&[*id], Signal::USR1);
                    return true;
                }
                Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        };
        join_all(validators.iter().map(operate)).await.contains(&true)
    }

    /// Kills those of `ids` that are running, all at once, and waits until they are gone.
    pub fn kill(&mut self, ids: &[ValidatorId]) {
        self.signal(ids, Signal::KILL);
        for mut member in ids.iter().filter_map(|id| self.members.remove(id)) {
            member.process.wait().ok();
        }
    }

    /// The validators that have ended since the last call.
    pub fn exits(&mut self) -> Vec<Exit> {
        let mut exits = Vec::new();
        self.members.retain(|&validator, member| {
            let Ok(Some(status)) = member.process.try_wait() else { return true };
            exits.push(Exit { validator, status, last_words: last_words(&member.log) });
            false
        });
        exits
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.kill(&self.members.keys().copied().collect::<Vec<_>>());
        // Waiting closes the pipe.
        self.keeper.wait().ok();
    }
}

/// Whether an answer of `/health` says that a start waits for its operator.
pub fn asks_for_signal(fault: &Fault) -> bool {
    fault.to_string().contains("SIGUSR1")
}

fn last_words(log: &Path) -> String {
    let bytes = fs::read(log).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(LAST_WORDS_LINES)..].join("\n")
}

/// Runs `job` on a new runtime. SIGINT or SIGTERM drops it, with any [`Fleet`] that it holds, and
/// gives `None`.
pub fn until_interrupted<T>(job: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    raise_open_file_limit();
    let runtime = tokio::runtime::Runtime::new()?;
    let ending = runtime.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            done = job => done.map(Some),
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
        }
    });
    runtime.shutdown_background();
    ending
}

/// Sixty venues talking to 150 validators need far more than the usual 1,024 files.
pub(super) fn raise_open_file_limit() {
    let Rlimit { maximum, .. } = rustix::process::getrlimit(Resource::Nofile);
    // Where it is refused, a small network still runs, and a large one says what it ran out of.
    rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();
}

//! A node's threads. Each sleeps until it has work, and the end of any one stops the node.
//!
//! ```text
//!  peers ◀─▶ ordering ─▶ log       ─▶ maintenance
//!  API   ◀─▶          ─▶ execution ─▶ checkpoints, seen ids
//!                     ─▶ history
//!                     ─▶ evidence, decisions
//! ```
//! Everything comes back to the ordering thread through its [`Inbox`].

pub(crate) mod canvasser;
mod coalescing;
pub(crate) mod decisions;
pub(crate) mod evidence;
pub(crate) mod execution;
pub(crate) mod history;
mod inbox;
pub(crate) mod log;
pub(crate) mod ordering;
pub(crate) mod seen_ids;
mod timeline;
mod watch;

use std::panic::{self, AssertUnwindSafe};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};

pub(crate) use self::execution::Task;
pub(crate) use self::inbox::{Inbox, Input};
use crate::NodeError;

/// Starts threads, and learns how each ends.
pub(crate) struct Supervisor {
    threads: Vec<JoinHandle<()>>,
    report: Sender<Result<(), NodeError>>,
    endings: Receiver<Result<(), NodeError>>,
}

impl Supervisor {
    pub fn new() -> Self {
        let (report, endings) = mpsc::channel();
        Self { threads: Vec::new(), report, endings }
    }

    pub fn spawn(
        &mut self,
        name: &'static str,
        work: impl FnOnce() -> Result<(), NodeError> + Send + 'static,
    ) -> Result<(), NodeError> {
        let report = self.report.clone();
        let watched = move || {
            let ending = panic::catch_unwind(AssertUnwindSafe(work));
            let _ = report.send(ending.unwrap_or(Err(NodeError::ThreadDied(name))));
        };
        let thread = thread::Builder::new().name(name.into()).spawn(watched);
        self.threads.push(thread.map_err(NodeError::System)?);
        Ok(())
    }

    /// Returns the first failure at once, or else waits for every thread.
    pub fn wait(self) -> Result<(), NodeError> {
        drop(self.report);
        self.endings.iter().collect::<Result<(), _>>()?;
        for thread in self.threads {
            let _ = thread.join();
        }
        Ok(())
    }
}

/// Lets the calling thread yield to ordering and execution. Only Linux ranks threads one by one.
fn lower_priority() {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(10);
}

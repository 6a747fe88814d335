//! Background maintenance of the full segments: writing their indexes, compaction and pruning.
//!
//! Every round waits for a sync of the log, and removing one large file can take a disk tens of
//! milliseconds. So a node does this work on a thread of its own. The simulator and an import, which
//! have one thread, do the same [`Job`] inside the append that fills a segment.
//!
//! Invariant: at most one job is unfinished, and the log waits for it before the folder could
//! outgrow its size.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};

use tidewater_types::Round;

use crate::catalogue::Shared;
use crate::compaction::compact;
use crate::entry::Owner;
use crate::{Retention, StoreReader};

/// What is to be done after a segment has been sealed. A crash may cut it short at any point.
pub(crate) struct Job {
    pub shared: Arc<Shared>,
    pub owner: Owner,
    pub retention: Retention,
    /// The segment that has just been started, durably.
    pub open_segment: u64,
    /// The collection round that a start would reach from the full segments alone.
    pub released: Round,
}

impl Job {
    pub(crate) fn run(self) -> io::Result<()> {
        self.shared.write_indexes()?;
        // What was never ordered goes first, or liars could have it push the heights out.
        let (reader, room) = (StoreReader(self.shared), self.retention.compacted_above());
        let compacted = compact(&reader, self.owner, room, self.released);
        // Even if that failed, since it may have been for lack of space.
        compacted.and(self.retention.prune(&reader.0, self.open_segment))
    }
}

/// The work of the maintenance thread. [`crate::LogWriter::detach_maintenance`] makes it.
pub struct Maintenance {
    jobs: Receiver<Job>,
    results: Sender<io::Result<()>>,
}

impl Maintenance {
    /// Runs until the log is dropped. A job's error is returned by one of the log's next appends.
    pub fn run(self) {
        for job in self.jobs {
            // If the log is gone, the next start does again whatever failed.
            let _ = self.results.send(job.run());
        }
    }
}

/// The log's side of the maintenance thread.
pub(crate) struct Background {
    jobs: Sender<Job>,
    results: Receiver<io::Result<()>>,
    /// While a job is unfinished, how large the open segment may grow.
    headroom_bytes: Option<u64>,
}

impl Background {
    pub(crate) fn new() -> (Self, Maintenance) {
        let (job_sender, jobs) = mpsc::channel();
        let (results, result_receiver) = mpsc::channel();
        let background = Self { jobs: job_sender, results: result_receiver, headroom_bytes: None };
        (background, Maintenance { jobs, results })
    }

    pub(crate) fn begin(&mut self, job: Job, headroom_bytes: u64) -> io::Result<()> {
        let unfinished = self.headroom_bytes.replace(headroom_bytes);
        assert!(unfinished.is_none(), "the log has waited for the last job");
        self.jobs.send(job).map_err(|_| stopped())
    }

    /// Returns once the open segment may have `open_bytes`, which is nearly always at once.
    pub(crate) fn make_way(&mut self, open_bytes: u64) -> io::Result<()> {
        if self.headroom_bytes.is_some_and(|headroom| open_bytes > headroom) {
            return self.wait();
        }
        match self.results.try_recv() {
            Ok(result) => self.finish(result),
            Err(TryRecvError::Empty) => Ok(()),
            Err(TryRecvError::Disconnected) => Err(stopped()),
        }
    }

    /// Blocks until no job is unfinished.
    pub(crate) fn wait(&mut self) -> io::Result<()> {
        if self.headroom_bytes.is_some() {
            self.finish(self.results.recv().map_err(|_| stopped())?)
        } else {
            Ok(())
        }
    }

    fn finish(&mut self, result: io::Result<()>) -> io::Result<()> {
        self.headroom_bytes = None;
        result
    }
}

fn stopped() -> io::Error {
    io::Error::other("the thread that maintains the data folder has stopped")
}

//! The thread that appends to the log and syncs it, so that ordering never waits for the disk.

use std::io;
use std::mem;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::{Duration, Instant};

use tidewater_store::LogWriter;
use tidewater_validator::{Record, Unsent};

use super::{Inbox, Input};
use crate::metrics::Metrics;

/// Ordering blocks only when the disk has fallen this many chunks behind.
const CHUNKS_IN_FLIGHT: usize = 256;
const CHUNK_RECORDS: usize = 1024;
/// Peers and venues look heights up in the store, so a height waits less than a vertex may.
const HEIGHT_DELAY: Duration = Duration::from_millis(40);
const VERTEX_DELAY: Duration = Duration::from_millis(500);

/// Records to append, and what waits for them to be synced.
pub(crate) struct Chunk {
    records: Vec<Record>,
    unsent: Option<Unsent>,
}

/// The ordering thread's side. It gathers records, so that a round wakes the log about once.
pub(crate) struct LogQueue {
    sender: SyncSender<Chunk>,
    records: Vec<Record>,
    due: Option<Instant>,
}

impl LogQueue {
    pub fn new() -> (Self, Receiver<Chunk>) {
        let (sender, chunks) = mpsc::sync_channel(CHUNKS_IN_FLIGHT);
        (Self { sender, records: Vec::new(), due: None }, chunks)
    }

    pub fn append(&mut self, record: Record, now: Instant) {
        let is_height = matches!(record, Record::Height { .. });
        let due = now + if is_height { HEIGHT_DELAY } else { VERTEX_DELAY };
        self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
        self.records.push(record);
        if self.records.len() >= CHUNK_RECORDS {
            self.hand_over(None);
        }
    }

    pub fn sync(&mut self, unsent: Unsent) {
        self.hand_over(Some(unsent));
    }

    /// When to call [`LogQueue::flush`].
    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    pub fn flush(&mut self, now: Instant) {
        if self.due.is_some_and(|due| due <= now) {
            self.hand_over(None);
        }
    }

    fn hand_over(&mut self, unsent: Option<Unsent>) {
        self.due = None;
        let records = mem::take(&mut self.records);
        // If the log's thread has failed, it has said why, and nothing unsynced will be sent.
        let _ = self.sender.send(Chunk { records, unsent });
    }
}

impl Drop for LogQueue {
    fn drop(&mut self) {
        self.hand_over(None);
    }
}

/// Runs until the ordering thread has stopped, and then syncs what is left.
pub(crate) fn run(
    mut log: LogWriter,
    chunks: &Receiver<Chunk>,
    ordering: &Inbox,
    metrics: &Metrics,
    save_epochs: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    for Chunk { records, unsent } in chunks {
        if records.iter().any(|record| matches!(record, Record::Epoch(..))) {
            save_epochs()?;
        }
        records.into_iter().try_for_each(|record| log.append(record))?;
        if let Some(unsent) = unsent {
            let started = Instant::now();
            ordering.send(Input::Synced(unsent.sync(&mut log)?));
            metrics.fsync_seconds.observe(started.elapsed().as_secs_f64());
            log.prepare_sync()?;
        }
    }
    log.sync()
}

//! The thread that appends to the log and syncs it, so that ordering never waits for the disk.

use std::io;
use std::iter::once;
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
/// So many bytes of parcels go to the disk at once. A burst is then written while its round goes on,
/// and not while the next vertex waits for its sync.
const CHUNK_PARCEL_BYTES: usize = 256 << 10;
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
    parcel_bytes: usize,
    due: Option<Instant>,
}

impl LogQueue {
    pub fn new() -> (Self, Receiver<Chunk>) {
        let (sender, chunks) = mpsc::sync_channel(CHUNKS_IN_FLIGHT);
        (Self { sender, records: Vec::new(), parcel_bytes: 0, due: None }, chunks)
    }

    pub fn append(&mut self, record: Record, now: Instant) {
        let is_height = matches!(record, Record::Height { .. });
        let due = now + if is_height { HEIGHT_DELAY } else { VERTEX_DELAY };
        self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
        if let Record::Parcel(parcel) = &record {
            self.parcel_bytes += parcel.bytes();
        }
        self.records.push(record);
        if self.records.len() >= CHUNK_RECORDS || self.parcel_bytes >= CHUNK_PARCEL_BYTES {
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
        (self.due, self.parcel_bytes) = (None, 0);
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
    for first in chunks {
        let _writing = metrics.signs.writing();
        // Group commit: one sync serves all that waits, or a disk that had hung would owe hundreds.
        let mut waiting = Vec::new();
        for Chunk { records, unsent } in once(first).chain(chunks.try_iter().take(CHUNKS_IN_FLIGHT))
        {
            if records.iter().any(|record| matches!(record, Record::Epoch(..))) {
                save_epochs()?;
            }
            records.into_iter().try_for_each(|record| log.append(record))?;
            waiting.extend(unsent);
        }
        if !waiting.is_empty() {
            let started = Instant::now();
            Unsent::sync_all(waiting, &mut log)?.for_each(|it| ordering.send(Input::Synced(it)));
            metrics.fsync_seconds.observe(started.elapsed().as_secs_f64());
            log.prepare_sync()?;
        }
    }
    log.sync()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewater_store::SimulatedDisk;
    use tidewater_transport::Greeter;
    use tidewater_types::{Chain, Genesis, SecretKey, ValidatorEntry, ValidatorId, Versions};
    use tidewater_validator::{Config, Effect, Store, Validator};

    use super::*;
    use crate::NodeConfig;
    use crate::clock::Clock;

    fn config() -> Config {
        let key = SecretKey::from_seed([1; 32]);
        let genesis = Genesis {
            name: "log".into(),
            test: true,
            assets: vec!["USD".into()],
            venues: vec![SecretKey::from_seed([2; 32]).public()],
            validators: vec![ValidatorEntry {
                key: key.public(),
                address: "".into(),
                api: "".into(),
            }],
            ..Genesis::default()
        };
        Config {
            chain: Arc::new(Chain::new(genesis).unwrap()),
            id: ValidatorId(0),
            key,
            salt: [0; 8],
            tuning: Default::default(),
            shares: Default::default(),
            archive: false,
            lift_history_bound: false,
        }
    }

    #[test]
    fn a_hundred_syncs_that_wait_for_the_disk_take_it_a_few_operations() {
        let (config, settings, disk) = (config(), NodeConfig::default(), SimulatedDisk::default());
        let options =
            crate::store_options(&settings, config.chain.clone(), config.id, config.key.public());
        let open = |disk| -> Store { tidewater_store::open(Arc::new(disk), &options).unwrap() };
        let (mut queue, chunks) = LogQueue::new();
        // A validator on an empty disk logs that it has forgotten, and asks for a sync.
        for _ in 0..100 {
            let (recovered, now) = (open(SimulatedDisk::default()).recovered, Clock::start().now());
            for effect in Validator::new(config.clone(), recovered, now).step(now) {
                match effect {
                    Effect::Append(record) => queue.append(record, Instant::now()),
                    Effect::Sync(unsent) => queue.sync(unsent),
                    _ => {}
                }
            }
        }
        drop(queue);

        let (log, poll) = (open(disk.clone()).log, mio::Poll::new().unwrap());
        let (inbox, inputs) = Inbox::new(mio::Waker::new(poll.registry(), mio::Token(0)).unwrap());
        let metrics = Metrics::new(&settings, &config.chain, Greeter::new(Versions::IN_GREETINGS));
        disk.fail_after(20);
        run(log, &chunks, &inbox, &metrics, || Ok(())).unwrap();
        assert_eq!(std::iter::from_fn(|| inputs.next()).count(), 100);
    }
}

//! The threads that note how high each venue's ids have gone, outside the data folder.
//!
//! A restart may lose every height that used an id, and the venue the journal that sent it. If it
//! then reopened below that id, a repeat would count as new and could pay a line twice. So it asks
//! the validators. The running chain does not need the file, so nothing waits for it.
//!
//! Invariant: no id in the file goes back, not even while an emptied folder replays old heights.

use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use tidewater_settings::{SeenIdsFile, raise_ids};
use tidewater_types::state::VenueState;
use tidewater_types::{Digest, ValidatorId};
use tidewater_validator::Execution;

use super::Supervisor;
use crate::{NodeConfig, NodeError};

/// A sync for each height would compete with the log's.
const SYNC_AFTER: Duration = Duration::from_secs(1);

struct Shared {
    ids: Mutex<Vec<u64>>,
    file: OnceLock<SeenIdsFile>,
}

impl Shared {
    fn ids(&self) -> MutexGuard<'_, Vec<u64>> {
        self.ids.lock().expect("no panic under the lock")
    }
}

/// The execution thread's end.
pub(crate) struct Watcher {
    shared: Arc<Shared>,
    risen: SyncSender<()>,
}

impl Watcher {
    /// Each venue's first fresh id.
    pub fn ids(&self) -> Vec<u64> {
        self.shared.ids().clone()
    }

    /// Call it before the ordering thread hears of the height, so that the write overlaps the round
    /// in which the height is certified.
    pub fn look_at(&self, execution: &Execution) {
        let now = execution.state().venues().iter().map(VenueState::first_fresh_id);
        if raise_ids(&mut self.shared.ids(), now) {
            // If the channel is full, the writer has yet to read the ids.
            _ = self.risen.try_send(());
        }
    }
}

/// Starts one thread that writes and one that syncs, so that no write waits behind a sync.
pub(crate) fn keep(
    config: &NodeConfig,
    (chain, id): (Digest, ValidatorId),
    supervisor: &mut Supervisor,
) -> Result<Watcher, NodeError> {
    let loaded = config.load_seen_ids(chain, id).inspect_err(warn).unwrap_or_default();
    let shared = Arc::new(Shared { ids: loaded.into(), file: OnceLock::new() });
    let ((risen, rises), (written, writes)) = (mpsc::sync_channel(1), mpsc::sync_channel(1));
    let (config, writer, syncer) = (config.clone(), shared.clone(), shared.clone());
    supervisor.spawn("seen-ids", move || {
        let write = || -> Result<(), Box<dyn std::error::Error>> {
            if writer.file.get().is_none() {
                _ = writer.file.set(config.open_seen_ids(chain, id)?);
            }
            let ids = writer.ids().clone();
            Ok(writer.file.get().expect("it is open").write(&ids)?)
        };
        let mut has_failed = false;
        for () in rises {
            let result = write();
            result.as_ref().err().filter(|_| !has_failed).map(warn);
            has_failed = result.is_err();
            _ = written.try_send(());
        }
        Ok(())
    })?;
    supervisor.spawn("seen-ids-sync", move || {
        sync_after(&writes, &syncer);
        Ok(())
    })?;
    Ok(Watcher { shared, risen })
}

fn sync_after(writes: &Receiver<()>, shared: &Shared) {
    while writes.recv().is_ok() {
        let due = Instant::now() + SYNC_AFTER;
        while let Some(left) = due.checked_duration_since(Instant::now())
            && writes.recv_timeout(left).is_ok()
        {}
        if let Some(Err(error)) = shared.file.get().map(SeenIdsFile::sync) {
            warn(&error);
        }
    }
}

fn warn(error: &impl std::fmt::Display) {
    tracing::warn!(%error, "the venues' highest ids are not kept");
}

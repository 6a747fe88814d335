//! Certified heights by number: from memory if they are recent, and else from the store, whose
//! reads of the disk happen off the API's thread.

use std::sync::Arc;

use tidewater_store::StoreReader;
use tidewater_types::Height;
use tidewater_validator::History;

use super::Api;
use crate::Certified;

impl Api {
    /// One height, or `None` if it is not held.
    pub(super) async fn height(&self, height: Height) -> Option<Arc<Certified>> {
        if let Some(recent) = self.node.recent().get(height) {
            return Some(recent);
        }
        let record = self.on_disk(move |store| store.height(height)).await??;
        Some(Arc::new(Certified::new(record, Vec::new())))
    }

    /// The highest height that the store holds, or 0.
    pub(super) fn stored_height(&self) -> Height {
        self.node.store().retained().map(|held| *held.end()).unwrap_or_default()
    }

    /// The highest height that this validator holds, or 0.
    pub(super) fn last_height(&self) -> Height {
        self.stored_height().max(self.node.recent().height())
    }

    /// Runs `read` where it may block. `None` if the validator is stopping.
    pub(super) async fn on_disk<T: Send + 'static>(
        &self,
        read: impl FnOnce(&StoreReader) -> T + Send + 'static,
    ) -> Option<T> {
        let turn = self.limits.disk_readers.clone().acquire_owned().await.ok()?;
        let store = self.node.store().clone();
        let read = move || {
            let _turn = turn;
            read(&store)
        };
        tokio::task::spawn_blocking(read).await.ok()
    }
}

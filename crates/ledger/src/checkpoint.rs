//! What a state keeps of the headers that led to it, and how a checkpoint carries that.
//!
//! A state holds the timestamp of the header that it stands at, and the [`Frontier`] of those before.
//! That header's
//! `history` checks the frontier, so it is not under the state root. A checkpoint's manifest is the
//! frontier, if the header has a `history`, and then the manifest of the state's snapshot.

use bytes::Bytes;
use tidewater_types::{Chain, Frontier, Header, Reader, Wire};

use crate::{Restore, RestoreError, State};

impl State {
    /// Moves on from `last`, the header that it stands at, to the next height. Gives the frontier
    /// whose root is that height's `history`.
    pub fn leave_header(&mut self, last: Option<&Header>) -> &Frontier {
        if let Some(last) = last.filter(|last| last.extension.is_some()) {
            self.frontier.push(last.digest());
        }
        &self.frontier
    }

    /// [Starts a snapshot](Self::begin_snapshot) of the state, which stands at `header`, and
    /// returns the checkpoint's manifest.
    pub fn begin_checkpoint(&mut self, header: &Header) -> Bytes {
        let frontier = header.extension.map(|_| self.frontier.encode()).unwrap_or_default();
        [frontier, self.begin_snapshot()].concat().into()
    }
}

impl Restore {
    /// Starts on the checkpoint at `header`.
    pub fn of_checkpoint(
        chain: &Chain,
        header: &Header,
        manifest: &Bytes,
    ) -> Result<Self, RestoreError> {
        let mut reader = Reader::new(manifest);
        let frontier: Frontier =
            header.extension.map(|_| reader.take()).transpose()?.unwrap_or_default();
        if !chain.is_frontier_before(header, &frontier) {
            return Err(RestoreError::FalseManifest);
        }
        let mut restore =
            Self::new(chain.genesis(), header.state, &manifest.slice(reader.offset()..))?;
        (restore.frontier, restore.now) = (frontier, header.timestamp);
        Ok(restore)
    }
}

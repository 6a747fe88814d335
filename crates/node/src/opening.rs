//! Putting off the file of opening accounts, which takes a minute to read for a national market.
//!
//! A validator that has lost its disk usually takes a peer's checkpoint, and then never needs the
//! file. So it starts with no accounts. Invariant: it reads them before it executes height 1.

use std::path::PathBuf;
use std::sync::Arc;

use tidewater_ledger::State;
use tidewater_types::{Chain, Genesis};

use crate::{NodeError, opening_state};

/// Where the state at height 0 comes from.
pub(crate) struct Opening {
    pub chain: Arc<Chain>,
    pub accounts_file: PathBuf,
}

impl Opening {
    pub fn read(&self) -> Result<State, NodeError> {
        Ok(opening_state(&self.chain, &self.accounts_file)?)
    }

    /// The state to start from. If that lacks the accounts, this is left in `unread`.
    pub fn start(self, is_disk_lost: bool, unread: &mut Option<Self>) -> Result<State, NodeError> {
        let genesis = self.chain.genesis();
        if !is_disk_lost || genesis.accounts_file.is_none() {
            return self.read();
        }
        let state = State::genesis(&Genesis { accounts_file: None, ..genesis.clone() });
        *unread = Some(self);
        Ok(state)
    }
}

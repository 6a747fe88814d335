//! The thread that saves evidence against validators, so that no proposal waits for that.
//!
//! The chain does not need the file, so no trouble with it stops the validator.

use std::sync::mpsc::{self, Sender};

use tidewater_validator::Evidence;

use super::Supervisor;
use crate::{NodeConfig, NodeError};

/// What earlier runs have saved.
pub(crate) fn load(config: &NodeConfig) -> Vec<Evidence> {
    let kept = config.load_evidence();
    kept.inspect_err(|error| tracing::warn!(%error, "evidence is lost")).unwrap_or_default()
}

/// Starts the thread. Each list that is sent to it replaces the last.
pub(crate) fn keep(
    config: &NodeConfig,
    supervisor: &mut Supervisor,
) -> Result<Sender<Vec<Evidence>>, NodeError> {
    let ((sender, lists), config) = (mpsc::channel::<Vec<Evidence>>(), config.clone());
    supervisor.spawn("evidence", move || {
        for list in &lists {
            if let Err(error) = config.save_evidence(&lists.try_iter().last().unwrap_or(list)) {
                tracing::warn!(%error, "evidence could not be saved");
            }
        }
        Ok(())
    })?;
    Ok(sender)
}

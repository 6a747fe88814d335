//! The thread that saves proof of the council's decisions outside the data folder.
//!
//! A restart needs the validators' keys, and the proof lies beside those. So a restart can repeat a
//! suspension although every height that had it is lost, and every councillor that signed it has
//! left. The running chain does not need the file, so no trouble with it stops the validator.
//!
//! Invariant: the file never goes back, not even while an emptied folder replays old decrees.

use std::sync::Arc;
use std::sync::mpsc::{self, Sender};

use tidewater_ledger::State;
use tidewater_settings::council_rank;
use tidewater_types::api::CouncilRead;
use tidewater_types::state::{CouncilProof, CouncilState};
use tidewater_types::{CertifiedHeader, Digest};
use tidewater_validator::Execution;

use super::Supervisor;
use crate::{NodeConfig, NodeError};

/// The two halves of a proof. A height is executed before it is certified.
pub(crate) enum Half {
    Executed(Box<CouncilProof>),
    Certified(Arc<CertifiedHeader>),
}

/// The execution thread's end.
pub(crate) struct Watcher {
    halves: Sender<Half>,
    /// The last decree's serial, the epoch, and whether that had ended, when it last looked.
    seen: Option<(u64, Digest, bool)>,
}

impl Watcher {
    /// Call it before the ordering thread hears of the height.
    pub fn look_at(&mut self, execution: &mut Execution) {
        let has_a_past = |it: &&Arc<CouncilState>| it.serial > 0 || it.hand_over != it.chain;
        let decided = execution.council().filter(|it| it.charter.threshold > 0).filter(has_a_past);
        let now = decided.map(|it| (it.serial, it.hand_over, it.closing_decree().is_some()));
        if std::mem::replace(&mut self.seen, now) != now
            && let Some(Some(proof)) =
                execution.read_stale(execution.height(), State::prove_council)
        {
            _ = self.halves.send(Half::Executed(proof.into()));
        }
    }
}

/// Starts the thread. It must be sent every header that is certified.
pub(crate) fn keep(
    config: &NodeConfig,
    supervisor: &mut Supervisor,
) -> Result<(Watcher, Sender<Half>), NodeError> {
    let ((sender, halves), config) = (mpsc::channel(), config.clone());
    supervisor.spawn("decisions", move || {
        // A file that cannot be read is replaced.
        let mut saved = config.load_council().ok().flatten();
        let mut waiting = Vec::new();
        for half in halves {
            let certified = match half {
                Half::Executed(proof) => {
                    waiting.push(*proof);
                    continue;
                }
                Half::Certified(certified) => certified,
            };
            let is_its = |it: &CouncilProof| it.summary.root() == certified.header.state;
            let Some(at) = waiting.iter().position(is_its) else { continue };
            let proof = waiting.drain(..=at).next_back().expect("it was found");
            let read = CouncilRead { certified, proof };
            let is_of_this_chain =
                |it: &&CouncilRead| it.proof.state.chain == read.proof.state.chain;
            if Some(council_rank(&read)) > saved.as_ref().filter(is_of_this_chain).map(council_rank)
            {
                match config.save_council(&read) {
                    Ok(()) => saved = Some(read),
                    Err(error) => tracing::warn!(%error, "the council's decisions are not saved"),
                }
            }
        }
        Ok(())
    })?;
    Ok((Watcher { halves: sender.clone(), seen: None }, sender))
}

//! Refusing a cycle before anything is signed for it.
//!
//! Invariant: no refusal passes for "unpaid" if its id is used. A repeat can be refused though the
//! first attempt was paid, as when a name has left the caller's directory meanwhile. A caller who
//! then read "malformed" would mend the line, and might send it under a new id.

use std::fmt::Display;
use std::time::Duration;

use tidewater_types::Nonce;
use tokio::time::timeout;

use super::Venue;
use super::takers::is_touched;
use crate::Error;
use crate::journal::Stage;

/// Time for a few commits. Bad input is still reported when the chain cannot be read.
const ASK_FOR: Duration = Duration::from_secs(5);

/// What is known of an id that has not been found used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unused {
    /// The journal has nothing under it, and nothing had committed when this was asked.
    Proved,
    /// The journal has nothing under it, and the chain did not show its present in time.
    Unproved,
}

impl Venue {
    /// Call this before you report that a cycle could not be made, for the reason `why`. It fails
    /// with [`Error::RefusedInUse`] if `id` has been paid, withdrawn or signed for before.
    ///
    /// [`Venue::settle`], [`Venue::net`] and [`Venue::draft`] do that for their own refusals.
    pub async fn check_unused(&self, id: u64, why: impl Display) -> Result<Unused, Error> {
        let why = why.to_string();
        let in_use = |has_committed| Err(Error::RefusedInUse { id, has_committed, why });
        let stage = self.stage(id).await;
        if stage == Stage::Finished {
            return in_use(true);
        }
        match timeout(ASK_FOR, Box::pin(self.is_touched_by_now(id))).await {
            Ok(Ok(true)) => in_use(true),
            _ if stage == Stage::Unfinished => in_use(false),
            Ok(Ok(false)) => Ok(Unused::Proved),
            // A replaced key will never learn more, and that is the first thing to mend.
            Ok(Err(error @ Error::NotAdmitted(_))) => Err(error),
            _ => Ok(Unused::Unproved),
        }
    }

    /// Passes on the answer for `id`, unless it is a refusal and the id is in use.
    pub async fn checking_refusal<T>(&self, id: u64, answer: Result<T, Error>) -> Result<T, Error> {
        match answer {
            Err(refusal) if refusal.is_refusal() && Nonce::is_number(id) => {
                Err(self.check_unused(id, refusal.to_string()).await.err().unwrap_or(refusal))
            }
            answer => answer,
        }
    }

    async fn is_touched_by_now(&self, id: u64) -> Result<bool, Error> {
        // The first read needs no commit, so a stalled chain still shows what it has paid.
        Ok(is_touched(&self.latest_leaf().await?, id)
            || is_touched(&self.client().now().await?.nonce_read(self.id()).await?, id))
    }
}

impl Error {
    /// Whether it finds fault with a cycle's own content, and so says nothing of the cycle's id.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Malformed(..) | Self::BadCycle(_) | Self::BadBatch(_))
    }
}

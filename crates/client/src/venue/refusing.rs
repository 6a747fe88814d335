//! Refusing a cycle before anything is signed for it.
//!
//! Invariant: no refusal passes for "unpaid" if its id is used. A repeat can be refused though the
//! first attempt was paid, as when a name has left the caller's directory meanwhile. A caller who
//! then read "malformed" would mend the line, and might send it under a new id.

use std::fmt::Display;
use std::time::Duration;

use tidewater_types::Nonce;
use tidewater_types::api::{ApiError, Code};
use tokio::time::timeout;

use super::Venue;
use super::committed_batches::is_touched;
use crate::journal::Stage;
use crate::{DraftError, Error};

/// Time for a few commits. Bad input is still reported when the chain cannot be read.
const ASK_FOR: Duration = Duration::from_secs(5);

pub(super) const USED: &str = "HAS BEEN USED: it is paid, wholly or in part, or withdrawn";
const SIGNED: &str = "has been signed for, and MAY YET BE PAID";
const OLD: &str = "may be from before a restart of the chain, and another journal MAY YET PAY IT";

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
    /// with [`Error::RefusedInUse`] if `id` has been paid, withdrawn or signed for before,
    /// or may have been at heights that a restart has lost.
    ///
    /// [`Venue::settle`], [`Venue::net`], [`Venue::draft`], [`Venue::cosign`] and
    /// [`Venue::conclude`] do that for their own refusals.
    pub async fn check_unused(&self, id: u64, why: impl Display) -> Result<Unused, Error> {
        let why = why.to_string();
        let in_use = |state| Err(Error::RefusedInUse { id, state, why });
        let stage = self.stage(id).await;
        if stage == Stage::Finished {
            return in_use(USED);
        }
        match timeout(ASK_FOR, Box::pin(self.state_on_chain(id))).await {
            Ok(Ok(Some(state))) => in_use(state),
            _ if stage == Stage::Unfinished => in_use(SIGNED),
            Ok(Ok(None)) => Ok(Unused::Proved),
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
            answer => self.naming_suspension(answer).await,
        }
    }

    /// Passes on an answer. If a read was not permitted, it says whether a suspension is why.
    pub(super) async fn naming_suspension<T>(&self, answer: Result<T, Error>) -> Result<T, Error> {
        match answer {
            Err(refusal @ Error::NotAdmitted(ApiError { code: Code::NotPermitted, .. })) => {
                let is_suspended = matches!(Box::pin(self.client().is_suspended()).await, Ok(true));
                Err(if is_suspended { Error::Withheld(self.id()) } else { refusal })
            }
            answer => answer,
        }
    }

    /// `None` if the id is unused.
    async fn state_on_chain(&self, id: u64) -> Result<Option<&'static str>, Error> {
        // The first read needs no commit, so a stalled chain still shows what it has paid.
        if is_touched(&self.latest_leaf().await?, id)
            || is_touched(&self.client().now().await?.nonce_read(self.id()).await?, id)
        {
            return Ok(Some(USED));
        }
        Ok(self.leaf_if_old(id, &self.client().chain().latest()).await?.map(|_| OLD))
    }
}

impl Error {
    /// Whether it finds fault with a cycle's own content, and so says nothing of the cycle's id.
    pub fn is_refusal(&self) -> bool {
        use DraftError::{AnotherBatch, Ended, Renewal};
        match self {
            // These say themselves what the id has been used for.
            Self::BadDraft(AnotherBatch | Renewal | Ended(_)) => false,
            Self::Malformed(..) | Self::BadCycle(_) | Self::BadBatch(_) | Self::BadDraft(_) => true,
            Self::NotYet(_) => true,
            _ => false,
        }
    }
}

//! The history checker: it compares what clients sent and received with the system's guarantees.
//!
//! [`Replay`] runs the committed log through the serial reference, and [`check`] compares
//! everything that venues and readers were told with that. Nothing here touches the network, so
//! the tests can hand it doctored records. A violation always rests on two things that were seen
//! and disagree. What was not seen is [`unchecked`], which fails a run too, in other words.

mod evidence;
mod export;
mod quorum;
mod replay;
#[cfg(test)]
mod tests;
mod views;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use evidence::{Evidence, HeldReceipt, Lookup, Read, check, unchecked};
pub use export::Export;
pub use quorum::check_blackouts;
pub use replay::Replay;
pub use views::{Sums, viewers};

/// One fault usually breaks a promise thousands of times over, and the first few say it all.
const KEPT_FOR_EACH_PROMISE: usize = 20;

/// What Tidewater promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// Any two validators' logs are prefixes of one another, with the same root at each height.
    OneLog,
    /// The committed state is that of a serial run of the committed order.
    SerialState,
    /// A final answer stays true for ever.
    AnswersHold,
    /// Each nonce commits at most once.
    NonceOnce,
    /// Nothing new commits while no quorum is connected.
    NoCommitWithoutQuorum,
    /// A read is true at the height that it names, and never goes backwards on one validator.
    Reads,
    /// A venue's views have every batch that it signed, and every movement on its accounts.
    ViewsComplete,
    /// A venue of a private chain learns nothing more of the others.
    ViewsPrivate,
    /// Nothing that a peer or a venue sends stops an honest validator.
    KeepsRunning,
    /// An honest validator's resident memory stays within its bound.
    BoundedMemory,
    /// An honest validator's data folder stays within its bound.
    BoundedDisk,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// Which one.
    pub promise: Promise,
    /// What was seen.
    pub evidence: String,
}

/// Violations, keeping the first few of each promise.
#[derive(Clone, Debug, Default)]
pub struct Violations(BTreeMap<Promise, Vec<String>>);

impl Violations {
    /// Notes that a promise was broken.
    pub fn add(&mut self, promise: Promise, evidence: String) {
        let kept = self.0.entry(promise).or_default();
        if kept.len() < KEPT_FOR_EACH_PROMISE {
            kept.push(evidence);
        }
    }

    /// Whether no promise was broken.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those that were kept.
    pub fn into_vec(self) -> Vec<Violation> {
        let each = |(promise, kept): (Promise, Vec<String>)| {
            kept.into_iter().map(move |evidence| Violation { promise, evidence })
        };
        self.0.into_iter().flat_map(each).collect()
    }
}

impl Extend<Violation> for Violations {
    fn extend<I: IntoIterator<Item = Violation>>(&mut self, violations: I) {
        for Violation { promise, evidence } in violations {
            self.add(promise, evidence);
        }
    }
}

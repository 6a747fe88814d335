//! Under the operators' override for lost disks: waiting for any one peer that claims to be further on.
//!
//! It may have the only disk that is left, so no `f + 1` need agree with it, and it is waited for even if its link goes.
//!
//! Invariant: a claim that brings no progress is waited for only once. So a liar's word can delay the override and not block it.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_types::ValidatorId;

use super::{Peer, Peers};

/// A claim is waited for until we have made no progress for this long.
const PATIENCE: Duration = Duration::from_secs(300);
/// Or for this many times `answer_within`, if that is longer. It takes about 11 to turn from pruned heights to a checkpoint.
const LEAST_ANSWERS: u32 = 15;

/// How far we have come, and each higher claim with the time from which it is waited for.
#[derive(Default)]
pub(crate) struct Leads<T> {
    ours: T,
    claims: BTreeMap<ValidatorId, (T, Duration)>,
}

impl<T: Ord + Copy> Leads<T> {
    /// Whether some peer's `claim` is above `ours`, and is still waited for.
    pub(crate) fn is_awaited(
        &mut self,
        ours: T,
        claim: impl Fn(&Peer) -> T,
        peers: &Peers,
        now: Duration,
    ) -> bool {
        if ours > self.ours {
            self.ours = ours;
            self.claims.retain(|_, (claimed, _)| *claimed > ours);
            self.claims.values_mut().for_each(|(_, since)| *since = now);
        }
        let claims = peers.connected().iter().map(|id| (id, claim(peers.get(id))));
        for (id, claimed) in claims.filter(|(_, claimed)| *claimed > self.ours) {
            let (highest, _) = self.claims.entry(id).or_insert((claimed, now));
            *highest = claimed.max(*highest);
        }
        let patience = PATIENCE.max(peers.tuning.answer_within * LEAST_ANSWERS);
        self.claims.values().any(|(_, since)| now < *since + patience)
    }
}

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

/// How far we have come, and each higher claim with the time until which it is waited for.
#[derive(Default)]
pub(crate) struct Leads {
    ours: u64,
    claims: BTreeMap<ValidatorId, (u64, Duration)>,
}

impl Leads {
    /// Begins every wait again.
    pub(crate) fn renew(&mut self, peers: &Peers, now: Duration) {
        self.claims.values_mut().for_each(|(_, until)| *until = now + patience(peers));
    }

    /// Whether some peer's `claim` is above `ours`, and is still waited for.
    pub(crate) fn is_awaited(
        &mut self,
        ours: u64,
        claim: impl Fn(&Peer) -> u64,
        peers: &Peers,
        now: Duration,
    ) -> bool {
        if ours > self.ours {
            self.ours = ours;
            self.claims.retain(|_, (claimed, _)| *claimed > ours);
            self.renew(peers, now);
        }
        let claims = peers.connected().iter().map(|id| (id, claim(peers.get(id))));
        for (id, claimed) in claims.filter(|(_, claimed)| *claimed > self.ours) {
            let (highest, _) = self.claims.entry(id).or_insert((claimed, now + patience(peers)));
            *highest = claimed.max(*highest);
        }
        self.claims.values().any(|(_, until)| now < *until)
    }
}

fn patience(peers: &Peers) -> Duration {
    PATIENCE.max(peers.tuning.answer_within * LEAST_ANSWERS)
}

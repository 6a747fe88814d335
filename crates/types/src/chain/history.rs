//! What a venue signs holds in one history.
//!
//! A hand-over that gives heights up may undo whatever a signer relied on: a failure, a withdrawal
//! or an account's number. No validator need know which. So from protocol 11 on it
//! begins a new *history*, and every earlier batch lapses.
//! See `journal/decisions/195-a-give-up-begins-a-history.md`.

use super::Chain;
use crate::{BatchTerms, Digest, Header, Plan, Time};

impl Plan {
    /// Whether the batches that were signed before it lapse.
    pub fn begins_history(&self) -> bool {
        self.gives_up && self.charter.version >= 11
    }
}

impl Chain {
    /// What a batch of this epoch must name as its `chain`: the digest of the last hand-over that
    /// [began a history](Plan::begins_history), or else the chain id.
    pub fn history(&self) -> Digest {
        self.terms.history
    }

    /// The last time of `history`, if a known hand-over has ended it.
    pub fn end_of_history(&self, history: Digest) -> Option<Time> {
        let known = self.known();
        let next = known.get(1 + known.iter().rposition(|it| it.history == history)?)?;
        Some(Time { setbacks: (next.charter.epoch.0 << u32::BITS) - 1, ..Time::MAX })
    }

    /// Whether `history` is or was this chain's, in any known epoch.
    pub fn has_had(&self, history: Digest) -> bool {
        history == self.history() || self.known().iter().any(|it| it.history == history)
    }

    /// Whether the read keys that were made in `history` still work in the newest known epoch.
    pub fn keeps_read_keys_of(&self, history: Digest) -> bool {
        let last = self.known().iter().rposition(|it| it.history == history);
        last.is_some_and(|last| !self.hand_overs()[last..].iter().any(|it| it.plan.ends_read_keys))
    }

    /// The deadline of a batch, or the end of its history if that is known to come first.
    pub fn deadline_of(&self, terms: &BatchTerms) -> Option<Time> {
        terms.deadline.into_iter().chain(self.end_of_history(terms.chain)).min()
    }

    /// The account numbers below this one mean what they did at the `lost` header, or are retired,
    /// as far as the hand-overs show.
    pub fn accounts_shared_with(&self, lost: &Header) -> u64 {
        let mut shared = u64::MAX;
        for hand_over in self.hand_overs().iter().skip(lost.epoch().0 as usize) {
            let plan = &hand_over.plan;
            if let Some(next) = self.in_epoch(plan.epoch()).filter(|_| plan.gives_up) {
                let is_of_a_fork =
                    lost.height <= plan.base.height && plan.base.epoch() == lost.epoch();
                shared = shared.min(match plan.disputes_from {
                    Some(first) => next.fewest_accounts().min(first.0.into()),
                    // Protocol 10 retired no number.
                    None if is_of_a_fork || !plan.begins_history() => {
                        self.genesis().account_count()
                    }
                    None => next.fewest_accounts(),
                });
            }
        }
        shared
    }
}

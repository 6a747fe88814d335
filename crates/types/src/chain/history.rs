//! What a venue signs holds in one history.
//!
//! A hand-over that gives heights up may undo whatever a signer relied on: a failure, a withdrawal
//! or an account's number. No validator need know which. So from protocol 11 on it
//! begins a new *history*, and every earlier batch lapses.
//! See `journal/decisions/195-a-give-up-begins-a-history.md`.
//!
//! From protocol 12 on such a hand-over is a *restart*, which also ends every read key and
//! [holds](crate::state::Hold) every venue.

use super::Chain;
use crate::{BatchTerms, Digest, Epoch, Header, Plan, Time};

impl Plan {
    /// Whether the batches that were signed before it lapse. It ends the epoch of `ending`.
    pub fn begins_history(&self, ending: &Chain) -> bool {
        self.gives_up && self.charter.rules().guards_give_ups() || self.restarts(ending)
    }

    /// Whether it is a restart of the chain whose epoch `ending` stands for.
    ///
    /// So is the upgrade to protocol 12 of a chain that has ever given heights up, though it loses
    /// nothing. That chain may have revived rights and ids which no venue has looked at.
    pub fn restarts(&self, ending: &Chain) -> bool {
        let has_given_up = || {
            ending.hand_overs().iter().take(ending.epoch().0 as usize).any(|it| it.plan.gives_up)
        };
        self.charter.rules().has_holds()
            && self.online.is_none()
            && (self.gives_up || !ending.rules().has_holds() && has_given_up())
    }
}

impl Chain {
    /// What a batch of this epoch must name as its `chain`: the digest of the last hand-over that
    /// [began a history](Plan::begins_history), or else the chain id.
    pub fn history(&self) -> Digest {
        self.terms.history
    }

    /// The epoch that the last [restart](Plan::restarts) up to this epoch began.
    pub fn last_restart(&self) -> Option<Epoch> {
        let known = self.known();
        let first = known.iter().find(|it| it.history == self.history())?;
        Some(first.charter.epoch)
            .filter(|&epoch| epoch > Epoch(0) && first.charter.rules().has_holds())
    }

    /// Whether its venues may have been held by this epoch. Only the state says whether a chain
    /// that began with a file of accounts is a successor, or whether freed ids stayed forgotten.
    pub fn may_have_held(&self) -> bool {
        let genesis = self.genesis();
        self.last_restart().is_some()
            || genesis.accounts_file.is_some() && genesis.rules().has_holds()
            || !self.charter().series.is_empty() && self.rules().has_holds()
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
        let restart = self.latest().last_restart().unwrap_or_default();
        last.is_some_and(|last| {
            last as u64 >= restart.0
                && !self.hand_overs()[last..].iter().any(|it| it.plan.ends_read_keys)
        })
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
                    None if is_of_a_fork || !plan.charter.rules().guards_give_ups() => {
                        self.genesis().account_count()
                    }
                    None => next.fewest_accounts(),
                });
            }
        }
        shared
    }
}

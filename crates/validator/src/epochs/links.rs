//! With whom a validator keeps links: the members of the latest epoch that it knows, the **joiners**
//! that the next charter would seat, and for a while the **leavers** that the last one unseated.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_types::{
    Chain, Epoch, Epochs, Height, Timestamp, ValidatorEntry, ValidatorId, ValidatorSet,
};

use crate::Query;

/// Leavers are cut off when the chain's time is this far past their last height. It stands still while
/// the chain does, so they are never cut off while they may be needed.
const LEAVERS_STAY_MS: u64 = 3_600_000;

/// The peers with which there may be links, and their keys and addresses.
pub type Roster = BTreeMap<ValidatorId, ValidatorEntry>;

#[derive(Default)]
pub(crate) struct Links {
    /// What the roster was made from: the latest epoch, the joiners' charter, and whether leavers stay.
    basis: Option<(Epoch, Option<Arc<Chain>>, bool)>,
    pub(crate) roster: Arc<Roster>,
    pub(crate) joiners: ValidatorSet,
    leavers: ValidatorSet,
    /// The last height of the leavers' epoch.
    left_at: Height,
    /// The peers whose links are up.
    pub(crate) up: ValidatorSet,
}

impl Links {
    /// Follows the charters, at the chain's time `now`. If the roster has changed, returns the numbers
    /// that are no longer in it under the same key.
    pub(crate) fn update(
        &mut self,
        me: ValidatorId,
        (epochs, next): (&Epochs, Option<&Arc<Chain>>),
        now: Timestamp,
    ) -> Option<ValidatorSet> {
        let last = epochs.hand_overs().last().map(|hand_over| hand_over.header());
        let last = last.filter(|last| now < last.timestamp + LEAVERS_STAY_MS);
        let is_current = self.basis.as_ref().is_some_and(|(epoch, joining, has_leavers)| {
            (*epoch, *has_leavers) == (epochs.epoch(), last.is_some())
                && joining.as_ref().map(Arc::as_ptr) == next.map(Arc::as_ptr)
        });
        if is_current {
            return None;
        }
        self.basis = Some((epochs.epoch(), next.cloned(), last.is_some()));

        let previous = last.and_then(|last| epochs.chain(last.epoch));
        let set = |chain: Option<&Arc<Chain>>| chain.map(|it| it.committee().set());
        let members = epochs.latest().committee().set();
        self.joiners = set(next).unwrap_or_default() - members;
        self.leavers = set(previous).unwrap_or_default() - members - self.joiners;
        self.left_at = last.map(|last| last.height).unwrap_or_default();

        // A number that has rested for an epoch goes to its new key.
        let chains = previous.into_iter().chain([epochs.latest()]).chain(next);
        let entries = chains.flat_map(|chain| chain.validators()).filter(|(id, _)| *id != me);
        let roster: Roster = entries.map(|(id, entry)| (id, entry.clone())).collect();
        let is_gone = |(id, was): &(&ValidatorId, &ValidatorEntry)| {
            roster.get(id).is_none_or(|entry| entry.key != was.key)
        };
        let gone = self.roster.iter().filter(is_gone).map(|(id, _)| *id).collect();
        self.roster = Arc::new(roster);
        Some(gone)
    }

    /// As much of a request for history as `peer` may have. A leaver may have been unseated because its
    /// key was stolen, so it is served nothing from after its time.
    pub(crate) fn permitted(&self, peer: ValidatorId, query: Query) -> Query {
        match query {
            _ if !self.leavers.contains(peer) => query,
            Query::Newest => query,
            Query::Heights { from, count } => {
                let count = (self.left_at + 1).since(from).min(count.into()) as u16;
                Query::Heights { from, count }
            }
            Query::Ancestors(top) if top <= self.left_at => query,
            Query::Checkpoint(_) | Query::Piece { .. } | Query::Ancestors(_) => {
                Query::Heights { from: self.left_at, count: 0 }
            }
        }
    }
}

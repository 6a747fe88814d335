//! What a journal can tell of a fork that the restart's plan knew nothing of.
//!
//! A lost receipt shows what is owed only if the lost heights went on from the base. If they were
//! of a fork, the kept side may have paid the same line under an id that the lost side withdrew or
//! saw fail. Any one receipt in the journal can prove such a fork, for all the others.

use std::collections::BTreeSet;

use tidewater_types::api::Lookup;
use tidewater_types::{Chain, Epoch, Header, UsedNonces};

use super::Venue;
use crate::Error;
use crate::journal::CommittedBatch;

impl Venue {
    /// Whether the journal has a receipt that cannot be of one history with the latest restart's
    /// base. `used` are the venue's used nonces, at any time since.
    pub(super) async fn follows_a_fork(
        &self,
        chain: &Chain,
        used: &UsedNonces,
    ) -> Result<bool, Error> {
        let known = *self.0.follows_a_fork.lock().expect("no panic under the lock");
        if let Some((_, has_forked)) = known.filter(|(history, _)| *history == chain.history()) {
            return Ok(has_forked);
        }
        let Some(restart) = chain.last_restart() else { return Ok(false) };
        let base = *chain.in_epoch(restart).expect("it is known").base().expect("it has begun");
        // What an earlier restart gave up says nothing of this one.
        let ended = chain.in_epoch(restart - 1).expect("it is known");
        let earlier = chain.hand_overs().into_iter().take(ended.epoch().0 as usize);
        let first = earlier.filter(|it| it.plan.gives_up).map(|it| it.plan.epoch()).max();
        let epochs = first.unwrap_or_default()..restart;

        let (mut lost, mut highest_kept) = (BTreeSet::new(), None);
        for (id, place) in self.0.journal.lock().await.receipts() {
            if !epochs.contains(&place.0) {
                continue;
            } else if place > (base.epoch(), base.height) {
                lost.insert(id);
            } else {
                highest_kept = highest_kept.max(Some((place, id)));
            }
        }
        let mut has_forked = false;
        for id in highest_kept.map(|(_, id)| id).into_iter().chain(lost) {
            let all = self.on_disk(move |journal| journal.read(id)).await?.committed_batches;
            for it in all.iter().filter(|it| epochs.contains(&it.header().epoch())) {
                has_forked =
                    has_forked || self.is_at_odds(id, it, &all, (&base, restart), used).await?;
            }
            self.note_progress_of_all();
        }
        *self.0.follows_a_fork.lock().expect("no panic under the lock") =
            Some((chain.history(), has_forked));
        Ok(has_forked)
    }

    /// Whether `ours` is lost although it is not above the base, or the kept heights gave its nonces
    /// to another batch. `all` are the journal's receipts of its id.
    async fn is_at_odds(
        &self,
        id: u64,
        ours: &CommittedBatch,
        all: &[CommittedBatch],
        (base, restart): (&Header, Epoch),
        used: &UsedNonces,
    ) -> Result<bool, Error> {
        let header = ours.header();
        if (header.epoch(), header.height) <= (base.epoch(), base.height) {
            return Ok(!Box::pin(self.stands(id, &mut ours.clone(), &mut None)).await?);
        }
        let (first, last) = ours.nonces_of(self.id()).into_inner();
        let taken = used.runs().find(|run| *run.end() >= first && *run.start() <= last);
        let Some(nonce) = taken.map(|run| first.max(*run.start())) else { return Ok(false) };
        let took_it_since = |it: &CommittedBatch| {
            it.header().epoch() >= restart && it.nonces_of(self.id()).contains(&nonce)
        };
        if all.iter().any(took_it_since) {
            return Ok(false);
        }
        match self.client().at_least(base.height).lookup(self.id(), nonce).await {
            Ok(Lookup::Committed(taker)) => Ok(taker.certified.header.epoch() < restart),
            // The validator that answers has yet to reach the height that used it.
            Ok(Lookup::Unused(_)) => Ok(false),
            // Nothing shows any longer when it was used.
            Err(Error::NotHeld) => Ok(true),
            Err(error) => Err(error),
        }
    }
}

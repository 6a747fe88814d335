//! Granting a mandate that is never, even for a moment, without its cap.
//!
//! Invariant: the mandate's batch can commit only in a history that has the cap's receipt. Only an
//! offline hand-over can undo that receipt, so the batch expires at the next one.

use std::slice;

use tidewater_types::api::Answer;
use tidewater_types::state::Capped;
use tidewater_types::{
    AccountId, Batch, BatchTerms, Epoch, Nonce, Outcome, RoomChange, Time, Transaction, VenueId,
};

use super::Venue;
use super::committed_batches::has;
use crate::id::check_id;
use crate::journal::Recorded;
use crate::{Cycle, Error, Settled};

/// A capped mandate, and the ids of its two cycles.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Grant {
    ids: [u64; 2],
    account: AccountId,
    venue: VenueId,
    room: i64,
}

impl Grant {
    /// The grant whose second cycle this is. No other cycle begins with an `after`.
    pub fn signed_in(recorded: &Recorded) -> Option<Self> {
        let batch = recorded.signed.first()?;
        let ids = [batch.terms().after?, batch.terms().first_nonce].map(Nonce::cycle);
        match Vec::from_iter(batch.instructions().map(|it| it.transaction))[..] {
            [Transaction::Room(change), Transaction::Mandate { account, venue, .. }] => {
                Some(Self { ids, account, venue, room: change.amount })
            }
            _ => None,
        }
    }

    /// The room and the mandate of a second cycle that does not wait for its cap. Journals of the
    /// earlier releases have those, and do not name the cap's id.
    fn unbound_in(recorded: &Recorded) -> Option<(RoomChange, Capped)> {
        let batch = recorded.signed.first().filter(|batch| batch.terms().after.is_none())?;
        match Vec::from_iter(batch.instructions().map(|it| it.transaction))[..] {
            [Transaction::Room(change), Transaction::Mandate { account, venue, allow: true }] => {
                Some((change, Capped { account, venue }))
            }
            _ => None,
        }
    }
}

impl Venue {
    /// Gives `venue` a mandate on `account` with exactly `room`, at most once, and returns the
    /// meter. It takes two cycles, and so two ids.
    ///
    /// The mandate is sent only once a receipt shows the meter. Sent together, a `cap` that failed
    /// would leave it unlimited.
    pub async fn grant_capped(
        &self,
        ids: [u64; 2],
        account: AccountId,
        venue: VenueId,
        room: u64,
    ) -> Result<AccountId, Error> {
        let room = room.try_into().or(Err(Error::BadCycle("a room must be below 2^63")))?;
        check_id(ids[1])?;
        if ids[0] == ids[1] {
            return Err(Error::BadIds("the cap and the mandate each need one of their own"));
        }
        let grant = Grant { ids, account, venue, room };
        let (meter, mandate) = self.client().in_one_history(|| self.grant(grant)).await?;
        last_outcome(ids[1], &mandate).map(|_| meter)
    }

    /// Settles both cycles, and gives the meter and the second one's answer.
    pub(super) async fn grant(&self, grant: Grant) -> Result<(AccountId, Settled), Error> {
        let Grant { ids: [first, second], account, venue, room } = grant;
        let newest_epoch = || self.client().chain().latest().epoch();
        let mut cap = Cycle::new(vec![Transaction::Cap { account, venue }]);
        let ((cuts, digest), cap) = (cap.cut_for_id()?, cap.into());
        loop {
            let epoch = newest_epoch();
            let capped = self.settle_one_signing(first, &cap, &cuts, digest).await?;
            let meter = match last_outcome(first, &capped[0]) {
                Ok(Outcome::Metered(meter)) => meter,
                Ok(_) => unreachable!("a cap gives its meter or fails"),
                Err(expired @ Error::Expired(_)) => return Err(expired),
                Err(for_good) => return self.abandon(grant).await.and(Err(for_good)),
            };
            // The receipt must have been judged in the very epoch that the mandate is signed for.
            if newest_epoch() != epoch {
                continue;
            }
            let mandate = Transaction::Mandate { account, venue, allow: true };
            let cycle = Cycle::new(vec![Transaction::Room(RoomChange::set(meter, room)), mandate]);
            let (_turn, recorded) = (self.turn(second).await, self.recall(second).await?);
            let batch = self.sign_mandate(grant, cycle, epoch, &recorded).await?;
            let settled = self.finish(second, slice::from_ref(&batch), recorded, &[]).await;
            let settled = self.forget_if_over(second, settled).await?.swap_remove(0);
            if newest_epoch() == epoch || !matches!(settled.answer, Answer::Expired(_)) {
                return Ok((meter, settled));
            }
        }
    }

    /// Ends the second id of a grant whose cap has failed, if a mandate was signed under it before a
    /// restart. Nothing else would ever finish it.
    async fn abandon(&self, grant: Grant) -> Result<(), Error> {
        let second = grant.ids[1];
        let (_turn, mut recorded) = (self.turn(second).await, self.recall(second).await?);
        if Grant::signed_in(&recorded) == Some(grant) {
            Box::pin(self.end_id(second, &mut recorded)).await?;
        }
        Ok(())
    }

    async fn sign_mandate(
        &self,
        grant: Grant,
        mut cycle: Cycle,
        epoch: Epoch,
        recorded: &Recorded,
    ) -> Result<Batch, Error> {
        let (sender, [first, second]) = (&self.0.sender, grant.ids);
        // An earlier signing of this grant may name another meter. If so, it has expired.
        let is_ours = Grant::signed_in(recorded) == Some(grant)
            || recorded.signed.iter().all(|batch| has(batch, &cycle.transactions))
            || matches!(Grant::unbound_in(recorded), Some((change, capped))
                if change == RoomChange::set(change.meter, grant.room) && capped == Capped { account: grant.account, venue: grant.venue });
        if !is_ours && recorded.committed_batches.is_empty() {
            return Err(Error::IdInUse(second));
        }
        let end_of_epoch = Time { setbacks: ((epoch.0 + 1) << u32::BITS) - 1, ..Time::MAX };
        let end_of_life = match recorded.committed_batches.is_empty() {
            true => sender.deadline(None).await?.unwrap_or(end_of_epoch),
            false => end_of_epoch,
        };
        let terms =
            sender.terms(*Nonce::all_of(second).start(), Some(end_of_life.min(end_of_epoch)));
        let terms = BatchTerms { after: Some(*Nonce::all_of(first).start()), ..terms };
        let (cuts, digest) = cycle.cut_for_id()?;
        let part = Some(cycle.part(digest, &cuts[0]));
        let lines = cycle.transactions.clone();
        let batch = sender.in_turn(move |it| it.sign_batch(terms, part, &[], &lines)).await?;
        if recorded.committed_batches.is_empty() {
            self.record_signed(second, vec![batch.clone()]).await?;
        }
        Ok(batch)
    }
}

/// The last outcome of a cycle's one batch, if that committed and none has failed.
fn last_outcome(id: u64, settled: &Settled) -> Result<Outcome, Error> {
    let receipt = match &settled.answer {
        Answer::Committed(receipt) => receipt,
        Answer::Superseded(_) => return Err(Error::Superseded(id)),
        Answer::Expired(_) => return Err(Error::Expired(id)),
    };
    receipt.result.outcomes.iter().try_fold(Outcome::Ok, |_, outcome| match outcome {
        Outcome::Failed(failure) => Err(Error::Failed(id, failure)),
        outcome => Ok(outcome),
    })
}

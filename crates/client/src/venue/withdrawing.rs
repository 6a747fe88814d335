//! Ending ids: using up what is left of their nonces, so that nothing more can commit under them.
//!
//! The venue's leaf is enough for that, whatever has been pruned or forgotten. Only the ids that the
//! caller names are touched, since after one mistyped id the gap holds the venue's future.

use std::ops::RangeInclusive;
use std::slice;

use futures_util::future::join_all;
use tidewater_types::api::{Delegation, NonceRead};
use tidewater_types::protocol::{CYCLE_NONCES, SPARE_LIMIT};
use tidewater_types::state::VenueState;
use tidewater_types::{Batch, Digest, Nonce, Part, Transaction};

use super::committed_batches::{NO_CYCLE, has_room, is_touched};
use super::cycles::digest_of;
use super::{Paid, Venue};
use crate::id::check_id;
use crate::journal::{CommittedBatch, Recorded, Stage};
use crate::sender::{Course, Signatory};
use crate::{Error, Settled};

/// The most ids that one call closes: 256 batches' worth.
const MAX_CLOSED: u64 = 1 << 32;
/// How many holes are filled at a time.
const FILLED_TOGETHER: usize = 64;

/// Unused nonces that one batch can use up, and the digest that the ledger wants of it.
type Hole = (RangeInclusive<Nonce>, Digest);

impl Venue {
    /// Ends `id`, and returns the batches that had been paid under it, in order.
    ///
    /// **If there are none, nothing was paid under it and nothing ever will be.** Any signer of a
    /// trade can do this, and gets the trade if that came first. Of a cycle that is partly paid, it
    /// cancels the rest.
    ///
    /// Given a read key's [revoking id](Delegation::revoking_id), it revokes that key.
    ///
    /// The list has no mark for a withdrawal, so that fails unless a quorum confirms the epoch. The
    /// journal's receipt stands though keys have since retired, unless its heights were given up.
    pub async fn withdraw(&self, id: u64) -> Result<Vec<Settled>, Error> {
        let confirmed = || async {
            let paid = self.withdraw_once(id, false).await?;
            if paid.batches.is_empty() {
                self.client().require_newest_epoch().await?;
            }
            Ok(paid.batches)
        };
        self.naming_suspension(self.client().in_one_history(confirmed).await).await
    }

    /// The same for a caller that passes [`Paid::is_anchored`] on, and so needs no quorum.
    pub async fn withdraw_marked(&self, id: u64) -> Result<Paid, Error> {
        self.naming_suspension(self.client().in_one_history(|| self.withdraw_once(id, true)).await)
            .await
    }

    /// `is_marked` is whether the caller passes [`Paid::is_anchored`] on.
    async fn withdraw_once(&self, id: u64, is_marked: bool) -> Result<Paid, Error> {
        if Delegation::REVOKING_IDS.contains(&id) {
            return Box::pin(self.revoke(id)).await;
        }
        let mut recorded = self.recall(id).await?;
        let is_new = self.find_ending(None, id, &mut recorded).await?;
        let batches = &recorded.committed_batches;
        if is_new {
            if !is_marked {
                Box::pin(self.confirm_withdrawals(id, batches)).await?;
            }
            self.record_committed_batches(id, batches.clone()).await?;
        }
        let paid = self.sum_up(id, &recorded)?;
        if paid.batches.is_empty()
            && Box::pin(self.client().may_have_forgotten(self.id(), id)).await?
        {
            return Err(Error::UsedBefore(id));
        }
        if paid.batches.is_empty() && !paid.is_anchored {
            let (client, chain) = (self.client(), self.client().chain());
            client.ask_for_hand_overs().await?;
            // The other side of a fork may have paid the id, and a mark would not say enough. Keys
            // that have only retired since the journal took the receipt do not undo it.
            let counts = |it: &CommittedBatch| {
                let header = &it.receipt.certified.header;
                client.lacks_needed_anchor(header) == Ok(false)
                    || chain.anchor_after_giving_up(header).is_none()
            };
            if client.knows_newest_epoch() && !recorded.committed_batches.iter().all(counts) {
                return Err(Error::UsedBefore(id));
            }
        }
        Ok(paid)
    }

    /// Fails if retired keys could have forged a withdrawal among these `batches` of `id`.
    ///
    /// Once its height is pruned, nothing can refute one, and the id may have been paid. So the
    /// journal's word counts only for an id that it has finished, which takes this check.
    pub(super) async fn confirm_withdrawals(
        &self,
        id: u64,
        batches: &[CommittedBatch],
    ) -> Result<(), Error> {
        let client = self.client();
        for header in batches.iter().filter(|it| it.is_withdrawal()).map(CommittedBatch::header) {
            // That also fails if it has just learnt of a hand-over, which the anchor accounts for.
            let confirmed = client.require_newest_epoch().await;
            confirmed.or_else(|why| client.knows_newest_epoch().then_some(()).ok_or(why))?;
            if client.lacks_needed_anchor(&header) != Ok(false) {
                match client.upholds(&header).await {
                    Ok(true) => {}
                    Ok(false) | Err(Error::NotHeld) => return Err(Error::UsedBefore(id)),
                    Err(passing) => return Err(passing),
                }
            }
        }
        Ok(())
    }

    /// Call it before an answer that has no place for a mark says that lines of `id` are unpaid.
    pub(super) async fn refuse_doubted_withdrawal(&self, id: u64) -> Result<(), Error> {
        if self.stage(id).await == Stage::Finished {
            return Ok(());
        }
        self.confirm_withdrawals(id, &self.recall(id).await?.committed_batches).await
    }

    /// Uses up the rest of `id`, and leaves all its committed batches in `recorded` and in the journal.
    pub(super) async fn end_id(&self, id: u64, recorded: &mut Recorded) -> Result<(), Error> {
        self.end_id_of(None, id, recorded).await
    }

    /// Withdraws `id` again if a hand-over has given its withdrawal up. The venue may have sent the
    /// rest under a new id, so "never" must rest on the ledger again, and hold on every machine.
    pub(super) async fn keep_withdrawn(
        &self,
        id: u64,
        recorded: &mut Recorded,
    ) -> Result<(), Error> {
        if std::mem::take(&mut recorded.was_withdrawn) {
            Box::pin(self.end_id(id, recorded)).await?;
        }
        Ok(())
    }

    /// Ends the id of a `cycle` that has missed its cut-off, unless another has begun under it.
    pub(super) async fn withdraw_late(&self, id: u64, cycle: Option<Digest>) -> Result<(), Error> {
        let mut recorded = self.recall(id).await?;
        let ended = self.end_id_of(cycle, id, &mut recorded).await;
        let is_recorded = cycle == Some(digest_of(&recorded.signed));
        if is_recorded { self.forget_if_over(id, ended).await } else { ended }
    }

    async fn end_id_of(
        &self,
        cycle: Option<Digest>,
        id: u64,
        recorded: &mut Recorded,
    ) -> Result<(), Error> {
        if self.find_ending(cycle, id, recorded).await? {
            self.record_committed_batches(id, recorded.committed_batches.clone()).await?;
        }
        Ok(())
    }

    /// The same, but it only says whether the journal has yet to be told.
    async fn find_ending(
        &self,
        cycle: Option<Digest>,
        id: u64,
        recorded: &mut Recorded,
    ) -> Result<bool, Error> {
        if !self.have_all_of(id, &recorded.committed_batches) {
            // A draft here may lack signatures, which the batch that committed has.
            let mut known = match self.use_up_of(cycle, id..=id).await {
                never @ Err(Error::AboveCeiling { .. }) => self.forget_if_over(id, never).await?,
                signed => signed?,
            };
            known.extend(recorded.signed.iter().filter(|it| it.signature_count() == 1).cloned());
            let found = self
                .committed_batches_of(id, &[Nonce::all_of(id)], &recorded.committed_batches, &known)
                .await;
            recorded.committed_batches =
                self.forget_if_over(id, self.or_used_before(id, found).await).await?;
        } else if self.stage(id).await == Stage::Finished {
            return Ok(false);
        }
        Ok(true)
    }

    /// Ends all these ids, as [`Venue::withdraw`] would, without asking what was paid under them.
    /// Each stretch of skipped ids is one of the venue's 4,095 gaps until it is closed.
    pub async fn close(&self, ids: RangeInclusive<u64>) -> Result<(), Error> {
        check_id(*ids.end())?;
        if ids.is_empty() || ids.end() - ids.start() >= MAX_CLOSED {
            return Err(Error::BadIds("a range goes upwards, and has at most 4,294,967,296 ids"));
        }
        self.client().in_one_history(|| self.use_up(ids.clone())).await?;
        // The journal remembers the range, in case a hand-over reopens it, and stops listing its ids.
        let closed = ids.clone();
        self.on_disk(move |journal| journal.close(closed)).await?;
        for id in self.unfinished().await.into_iter().filter(|id| ids.contains(id)) {
            match self.end_id(id, &mut self.recall(id).await?).await {
                Ok(()) | Err(Error::UsedBefore(_)) => self.note_fetched(*ids.start()),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Fills the holes in `ids` until a proved leaf has none, and gives what it signed for that.
    pub(super) async fn use_up(&self, ids: RangeInclusive<u64>) -> Result<Vec<Batch>, Error> {
        self.use_up_of(None, ids).await
    }

    /// The same, but if a `cycle` is given, it fails rather than end any other.
    async fn use_up_of(
        &self,
        cycle: Option<Digest>,
        ids: RangeInclusive<u64>,
    ) -> Result<Vec<Batch>, Error> {
        let (first, mut signed) = (*ids.start(), Vec::new());
        loop {
            let read = self.latest_leaf().await?;
            if cycle.zip(read.proof.leaf.open_cycle(first)).is_some_and(|(ours, open)| ours != open)
            {
                return Err(Error::IdReused(first));
            }
            // Ids that a raise would open again must not pass for ended.
            Error::unless_reached(&read.proof.leaf, *ids.end())?;
            let holes = holes(&read.proof.leaf, &ids);
            // No receipt is kept of a range, nor of an id whose other receipts turn out to be pruned.
            if !holes.is_empty() && (first < *ids.end() || is_touched(&read, first)) {
                let closed = ids.clone();
                self.on_disk(move |journal| journal.close(closed)).await?;
            }
            if holes.is_empty() {
                return Ok(signed);
            }
            match self.fill(&read, holes).await {
                Err(Error::Suspended(_)) => {
                    Box::pin(self.bar(&ids)).await?;
                }
                filled => signed.extend(filled?),
            }
            self.note_fetched(*ids.start());
        }
    }

    /// Fails as [`Error::Barred`] once a proved leaf bars every hole in `ids`. It returns only if
    /// there are no holes, or the key is no longer suspended.
    async fn bar(&self, ids: &RangeInclusive<u64>) -> Result<(), Error> {
        // A bar has no receipt, and a hand-over may lift it.
        let closed = ids.clone();
        self.on_disk(move |journal| journal.close(closed)).await?;
        loop {
            let read = self.latest_leaf().await?;
            let (holes, barred) = (holes(&read.proof.leaf, ids), &read.proof.leaf.barred);
            let ids_of = |(nonces, _): &Hole| nonces.start().cycle()..=nonces.end().cycle();
            let open = holes.iter().filter(|hole| !barred.covers(ids_of(hole)));
            let open = Vec::from_iter(open.map(|(nonces, _)| (nonces.clone(), NO_CYCLE)));
            match open.first() {
                None if holes.is_empty() => return Ok(()),
                None => return Err(Error::Barred(self.id())),
                Some(hole) if !barred.would_grow(ids_of(hole)) => return Err(Error::TooManyBars),
                Some(_) => {}
            }
            match self.fill(&read, open).await {
                Err(Error::Suspended(_)) => {}
                filled => return filled.map(drop),
            }
        }
    }

    /// Sends one withdrawal for each of some holes, of which there is one at least, and waits until
    /// each has committed or cannot. They have no deadline, so no clock can keep them out.
    pub(super) async fn fill(
        &self,
        read: &NonceRead,
        holes: Vec<Hole>,
    ) -> Result<Vec<Batch>, Error> {
        let (sender, id) = (&self.0.sender, holes[0].0.start().cycle());
        let sign = |signatory: &Signatory, (nonces, cycle): Hole| {
            let spare = nonces.end().since(*nonces.start());
            let (terms, numbers) = (signatory.terms(*nonces.start(), None), Vec::new());
            let part = Some(Part { cycle, spare, numbers });
            signatory.sign_batch(terms, part, &[], &[Transaction::Noop {}.into()])
        };
        let leaf = &read.proof.leaf;
        // A bar names no cycle, even if one has begun.
        let fits = |(nonces, cycle): &Hole| {
            has_room(
                leaf,
                nonces.clone(),
                leaf.open_cycle(nonces.start().cycle()).unwrap_or(*cycle),
            )
        };
        let holes = Vec::from_iter(holes.into_iter().filter(fits).take(FILLED_TOGETHER));
        let sign_all = move |it: &Signatory| holes.into_iter().map(|hole| sign(it, hole)).collect();
        let batches: Vec<_> = sender.in_turn(sign_all).await?;
        if batches.is_empty() {
            return Err(Error::TooManyRuns(id));
        }
        let deliver = |batch| async move {
            self.client().deliver_unless_blocked(slice::from_ref(batch), &Course::default()).await
        };
        for answer in join_all(batches.iter().map(deliver)).await {
            match answer {
                // The leaf has changed since it was read, and the caller reads it again.
                Ok(_) | Err(Error::NotHeld | Error::IdReused(_) | Error::TooManyRuns(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(batches)
    }

    /// Whether `committed_batches`, which are in order, took every nonce of `id`.
    pub(super) fn have_all_of(&self, id: u64, committed_batches: &[CommittedBatch]) -> bool {
        let (first, last) = Nonce::all_of(id).into_inner();
        let spent = Vec::from_iter(
            committed_batches.iter().map(|committed_batch| committed_batch.nonces_of(self.id())),
        );
        spent.first().is_some_and(|it| *it.start() <= first)
            && spent.last().is_some_and(|it| *it.end() >= last)
            && spent.is_sorted_by(|lower, higher| higher.start().since(*lower.end()) == 1)
    }
}

/// The unused nonces of `ids`. A hole in an id that is partly used goes no further than that id, or
/// the next id's cycle would find another's digest on its nonces.
fn holes(leaf: &VenueState, ids: &RangeInclusive<u64>) -> Vec<Hole> {
    // Wider than a nonce, since a stretch may end with the last.
    let (size, most) = (u128::from(CYCLE_NONCES), u128::from(SPARE_LIMIT));
    let (mut next, end) = (size * u128::from(*ids.start()), size * (u128::from(*ids.end()) + 1));
    let runs = leaf.used.runs().map(|run| (run.start().0.into(), u128::from(run.end().0) + 1));
    let mut holes = Vec::new();
    for (used_from, used_to) in runs.chain([(end, end)]) {
        let free_to = end.min(used_from);
        while next < free_to {
            let is_whole = next % size == 0 && next + size <= free_to;
            let stop = match is_whole {
                true => (free_to - free_to % size).min(next + most),
                false => free_to.min(next - next % size + size),
            };
            let (first, last) = (Nonce(next as u64), Nonce((stop - 1) as u64));
            holes.push((first..=last, leaf.open_cycle(first.cycle()).unwrap_or(NO_CYCLE)));
            next = stop;
        }
        next = next.max(used_to);
    }
    holes
}

#[cfg(test)]
mod tests {
    use super::*;

    const N: u64 = CYCLE_NONCES;

    fn spans(leaf: &VenueState, ids: RangeInclusive<u64>) -> Vec<(u64, u64, u8)> {
        let span = |(nonces, cycle): Hole| (nonces.start().0, nonces.end().0, cycle.0[0]);
        holes(leaf, &ids).into_iter().map(span).collect()
    }

    #[test]
    fn each_partly_paid_id_is_filled_under_its_own_digest_and_the_ids_between_under_none() {
        let mut leaf = VenueState::default();
        for (first, last, digest) in [(N + 5, N + 9, 1), (4 * N + 7, 5 * N - 1, 4)] {
            leaf.take_nonces(Nonce(first)..=Nonce(last), Some(Digest([digest; 32]))).unwrap();
        }
        let of_one = [(N, N + 4, 1), (N + 10, 2 * N - 1, 1)];
        assert_eq!(spans(&leaf, 1..=1), of_one);
        let rest = [(2 * N, 4 * N - 1, 0), (4 * N, 4 * N + 6, 4), (5 * N, 6 * N - 1, 0)];
        assert_eq!(spans(&leaf, 1..=5), [&of_one[..], &rest].concat());
    }

    #[test]
    fn a_long_gap_is_cut_to_what_a_batch_may_spare_and_the_last_id_can_be_closed() {
        let (leaf, last) = (VenueState::default(), (1 << 44) - 1);
        let most = SPARE_LIMIT;
        assert_eq!(spans(&leaf, 0..=most / N), [(0, most - 1, 0), (most, most + N - 1, 0)]);
        assert_eq!(spans(&leaf, last..=last), [(last * N, u64::MAX, 0)]);
    }
}

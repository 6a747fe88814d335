//! Reopening a venue after a restart, and what its ids mean until then and afterwards.
//!
//! A restart may have lost any batch, and the ledger cannot say which. So the venue names an id, N,
//! that is above all that it has sent. Ids from N up are new. One below N may have been paid,
//! refused or replaced in the lost heights, so only [its lost receipts](super::repeating) repeat it.
//!
//! N must be above [what the validators have seen](super::seen_ids). If they have forgotten, a
//! journal that has a receipt from before the restart, for an id from N up, still proves N too low.
//! For that journal, every id up to its highest such one is old as well.
//!
//! Invariant: no answer for an id below N invites the caller to send its lines under a new id.

use std::slice;
use std::sync::Arc;

use tidewater_types::api::{Answer, NonceRead};
use tidewater_types::state::{Reopening, VenueState};
use tidewater_types::{
    Chain, Epoch, Header, Instruction, Nonce, Outcome, Transaction, ValidatorId,
};

use super::Venue;
use crate::id::check_id;
use crate::journal::CommittedBatch;
use crate::{Cycle, Error, Settled};

impl Venue {
    /// Lifts the hold that a restart, or a successor chain, has put on this venue. First check its
    /// [rights](Venue::rights), since any change to them may have been lost.
    ///
    /// `id` must be above every id that any of your machines has ever sent, and new cycles take
    /// higher ones. `corrections` set the rights that are wrong, and run in order. If one fails, the
    /// hold stays and the id is ended. After any other error, repeat the call.
    pub async fn reopen(
        &self,
        id: u64,
        corrections: Vec<Instruction>,
    ) -> Result<Vec<Settled>, Error> {
        self.reopen_overruling(id, corrections, &[]).await
    }

    /// The same after [`Error::NotedAsSent`], if your books show that you have sent no such ids. It
    /// sets aside the [notes](crate::Rights::doubted_ids) of the `overruled` validators.
    pub async fn reopen_overruling(
        &self,
        id: u64,
        corrections: Vec<Instruction>,
        overruled: &[ValidatorId],
    ) -> Result<Vec<Settled>, Error> {
        check_id(id)?;
        let is_correction = |line: &Instruction| {
            line.transaction.is_amendment()
                || line.transaction.is_control()
                || matches!(line.transaction, Transaction::Room(_) | Transaction::Noop {})
        };
        if !corrections.iter().all(is_correction) {
            return Err(Error::BadCycle("a correction changes rights, and moves no money"));
        }
        let mut cycle = Cycle::new(corrections);
        cycle.transactions.push(Transaction::Reopen {}.into());
        let (cuts, digest) = cycle.cut_for_id()?;
        let cycle = Arc::new(cycle);
        self.client().latest_header().await?;
        let history = self.client().chain().latest().history();

        let attempt = || async {
            // The caller has reviewed the rights of one history, and another restart undoes that.
            if self.client().chain().latest().history() != history {
                return Err(Error::OnHold(self.id()));
            }
            let _turn = self.turn(id).await;
            self.check_reopening(id, overruled).await?;
            Box::pin(self.check_pledges(id, &cycle.transactions)).await?;
            let first_nonce = *Nonce::all_of(id).start();
            let signing =
                self.0.sender.sign_all(cycle.clone(), cuts.clone(), first_nonce, Some(digest));
            let batches = signing.await?;
            let (reopen, corrections) = batches.split_last().expect("the `reopen` is one");
            if reopen.terms().chain != history {
                return Err(Error::OnHold(self.id()));
            }
            let (mut settled, mut committed_batches) = (Vec::new(), Vec::new());
            for step in [corrections, slice::from_ref(reopen)] {
                if !step.is_empty() {
                    let (answers, more) = self.send(id, step, &[]).await?;
                    self.refuse_failure(id, &answers).await?;
                    settled.extend(answers);
                    committed_batches.extend(more);
                }
            }
            self.record_committed_batches(id, committed_batches).await.map(|()| settled)
        };
        self.client().in_one_history(attempt).await
    }

    /// Fails unless `id` is above all that the chain, the validators and the journal know of, or is
    /// N already.
    async fn check_reopening(&self, id: u64, overruled: &[ValidatorId]) -> Result<(), Error> {
        let leaf = self.client().now().await?.nonce_read(self.id()).await?.proof.leaf;
        match leaf.reopening {
            None => return Err(Error::NotYet("no restart has held this venue")),
            Some(reopening) if reopening == Reopening::At(id) => return Ok(()),
            Some(_) => {}
        }
        let notes = Box::pin(self.notes_of_ids(&leaf)).await?;
        // An open id may be an earlier call's, which got no further than its corrections.
        let first = id + u64::from(leaf.open_cycle(id).is_some());
        let used = leaf.highest_id().max(notes.sure).filter(|&used| used >= first);
        let known = used.max(self.0.journal.lock().await.highest_id(leaf.ceiling));
        if let Some(highest) = known.filter(|&highest| highest >= id) {
            return Err(Error::TooLowToReopen { id, highest });
        }
        let notes = Vec::from_iter(notes.reaching(first));
        match notes.iter().all(|it| overruled.contains(&it.validator)) {
            true => Ok(()),
            false => Err(Error::NotedAsSent { id, notes }),
        }
    }

    /// Fails unless each batch has committed and each of its lines is `ok`.
    async fn refuse_failure(&self, id: u64, answers: &[Settled]) -> Result<(), Error> {
        for settled in answers {
            let receipt = match &settled.answer {
                Answer::Committed(receipt) => receipt,
                Answer::Superseded(_) => return Err(Error::Superseded(id)),
                Answer::Expired(_) => return Err(Error::Expired(id)),
            };
            for (line, outcome) in
                (receipt.result.first_nonce.0..).zip(receipt.result.outcomes.iter())
            {
                if let Outcome::Failed(failure) = outcome {
                    self.use_up(id..=id).await?;
                    let line = Nonce(line).since(*Nonce::all_of(id).start()) as usize;
                    return Err(Error::BadCorrection { id, line, failure });
                }
            }
        }
        Ok(())
    }

    /// This venue's leaf, if `id` may have been sent before the latest restart of `chain`. That is
    /// so of every id until the venue has reopened.
    ///
    /// It asks nobody unless the chain has been restarted, and then once for all the new ids.
    pub(super) async fn leaf_if_old(
        &self,
        id: u64,
        chain: &Chain,
    ) -> Result<Option<VenueState>, Error> {
        let known = *self.0.new_ids_from.lock().expect("no panic under the lock");
        let is_new = known.is_some_and(|(history, from)| history == chain.history() && id >= from);
        if is_new || !chain.may_have_held() {
            return Ok(None);
        }
        let restart = chain.last_restart().unwrap_or_default();
        let is_of_restart = |read: &NonceRead| {
            read.certified.header.epoch() >= restart && read.proof.leaf.ceiling.is_some()
        };
        let mut read = self.latest_leaf().await?;
        if read.proof.leaf.must_reopen() || !is_of_restart(&read) {
            // Another machine may have reopened a moment ago.
            read = self.client().now().await?.nonce_read(self.id()).await?;
        }
        let from = match read.proof.leaf.reopening {
            _ if !is_of_restart(&read) => return Err(Error::OnHold(self.id())),
            Some(Reopening::Due) => return Ok(Some(read.proof.leaf)),
            Some(Reopening::At(from)) => from,
            None => 0,
        };
        let from = from.max(self.first_id_after(restart, &read.proof.leaf).await);
        *self.0.new_ids_from.lock().expect("no panic under the lock") =
            Some((chain.history(), from));
        Ok((id < from).then_some(read.proof.leaf))
    }

    /// The id above all for which the journal has a receipt from before `restart`. Those that the
    /// ceiling has put out of reach do not count, as at a reopening.
    async fn first_id_after(&self, restart: Epoch, leaf: &VenueState) -> u64 {
        let journal = self.0.journal.lock().await;
        let highest =
            journal.receipts().rfind(|&(id, (epoch, _))| epoch < restart && leaf.reaches(id));
        highest.map_or(0, |(id, _)| id + 1)
    }

    /// Whether `id` is an old one that was still unfinished at a restart, given the headers of what
    /// has become of it. Its unpaid lines may then have been sent again already, in lost heights.
    pub(super) async fn outlived_a_restart(
        &self,
        id: u64,
        headers: impl IntoIterator<Item = Header>,
    ) -> Result<bool, Error> {
        let chain = self.client().chain().latest();
        let newest = headers.into_iter().map(|header| header.epoch()).max();
        let epoch = newest.and_then(|epoch| chain.in_epoch(epoch));
        Ok(epoch.as_ref().unwrap_or(&chain).may_have_held()
            && self.leaf_if_old(id, &chain).await?.is_some())
    }

    /// Passes on the answer for `id`, unless that would have the caller send an old id's lines again.
    pub(super) async fn unless_before_restart(
        &self,
        id: u64,
        answer: Result<Vec<Settled>, Error>,
    ) -> Result<Vec<Settled>, Error> {
        let header = |one: &Settled| match &one.answer {
            Answer::Superseded(receipt) => Some(receipt.certified.header),
            Answer::Committed(_) | Answer::Expired(_) => None,
        };
        let withdrawals = match &answer {
            Ok(settled) if settled.iter().any(|one| header(one).is_some()) => {
                Vec::from_iter(settled.iter().filter_map(header))
            }
            Err(Error::TooLate { .. } | Error::Superseded(_)) => self
                .recall(id)
                .await?
                .committed_batches
                .iter()
                .map(CommittedBatch::header)
                .collect(),
            _ => return answer,
        };
        if self.outlived_a_restart(id, withdrawals).await? {
            return Err(Error::BeforeRestart(id));
        }
        answer
    }
}

impl CommittedBatch {
    pub(super) fn header(&self) -> Header {
        self.receipt.certified.header
    }
}

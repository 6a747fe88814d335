//! Everything that signs a batch.
//!
//! Invariant: no worker of the runtime waits for a key's device, and one sender keeps at most one
//! thread waiting for it. Only a [`Signatory`] signs, and only [`Sender::in_turn`] lends one out.

#![allow(clippy::disallowed_methods, reason = "this is where signing leaves the runtime")]

use std::ops::Range;

use tidewater_types::{
    Batch, BatchTerms, Digest, Instruction, Nonce, Part, SigningError, Slice, Time, VenueId,
};
use tokio::task::{JoinError, spawn_blocking};

use super::{Sender, new_signing};
use crate::{Cycle, Error};

/// A sender on a thread that may wait for its key.
pub(crate) struct Signatory(pub(super) Sender);

impl Sender {
    /// Runs a job that signs. With a key in a device, it waits its turn, and gets another thread.
    pub(crate) async fn in_turn<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Signatory) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let signatory = Signatory(self.clone());
        if self.is_all_in_memory() {
            return job(&signatory);
        }
        // The job keeps the turn, or callers that give up would each leave a thread behind.
        let turn = self.shared.device.clone().lock_owned().await;
        spawn_blocking(move || (job(&signatory), turn).0).await.map_err(stopped)?
    }

    /// The same for several jobs, which run side by side if the keys are in memory.
    pub(super) async fn all_in_turn<T: Send + 'static>(
        &self,
        jobs: Vec<impl FnOnce(&Signatory) -> Result<T, Error> + Send + 'static>,
    ) -> Result<Vec<T>, Error> {
        if jobs.len() == 1 || !self.is_all_in_memory() {
            return self.in_turn(|it| jobs.into_iter().map(|job| job(it)).collect()).await;
        }
        let mut done = Vec::new();
        let running = jobs.into_iter().map(|job| {
            let signatory = Signatory(self.clone());
            spawn_blocking(move || job(&signatory))
        });
        for job in Vec::from_iter(running) {
            done.push(job.await.map_err(stopped)??);
        }
        Ok(done)
    }

    fn is_all_in_memory(&self) -> bool {
        let cosigners = self.shared.cosigners.lock().expect("no panic under the lock");
        cosigners.values().chain([&self.shared.key]).all(|key| key.is_in_memory())
    }
}

fn stopped(why: JoinError) -> SigningError {
    SigningError(why.to_string())
}

impl Signatory {
    /// The sender's terms for a batch.
    pub fn terms(&self, first_nonce: Nonce, deadline: Option<Time>) -> BatchTerms {
        self.0.terms(first_nonce, deadline)
    }

    fn of_signing(&self, signing: u32) -> Self {
        Self(Sender { signing, ..self.0.clone() })
    }

    /// Signs one cut of a cycle whose first batch has the terms `first`.
    pub(super) fn sign(
        &self,
        cycle: &Cycle,
        first: BatchTerms,
        digest: Option<Digest>,
        cut: Range<usize>,
    ) -> Result<Batch, Error> {
        let first_nonce = first.first_nonce + cut.start as u64;
        let slice = cycle.slice_at(cut.start);
        let follows = cycle.ordered && cut.start > 0 || slice.is_some_and(|slice| slice.index > 0);
        let after = follows.then(|| first_nonce - 1);
        let terms = BatchTerms { first_nonce, after, ..first };
        let part = digest.map(|digest| cycle.part(digest, &cut));
        self.sign_slice(terms, (part, slice), &cycle.cosigners, &cycle.transactions[cut])
    }

    /// Signs for this venue, and for each cosigner whose key it holds.
    pub fn sign_batch(
        &self,
        terms: BatchTerms,
        part: Option<Part>,
        cosigners: &[VenueId],
        transactions: &[Instruction],
    ) -> Result<Batch, Error> {
        self.sign_slice(terms, (part, None), cosigners, transactions)
    }

    fn sign_slice(
        &self,
        terms: BatchTerms,
        place: (Option<Part>, Option<Slice>),
        cosigners: &[VenueId],
        transactions: &[Instruction],
    ) -> Result<Batch, Error> {
        // A draft has a deadline already. Whoever holds every key gives no option, and needs no end.
        let deadline = terms.deadline.or((!cosigners.is_empty()).then_some(Time::MAX));
        let (chain, terms) = (self.0.client().chain(), BatchTerms { deadline, ..terms });
        let draft = self.0.shared.key.signing(|key| {
            Batch::of_slice(self.0.signing, chain, key, terms, place, cosigners, transactions)
        })??;
        cosigners.iter().try_fold(draft, |batch, &id| {
            let Some(key) = self.0.cosigners_key(id) else { return Ok(batch) };
            Ok(key.signing(|key| batch.cosigned(chain, id, key))?.unwrap_or(batch))
        })
    }

    /// Its nonces stay, so at most one of the two commits.
    pub(super) fn with_deadline(
        &self,
        old: &Batch,
        deadline: Option<Time>,
    ) -> Result<Batch, Error> {
        let chain = self.0.client().chain().latest().history();
        let terms = BatchTerms { chain, deadline, ..*old.terms() };
        let transactions = Vec::from_iter(old.instructions());
        self.sign_slice(terms, (old.part(), old.slice()), &old.signers().cosigners, &transactions)
    }

    /// A slice on the same terms, but at another place in a net. With none, it commits by itself.
    pub fn with_slice(&self, old: &Batch, slice: Option<Slice>) -> Result<Batch, Error> {
        let (sender, net) = (self.of_signing(new_signing()), old.instructions());
        sender.sign_slice(*old.terms(), (old.part(), slice), &[], &Vec::from_iter(net))
    }

    /// One of a cycle's batches with other lines, on the same terms.
    pub fn with_lines(&self, old: &Batch, lines: &[Instruction]) -> Result<Batch, Error> {
        let sender = self.of_signing(old.signing());
        sender.sign_slice(*old.terms(), (old.part(), old.slice()), &[], lines)
    }

    /// Another venue's batch with our signature, if it names us as a cosigner.
    pub fn cosign(&self, batch: &Batch) -> Result<Option<Batch>, Error> {
        let (chain, id) = (self.0.client().chain(), self.0.shared.id);
        let theirs = Some(batch).filter(|batch| batch.terms().venue != id);
        Ok(self.0.shared.key.signing(|key| theirs?.cosigned(chain, id, key))?)
    }
}

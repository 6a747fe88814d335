//! Finding the batches that took an id's nonces, and saying what each means for the caller.
//!
//! A liar can choose which true receipt to give, so each verdict here holds whichever it chooses.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewater_types::api::{Answer, NonceRead};
use tidewater_types::state::VenueState;
use tidewater_types::{
    Batch, Digest, Height, Instruction, Nonce, Receipt, Seen, UsedNonces, VenueId,
};
use tokio::time::timeout;

use super::Venue;
use crate::journal::CommittedBatch;
use crate::log::straggler::PROGRESS_BYTES;
use crate::{Error, Settled};

/// How often a download is looked at for progress.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// The digest in a batch that uses up ids under which no cycle has begun, as a trade does.
pub(super) const NO_CYCLE: Digest = Digest([0; 32]);

impl CommittedBatch {
    /// Whether it is a trade, or a part of a cycle that does not have this digest.
    pub(super) fn is_foreign_to(&self, cycle: Digest) -> bool {
        self.batch.signature_count() > 1
            || self.batch.part().is_some_and(|part| ![cycle, NO_CYCLE].contains(&part.cycle))
    }

    /// Whether it is co-signed and has these transactions. A drafter chooses its part, its nonces
    /// and the other signers, so none of those counts.
    pub(super) fn is_trade(&self, trade: &[Instruction]) -> bool {
        self.batch.signature_count() > 1 && has(&self.batch, trade)
    }

    /// Whether it is of the same cycle as `ours`, or is the same trade.
    pub(super) fn is_of(&self, ours: &Batch) -> bool {
        let cycle = |batch: &Batch| batch.part().map(|part| part.cycle);
        match ours.signature_count() {
            1 => cycle(&self.batch) == cycle(ours),
            _ => self.is_trade(&Vec::from_iter(ours.instructions())),
        }
    }

    pub(super) fn is_withdrawal(&self) -> bool {
        crate::is_withdrawal(&self.batch)
    }

    /// The nonces that it took of `venue`, which is one of its signers.
    pub(super) fn nonces_of(&self, venue: VenueId) -> RangeInclusive<Nonce> {
        spent_of(&self.receipt, venue)
    }

    /// Its receipt as the caller's own.
    pub(super) fn paid(&self) -> Settled {
        settled(self.batch.clone(), Answer::Committed(self.receipt.clone()))
    }

    /// Its receipt as proof that `ours` never will commit.
    pub(super) fn supersedes(&self, ours: &Batch) -> Settled {
        settled(ours.clone(), Answer::Superseded(self.receipt.clone()))
    }
}

impl Venue {
    /// The batches of these receipts of `id`, from among those `known` or else from the log.
    pub(super) async fn committed_batches(
        &self,
        id: u64,
        receipts: Vec<Receipt>,
        known: &[Batch],
    ) -> Result<Vec<CommittedBatch>, Error> {
        let mut known: HashMap<_, _> = known.iter().map(|it| (it.digest(), it.clone())).collect();
        let mut committed_batches = Vec::new();
        for receipt in receipts {
            if !known.contains_key(&receipt.result.batch) {
                let record = Box::pin(self.record(id, receipt.certified.header.height)).await?;
                self.note_fetched(id);
                let of_id = |batch: &&Batch| {
                    batch.signers().contains(self.id())
                        && (batch.digest() == receipt.result.batch
                            || batch.terms().first_nonce.cycle() == id)
                };
                for batch in record.batches().iter().filter(of_id) {
                    // A copy, or the batch would keep the whole height in memory.
                    let copy = Batch::parse(Bytes::copy_from_slice(batch.bytes()))?;
                    known.insert(batch.digest(), copy);
                }
            }
            // It is missing only if a hand-over has just given the height's number to another.
            let batch = known.get(&receipt.result.batch).ok_or(Error::NotHeld)?;
            committed_batches.push(CommittedBatch { batch: batch.clone(), receipt });
        }
        Ok(committed_batches)
    }

    /// Whether `committed_batch` may be one of several uses of `id`, which protocols 10 and 11 could free.
    pub(super) fn is_of_freed_id(&self, id: u64, committed_batch: &CommittedBatch) -> bool {
        self.client().may_have_freed(self.id(), id, &committed_batch.receipt.certified.header)
    }

    /// Whether `committed_batch` shows what has become of `ours`. One use of a freed id says nothing of its
    /// others: the venue's cycle may have been paid before a thief's, or before a withdrawal.
    pub(super) fn can_answer(
        &self,
        id: u64,
        committed_batch: &CommittedBatch,
        ours: Option<&Batch>,
    ) -> bool {
        !self.is_of_freed_id(id, committed_batch)
            || !committed_batch.is_withdrawal()
                && ours.is_some_and(|ours| committed_batch.is_of(ours))
    }

    /// Fails unless each of `committed_batches` [can answer](Self::can_answer) for `ours`.
    pub(super) fn refuse_freed(
        &self,
        id: u64,
        committed_batches: &[CommittedBatch],
        ours: Option<&Batch>,
    ) -> Result<(), Error> {
        let can_answer = committed_batches
            .iter()
            .all(|committed_batch| self.can_answer(id, committed_batch, ours));
        if can_answer { Ok(()) } else { Err(Error::UsedBefore(id)) }
    }

    /// One height of the log. A large one counts as progress for `id` while it arrives.
    async fn record(&self, id: u64, height: Height) -> Result<Seen, Error> {
        let received = || self.client().0.log_bytes.load(Relaxed);
        let (mut record, mut noted) = (pin!(self.client().record(self.id(), height)), received());
        loop {
            if let Ok(record) = timeout(LOOK_EVERY, &mut record).await {
                return record;
            }
            if received() >= noted + PROGRESS_BYTES {
                noted = received();
                self.note_fetched(id);
            }
        }
    }

    /// Sorts committed batches by their nonces. Of two that share one, the earlier in the list is kept.
    pub(super) fn in_order(&self, committed_batches: Vec<CommittedBatch>) -> Vec<CommittedBatch> {
        let mut by_last = BTreeMap::<Nonce, CommittedBatch>::new();
        for committed_batch in committed_batches {
            let (first, last) = committed_batch.nonces_of(self.id()).into_inner();
            let next = by_last.range(first..).next();
            if next.is_none_or(|(_, next)| last < *next.nonces_of(self.id()).start()) {
                by_last.insert(last, committed_batch);
            }
        }
        by_last.into_values().collect()
    }

    /// The first of `committed_batches`, which are in order, that took any of `nonces`.
    pub(super) fn committed_batch_of<'a>(
        &self,
        committed_batches: &'a [CommittedBatch],
        nonces: RangeInclusive<Nonce>,
    ) -> Option<&'a CommittedBatch> {
        let place =
            committed_batches.partition_point(|it| it.nonces_of(self.id()).end() < nonces.start());
        committed_batches
            .get(place)
            .filter(|committed_batch| committed_batch.receipt.result.took(self.id(), nonces))
    }

    /// This venue's leaf, no older than what some honest validator has.
    pub(super) async fn latest_leaf(&self) -> Result<NonceRead, Error> {
        self.client().latest_nonce_read(self.id()).await
    }

    /// Validators' word that a height is pruned proves nothing of `id`, so this asks for proof.
    pub(super) async fn or_used_before<T>(
        &self,
        id: u64,
        answer: Result<T, Error>,
    ) -> Result<T, Error> {
        match answer {
            Err(Error::NotHeld) => Err(match self.latest_leaf().await? {
                read if read.proof.leaf.open_cycle(id).is_some() => Error::PartlyPruned(id),
                read if is_touched(&read, id) => Error::UsedBefore(id),
                _ => Error::NotHeld,
            }),
            answer => answer,
        }
    }
}

pub(super) fn spent_of(receipt: &Receipt, venue: VenueId) -> RangeInclusive<Nonce> {
    let spent = receipt.result.spent().find(|(signer, _)| *signer == venue);
    spent.expect("the receipt was verified to have nonces of this venue").1
}

/// The parts of `nonces` that are of `id`.
pub(super) fn runs_of(nonces: &UsedNonces, id: u64) -> Vec<RangeInclusive<Nonce>> {
    let (first, last) = Nonce::all_of(id).into_inner();
    let within = nonces.runs().map(|run| first.max(*run.start())..=last.min(*run.end()));
    within.filter(|run| !run.is_empty()).collect()
}

/// Whether any nonce of `id` is used.
pub(super) fn is_touched(read: &NonceRead, id: u64) -> bool {
    read.proof.leaf.used.overlaps(Nonce::all_of(id))
}

/// Whether the leaf has room for a part of `cycle` on these unused nonces.
pub(super) fn has_room(leaf: &VenueState, nonces: RangeInclusive<Nonce>, cycle: Digest) -> bool {
    leaf.clone().take_nonces(nonces, Some(cycle)).is_ok()
}

pub(super) fn has(batch: &Batch, transactions: &[Instruction]) -> bool {
    batch.instructions().eq(transactions.iter().cloned())
}

pub(super) fn settled(batch: Batch, answer: Answer) -> Settled {
    Settled { batch, answer, validator: None, verified_at: Instant::now() }
}

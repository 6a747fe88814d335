//! Finding what has been paid under an id, by any machine, without signing anything.

use std::collections::{HashMap, VecDeque};
use std::ops::RangeInclusive;

use bytes::Bytes;
use tidewater_types::api::{Delegation, Lookup};
use tidewater_types::{
    Batch, Height, Instruction, Net, Nonce, Outcome, Receipt, Trade, Transaction, Wire,
};

use super::Venue;
use super::committed_batches::{runs_of, spent_of};
use super::cycles::digest_of;
use crate::journal::{CommittedBatch, Recorded};
use crate::{Cycle, Error, Settled};

/// What had been paid under an id when it was asked for.
#[derive(Clone, Debug)]
pub struct Paid {
    /// The batches that committed, in order, but for withdrawals.
    pub batches: Vec<Settled>,
    /// Whether the id is used up. Until then more may commit under it, even if nothing has yet.
    pub is_final: bool,
    /// Whether a withdrawal took some or all of the id.
    pub is_withdrawn: bool,
    /// Whether a withdrawal during a suspension has barred the rest of the id. Nothing more that
    /// this key signs can then be paid. That is not final, since a new key lifts the bar.
    pub is_barred: bool,
    /// False if any of this may have been given up. See [`Client::is_anchored`](crate::Client::is_anchored).
    pub is_anchored: bool,
}

impl Paid {
    fn unpaid_of(&self, cycle: Vec<Instruction>) -> Vec<Instruction> {
        let paid = self.batches.iter().flat_map(|one| one.batch.instructions());
        let (paid, given) = (
            Vec::from_iter(paid.flat_map(names)),
            Vec::from_iter(cycle.iter().cloned().flat_map(names)),
        );
        let mut settled = HashMap::<&Bytes, VecDeque<bool>>::new();
        for (item, (_, has_settled)) in keys(&paid, &given).into_iter().zip(self.items()) {
            settled.entry(item).or_default().push_back(has_settled);
        }
        // Of equal lines, the ones that failed are left, unless `cycle` has fewer than were sent.
        let (given, mut counts) = (keys(&given, &paid), HashMap::<&Bytes, usize>::new());
        for &item in &given {
            *counts.entry(item).or_default() += 1;
        }
        for (item, outcomes) in &mut settled {
            if counts.get(item) < Some(&outcomes.len()) {
                outcomes.retain(|&has_settled| has_settled);
            }
        }
        let mut given = given.into_iter();
        let mut is_next_unpaid =
            || given.next().and_then(|item| settled.get_mut(item)?.pop_front()) != Some(true);
        let rest = |line: Instruction| {
            let Transaction::Net(net) = &line.transaction else {
                return is_next_unpaid().then_some(line);
            };
            let mut rest = Net::default();
            for trade in net.trades().filter(|_| is_next_unpaid()) {
                rest.push(&trade.to_instruction()).expect("it was in a larger net");
            }
            (rest.trade_count() > 0).then(|| Instruction { transaction: rest.into(), ..line })
        };
        cycle.into_iter().filter_map(rest).collect()
    }

    /// Each transaction or netted trade that committed, and whether it succeeded.
    fn items(&self) -> impl Iterator<Item = (Instruction, bool)> {
        self.batches.iter().flat_map(|it| outcomes(&it.batch, it.receipt().expect("it committed")))
    }
}

impl Venue {
    /// What has been paid under `id`. Unless the id has ended, this reads the present, and so
    /// fails while the chain is stalled.
    pub async fn paid(&self, id: u64) -> Result<Paid, Error> {
        let look_up = || async {
            if Delegation::REVOKING_IDS.contains(&id) {
                return Box::pin(self.look_up_revocation(id)).await;
            }
            let mut recorded = self.recall(id).await?;
            let is_barred = self.learn_committed_batches(id, &mut recorded).await?;
            let paid = self.sum_up(id, &recorded)?;
            Ok(Paid { is_barred: is_barred && !paid.is_final, ..paid })
        };
        self.naming_suspension(self.client().in_one_history(look_up).await).await
    }

    /// What is left of `cycle` once all that `id` has ever paid, without failing, is taken out. It is
    /// `None` until the id has ended, since any line may yet be paid under it.
    ///
    /// It is [`Error::BeforeRestart`] for an id that a restart left unfinished, or the caller would
    /// send both a failed line and the lost retry of that line.
    ///
    /// It compares whole transactions, with each trade of a `net` as one, and counts repeats. So it
    /// needs no references, and `cycle` may be another file than the one that was paid.
    pub async fn unpaid(
        &self,
        id: u64,
        cycle: &[Instruction],
    ) -> Result<Option<Vec<Instruction>>, Error> {
        let look_up = || async {
            let paid = self.paid(id).await?;
            if !paid.is_final {
                return Ok(None);
            }
            let committed_batches = self.recall(id).await?.committed_batches;
            if self
                .outlived_a_restart(id, committed_batches.iter().map(CommittedBatch::header))
                .await?
            {
                return Err(Error::BeforeRestart(id));
            }
            Box::pin(self.refuse_doubted_withdrawal(id)).await?;
            Ok(Some(paid.unpaid_of(cycle.to_vec())))
        };
        self.client().in_one_history(look_up).await
    }

    /// Adds the committed batches that `id` has by now, and says whether the rest of it is barred.
    pub(super) async fn learn_committed_batches(
        &self,
        id: u64,
        recorded: &mut Recorded,
    ) -> Result<bool, Error> {
        if self.have_all_of(id, &recorded.committed_batches) {
            return Ok(false);
        }
        let mut leaf = self.latest_leaf().await?.proof.leaf;
        if !leaf.used.contains_all(Nonce::all_of(id)) {
            leaf = self.client().now().await?.nonce_read(self.id()).await?.proof.leaf;
        }
        let found = self
            .committed_batches_of(id, &runs_of(&leaf.used, id), &recorded.committed_batches, &[])
            .await;
        let known = std::mem::replace(
            &mut recorded.committed_batches,
            self.or_used_before(id, found).await?,
        );
        if self.have_all_of(id, &recorded.committed_batches) {
            return self
                .record_committed_batches(id, recorded.committed_batches.clone())
                .await
                .map(|()| false);
        }
        // Another cycle's would keep what was signed here unfinished for ever.
        let is_wanted = |it: &&CommittedBatch| {
            self.committed_batch_of(&known, it.nonces_of(self.id())).is_none()
                && !it.is_withdrawal()
                && (recorded.signed.is_empty() || !it.is_foreign_to(digest_of(&recorded.signed)))
        };
        let new = Vec::from_iter(recorded.committed_batches.iter().filter(is_wanted).cloned());
        self.record_hand_overs().await?;
        self.on_disk(move |journal| journal.receive(id, &new)).await?;
        Ok(leaf.barred.covers(id..=id))
    }

    /// What the committed batches in `recorded` come to.
    pub(super) fn sum_up(&self, id: u64, recorded: &Recorded) -> Result<Paid, Error> {
        let (client, committed_batches) = (self.client(), &recorded.committed_batches);
        self.refuse_freed(id, committed_batches, recorded.signed.first())?;
        let (batches, is_final) =
            (payments(committed_batches), self.have_all_of(id, committed_batches));
        let is_withdrawn = batches.len() < committed_batches.len();
        let is_anchored = client.knows_newest_epoch()
            && committed_batches.iter().all(|it| client.is_anchored(&it.receipt.certified.header));
        Ok(Paid { batches, is_final, is_withdrawn, is_barred: false, is_anchored })
    }

    /// Every batch that took nonces in these `runs` of `id`, which this client has seen used. Only
    /// those that are not `recorded` are asked for.
    pub(super) async fn committed_batches_of(
        &self,
        id: u64,
        runs: &[RangeInclusive<Nonce>],
        recorded: &[CommittedBatch],
        known: &[Batch],
    ) -> Result<Vec<CommittedBatch>, Error> {
        let mut receipts = Vec::new();
        for run in runs {
            let mut next = Some(*run.start());
            while let Some(nonce) = next {
                let receipt = match self.committed_batch_of(recorded, nonce..=nonce) {
                    Some(committed_batch) => committed_batch.receipt.clone(),
                    None => self.receipt_of(nonce).await?,
                };
                let reached = *spent_of(&receipt, self.id()).end();
                receipts.push(receipt);
                next = (reached < *run.end()).then(|| reached + 1);
            }
        }
        let known = known.iter().chain(recorded.iter().map(|it| &it.batch));
        self.committed_batches(id, receipts, &Vec::from_iter(known.cloned())).await
    }

    async fn receipt_of(&self, used: Nonce) -> Result<Receipt, Error> {
        let lookup = self.client().at_least(Height(0)).lookup(self.id(), used).await?;
        self.note_fetched(used.cycle());
        // No read goes back behind a verified height, unless that has just been given up.
        let Lookup::Committed(receipt) = lookup else { return Err(Error::NotHeld) };
        Ok(receipt)
    }
}

/// Each transaction or netted trade of a batch, and whether its receipt says that it succeeded.
pub(super) fn outcomes(batch: &Batch, receipt: &Receipt) -> Vec<(Instruction, bool)> {
    let outcomes = receipt.result.outcomes.items();
    let have_settled = outcomes.iter().map(|it| !matches!(it, Outcome::Failed(_)));
    batch.instructions().flat_map(items).zip(have_settled).collect()
}

/// An item's encoding, and for a trade that has only its net's reference, its encoding with that.
type Names = (Bytes, Option<Bytes>);

fn names(line: Instruction) -> impl Iterator<Item = Names> {
    let reference = line.reference.clone();
    items(line).into_iter().map(move |item| {
        let lent = reference.clone().filter(|_| item.reference.is_none());
        (item.encode(), lent.map(|lent| item.transaction.with_reference(lent).encode()))
    })
}

/// What each of `ours` is compared by. A net's reference tells equal trades apart. A trade that
/// finds no partner by that takes one of `theirs` that has no reference at all, if one is left.
fn keys<'a>(ours: &'a [Names], theirs: &'a [Names]) -> Vec<&'a Bytes> {
    let mut left = HashMap::<&Bytes, isize>::new();
    let mut add = |name, count| *left.entry(name).and_modify(|it| *it += count).or_insert(count);
    for (own, lent) in theirs {
        add(lent.as_ref().unwrap_or(own), 1);
    }
    for (own, _) in ours.iter().filter(|(_, lent)| lent.is_none()) {
        add(own, -1);
    }
    let key = |(own, lent): &'a Names| match lent {
        Some(lent) if add(lent, -1) >= 0 || add(own, 0) <= 0 => lent,
        _ => own,
    };
    ours.iter().map(key).collect()
}

/// The trades of a `net`, or else the transaction itself.
pub(super) fn items(line: Instruction) -> Vec<Instruction> {
    match &line.transaction {
        Transaction::Net(net) => net.trades().map(Trade::to_instruction).collect(),
        _ => vec![line],
    }
}

/// The committed batches of an id that are not withdrawals.
pub(super) fn payments(committed_batches: &[CommittedBatch]) -> Vec<Settled> {
    // In protocol 9 a cycle's batch of one `noop` looks just like a withdrawal. The digest tells which.
    let is_whole = committed_batches.iter().any(CommittedBatch::is_withdrawal)
        && are_a_whole_cycle(committed_batches);
    committed_batches
        .iter()
        .filter(|it| is_whole || !it.is_withdrawal())
        .map(CommittedBatch::paid)
        .collect()
}

fn are_a_whole_cycle(committed_batches: &[CommittedBatch]) -> bool {
    let named =
        committed_batches.first().and_then(|first| first.batch.part()).map(|part| part.cycle);
    let all =
        committed_batches.iter().flat_map(|committed_batch| committed_batch.batch.instructions());
    let mut cycle = Cycle::new(Vec::from_iter(all));
    let (Some(named), Ok((cuts, digest))) = (named, cycle.cut_for_id()) else { return false };
    named == digest || Some(named) == cycle.marked_digest(&cuts)
}

//! Repeating an id whose receipts a restart has given up.
//!
//! The batches that were signed before have lapsed, so only the venue can have them run again.
//! A lost receipt does not show that its payment is still owed: it may be of a fork whose kept side
//! paid under another id, or of a loan whose pledge was lost too. So the caller must say that.
//!
//! Invariant: an [old id](super::reopening) pays nothing but what its lost receipts show as paid,
//! and changes no right. These lines are [struck out](Instruction::struck_out), and fail:
//!
//! - One that had failed, since it may have been sent again, in any form.
//! - One that changes rights, since two machines could repeat a grant after its revocation.
//! - A `sweep`, since it would move what the account holds now, and not what its receipt shows.
//! - One that names a number of the lost history, which may now mean another account or asset.

use std::collections::BTreeSet;

use tidewater_types::state::Capped;
use tidewater_types::{
    AccountId, Batch, BatchError, Chain, Instruction, Net, Nonce, Outcome, Transaction,
};

use super::Venue;
use super::paid::{items, outcomes};
use crate::id::check_id;
use crate::journal::{CommittedBatch, Recorded};
use crate::{Cycle, Error};

/// The numbers that may not mean what they did when a cycle was paid.
struct Doubts {
    accounts_from: u64,
    accounts: BTreeSet<AccountId>,
    assets_from: usize,
}

impl Doubts {
    fn touch(&self, line: &Transaction) -> bool {
        let is_doubted =
            |it: &AccountId| u64::from(it.0) >= self.accounts_from || self.accounts.contains(it);
        match line {
            Transaction::Open { asset } => asset.index() >= self.assets_from,
            _ => named_by(line).iter().any(is_doubted),
        }
    }
}

impl Venue {
    /// Lets the next calls for `id` pay again what its lost receipts show as paid. Until then they
    /// fail as [`Error::RepeatNotAllowed`]. This lasts until the `Venue` is dropped, or the chain is
    /// restarted again, and itself sends nothing.
    ///
    /// **First check that the payments are still owed:** that the chain does not show them under
    /// another id, and that any pledge or payment which they relied on is still there.
    pub async fn allow_repeat(&self, id: u64) -> Result<(), Error> {
        check_id(id)?;
        self.client().follow_epochs().await?;
        let history = self.client().chain().latest().history();
        self.0.allowed_repeats.lock().expect("no panic under the lock").insert(id, history);
        Ok(())
    }

    /// A repeat that has been allowed and signed may be under way, so a later call may finish it.
    fn is_repeat_allowed(&self, id: u64, recorded: &Recorded, chain: &Chain) -> bool {
        let allowed = self.0.allowed_repeats.lock().expect("no panic under the lock");
        allowed.get(&id) == Some(&chain.history())
            || recorded.signed.first().is_some_and(|it| it.terms().chain == chain.history())
    }

    /// Fails unless every one of `batches` may be signed for the newest history: its id is new, or
    /// it can no longer commit, or the journal has its lost receipt and the caller has allowed it.
    ///
    /// Call it after signing and before sending, so that it judges no older history than theirs.
    pub(super) async fn check_repeatable(
        &self,
        id: u64,
        batches: &[Batch],
        recorded: &Recorded,
    ) -> Result<(), Error> {
        // A decree names its own epoch, and the council needs a carrier while every venue is held.
        if batches.iter().all(Batch::is_decree) {
            return Ok(());
        }
        let chain = self.client().chain().latest();
        let Some(leaf) = self.leaf_if_old(id, &chain).await? else { return Ok(()) };
        let could_commit = |batch: &&Batch| match batch.signature_count() {
            1 => !leaf.used.overlaps(batch.nonces()),
            _ => !leaf.used.overlaps(Nonce::all_of(id)),
        };
        let was_paid = |batch| recorded.has_lost_receipt_of(batch, &chain);
        let moves_money = |batch: &Batch| batch.transactions().any(|it| it.moves_money());
        let payable = || batches.iter().filter(could_commit);
        if leaf.must_reopen() && payable().next().is_some() {
            Err(Error::OnHold(self.id()))
        } else if !payable().all(was_paid) {
            Err(Error::BeforeRestart(id))
        } else if !payable().any(moves_money) {
            Ok(())
        } else if Box::pin(self.follows_a_fork(&chain, &leaf.used)).await? {
            Err(Error::BeforeRestart(id))
        } else if !self.is_repeat_allowed(id, recorded, &chain) {
            Err(Error::RepeatNotAllowed(id))
        } else {
            Ok(())
        }
    }

    /// The unpaid batches of a cycle, as they may be sent in the newest history.
    pub(super) async fn as_repeat(
        &self,
        id: u64,
        mut batches: Vec<Batch>,
        recorded: &Recorded,
    ) -> Result<Vec<Batch>, Error> {
        self.check_repeatable(id, &batches, recorded).await?;
        let altered = self.strike_out(id, &batches, recorded).await?;
        let alters_a_slice = altered.iter().any(|(place, _)| batches[*place].slice().is_some());
        for (place, lines) in altered {
            let old = batches[place].clone();
            batches[place] =
                match self.0.sender.in_turn(move |it| it.with_lines(&old, &lines)).await {
                    Err(Error::BadBatch(BatchError::Oversized(_))) => Err(Error::BeforeRestart(id)),
                    signed => signed,
                }?;
        }
        // A line that is struck out may be longer than it was.
        if alters_a_slice {
            let lines = Vec::from_iter(batches.iter().flat_map(Batch::instructions));
            let cycle = Cycle { joins_nets: true, ..Cycle::new(lines) };
            cycle.check_size().or(Err(Error::BeforeRestart(id)))?;
        }
        Ok(batches)
    }

    /// The same for a trade, which no signer may alter.
    pub(super) async fn check_repeat(
        &self,
        id: u64,
        trade: &Batch,
        recorded: &Recorded,
    ) -> Result<(), Error> {
        let trade = std::slice::from_ref(trade);
        self.check_repeatable(id, trade, recorded).await?;
        let is_whole = self.strike_out(id, trade, recorded).await?.is_empty();
        if is_whole { Ok(()) } else { Err(Error::BeforeRestart(id)) }
    }

    /// The place and the new lines of each batch that has any to strike out.
    async fn strike_out(
        &self,
        id: u64,
        batches: &[Batch],
        recorded: &Recorded,
    ) -> Result<Vec<(usize, Vec<Instruction>)>, Error> {
        let lost = Vec::from_iter(recorded.given_up.iter().filter(|it| it.is_of(&batches[0])));
        // The ledger judges a decree by its own epoch and serial.
        if lost.is_empty() || batches.iter().all(Batch::is_decree) {
            return Ok(Vec::new());
        }
        let doubts = self.doubts(id, &lost, batches).await?;
        let altered = batches.iter().map(|batch| struck_out(batch, &lost, &doubts));
        Ok(altered.enumerate().filter_map(|(place, lines)| Some((place, lines?))).collect())
    }

    async fn doubts(
        &self,
        id: u64,
        lost: &[&CommittedBatch],
        batches: &[Batch],
    ) -> Result<Doubts, Error> {
        let chain = self.client().chain().latest();
        let sure = lost.iter().map(|it| chain.accounts_shared_with(&it.receipt.certified.header));
        let accounts_from = sure.min().unwrap_or(u64::MAX);
        let lines = batches.iter().flat_map(Batch::transactions);
        let opened = chain.genesis().account_count()..accounts_from;
        let named = lines.flat_map(|it| named_by(&it)).filter(|it| opened.contains(&it.0.into()));
        let accounts = self.opened_in_vain(id, named.collect()).await?;
        Ok(Doubts { accounts_from, accounts, assets_from: chain.genesis().assets.len() })
    }

    /// Those of `named` that this journal saw opened in a lost height, and that are not retired.
    /// That takes a fork which the hand-over knew nothing of.
    async fn opened_in_vain(
        &self,
        id: u64,
        named: BTreeSet<AccountId>,
    ) -> Result<BTreeSet<AccountId>, Error> {
        if named.is_empty() {
            return Ok(named);
        }
        let ids = self.on_disk(|journal| {
            Ok(BTreeSet::from_iter(journal.finished().map(|it| it.0).chain(journal.unfinished())))
        });
        let mut found = BTreeSet::new();
        for opener in ids.await? {
            let answers =
                self.on_disk(move |journal| journal.read(opener)).await?.committed_batches;
            self.note_fetched(id);
            let mut opened = opened_by(&answers);
            opened.retain(|(account, _)| named.contains(account));
            if opened.is_empty() {
                continue;
            }
            let standing = self.recall(opener).await?;
            for (account, _) in &opened - &opened_by(&standing.committed_batches) {
                if !self.is_known_retired(account).await? {
                    found.insert(account);
                }
            }
        }
        Ok(found)
    }

    async fn is_known_retired(&self, account: AccountId) -> Result<bool, Error> {
        let chain = self.client().chain().latest();
        // A private chain shows no other venue's account.
        if chain.is_private() {
            return Ok(false);
        }
        let now = self.client().at_least(chain.base_height() + 1).account(account).await?.value;
        Ok(now.is_some_and(|it| it.meter_of == Some(Capped::NOTHING)))
    }
}

impl Recorded {
    /// Whether `batch` had committed in the history that the latest restart ended.
    pub(super) fn has_lost_receipt_of(&self, batch: &Batch, chain: &Chain) -> bool {
        self.given_up.iter().any(|it| it.is_twin_of(batch) && it.was_lost_last(chain))
    }
}

impl CommittedBatch {
    /// Whether this lost receipt continued the base of the latest restart, as far as is known.
    ///
    /// An older one shows too little. Between the two restarts its id may have been withdrawn and
    /// its lines sent under another, whose own lost receipt would pay them too. And the
    /// kept side of a fork may have paid those lines under an id that the lost side had withdrawn.
    fn was_lost_last(&self, chain: &Chain) -> bool {
        let Some(restart) = chain.last_restart() else { return false };
        let between = self.header().epoch().0 + 1..restart.0;
        let plans = chain.hand_overs();
        let plan = &plans[restart.0 as usize - 1].plan;
        let is_of_a_fork = plan.disputes_from.is_some() || self.header().height <= plan.base.height;
        !is_of_a_fork
            && !plans.iter().any(|it| it.plan.gives_up && between.contains(&it.plan.epoch().0))
            && self.batch.terms().chain
                == chain.in_epoch(restart - 1).expect("it is known").history()
    }

    /// Whether it is a signing of `ours`, perhaps with lines struck out.
    fn is_twin_of(&self, ours: &Batch) -> bool {
        let has_same_place = ours.signature_count() > 1 || self.batch.nonces() == ours.nonces();
        has_same_place
            && self.is_of(ours)
            && !self.is_withdrawal()
            && have_same_lines(&self.batch, ours)
    }
}

/// Whether two batches have the same lines, but for any that either has struck out.
pub(super) fn have_same_lines(one: &Batch, other: &Batch) -> bool {
    let lines = |batch: &Batch| Vec::from_iter(batch.instructions().flat_map(items));
    let agree = |(a, b): (&Instruction, &Instruction)| {
        a == b || *a == b.struck_out() || a.struck_out() == *b
    };
    one.instructions().eq(other.instructions()) || {
        let (one, other) = (lines(one), lines(other));
        one != other && one.len() == other.len() && one.iter().zip(&other).all(agree)
    }
}

/// The lines of `batch`, if any must be struck out.
fn struck_out(
    batch: &Batch,
    lost: &[&CommittedBatch],
    doubts: &Doubts,
) -> Option<Vec<Instruction>> {
    let mut failed = BTreeSet::new();
    for twin in lost.iter().filter(|it| it.is_twin_of(batch)) {
        let answers = outcomes(&twin.batch, &twin.receipt).into_iter().enumerate();
        failed.extend(answers.filter(|(_, (_, has_settled))| !has_settled).map(|(at, _)| at));
    }
    let (mut lines, mut place) = (Vec::new(), 0);
    for line in batch.instructions() {
        let mut items = items(line.clone());
        for item in &mut items {
            let line = &item.transaction;
            let may_differ = matches!(line, Transaction::Sweep { .. }) || doubts.touch(line);
            if failed.contains(&place) || line.changes_rights() || may_differ {
                *item = item.struck_out();
            }
            place += 1;
        }
        if matches!(line.transaction, Transaction::Net(_)) {
            let net = Net::try_from(items).expect("a line that is struck out is a settle");
            lines.push(Instruction { transaction: net.into(), ..line });
        } else {
            lines.extend(items);
        }
    }
    batch.instructions().ne(lines.iter().cloned()).then_some(lines)
}

fn named_by(line: &Transaction) -> Vec<AccountId> {
    let mut named = Vec::from_iter(line.amended_account());
    line.as_ref().for_each_account(|account| named.push(account));
    if let Transaction::Funder { from, .. } = line {
        named.extend(from);
    }
    named
}

/// Each account that they opened, with the nonce that did so.
fn opened_by<'a>(
    committed_batches: impl IntoIterator<Item = &'a CommittedBatch>,
) -> BTreeSet<(AccountId, u64)> {
    let outcomes = |it: &'a CommittedBatch| {
        it.receipt.result.outcomes.iter().zip(it.receipt.result.first_nonce.0..=u64::MAX)
    };
    let opened = |(it, nonce)| if let Outcome::Opened(id) = it { Some((id, nonce)) } else { None };
    committed_batches.into_iter().flat_map(outcomes).filter_map(opened).collect()
}

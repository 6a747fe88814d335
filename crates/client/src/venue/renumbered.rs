//! Accounts that this venue opened on the lost side of a fork.
//!
//! A hand-over retires the numbers that it gives up, but not those that the kept side gave out too.
//! A repeat that names one would pay whoever has it there. Only the journal knows whose it was.

use std::collections::BTreeSet;

use tidewater_types::state::Capped;
use tidewater_types::{AccountId, Batch, Outcome, Transaction};

use super::Venue;
use crate::Error;
use crate::journal::{Recorded, Taker};

/// Each account that they opened, with the nonce that did so.
fn opened_by<'a>(takers: impl IntoIterator<Item = &'a Taker>) -> BTreeSet<(AccountId, u64)> {
    let outcomes = |it: &'a Taker| {
        it.receipt.result.outcomes.iter().zip(it.receipt.result.first_nonce.0..=u64::MAX)
    };
    let opened = |(it, nonce)| if let Outcome::Opened(id) = it { Some((id, nonce)) } else { None };
    takers.into_iter().flat_map(outcomes).filter_map(opened).collect()
}

impl Venue {
    /// Fails if `id` was given up, and names an account whose number is now another's.
    pub(super) async fn refuse_renumbered(
        &self,
        id: u64,
        recorded: &Recorded,
    ) -> Result<(), Error> {
        let chain = self.client().chain().latest();
        // A private chain shows no other venue's account.
        if recorded.given_up.is_empty() || chain.charter().is_private() {
            return Ok(());
        }
        let mut named = BTreeSet::new();
        let batches = recorded.signed.iter().chain(recorded.given_up.iter().map(|it| &it.batch));
        for transaction in batches.flat_map(Batch::transactions) {
            transaction.as_ref().for_each_account(|account| _ = named.insert(account));
            named.extend(transaction.amended_account());
            if let Transaction::Funder { from, .. } = transaction {
                named.extend(from);
            }
        }
        named.retain(|account| u64::from(account.0) >= chain.genesis().account_count());
        if named.is_empty() {
            return Ok(());
        }
        let ids = self.on_disk(|journal| {
            Ok(BTreeSet::from_iter(journal.finished().map(|it| it.0).chain(journal.unfinished())))
        });
        for opener in ids.await? {
            let answers = self.on_disk(move |journal| journal.read(opener)).await?.takers;
            self.note_fetched(id);
            let mut opened = opened_by(&answers);
            opened.retain(|(account, _)| named.contains(account));
            if opened.is_empty() {
                continue;
            }
            let standing = self.recall(opener).await?;
            for (account, _) in &opened - &opened_by(standing.takers.iter().chain(&standing.freed))
            {
                let now = self.client().at_least(chain.base_height()).account(account).await?.value;
                if now.is_some_and(|it| it.meter_of != Some(Capped::NOTHING)) {
                    return Err(Error::Renumbered { id, account });
                }
            }
        }
        Ok(())
    }
}

//! Verified reads of many accounts at one height.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::state::PagesProof;
use tidewater_types::{Account, AccountId};

use crate::scan::onward;
use crate::{Client, Error, Proved, Reads, Remote};

impl Client {
    /// The most pages that one read is sure to prove: 64, or 1 for a venue of a private chain.
    pub fn pages_at_once(&self) -> usize {
        if self.confined_to().is_some() { 1 } else { PagesProof::MAX_PAGES }
    }
}

impl Reads<'_> {
    /// Those of `ids` that had been opened, all at one height. They must lie in at most 64 pages
    /// of 1,024 consecutive numbers.
    pub async fn accounts(
        self,
        ids: &BTreeSet<AccountId>,
    ) -> Result<Proved<BTreeMap<AccountId, Account>>, Error> {
        let mut read = self.pages(&pages_of(ids)).await?;
        read.value.retain(|id, _| ids.contains(id));
        Ok(read)
    }

    /// Every account of up to 64 pages, all at one height. A venue of a private chain gets only its
    /// own, and may have at most 1,024 from the first of those pages to the last.
    pub async fn pages(self, pages: &[u32]) -> Result<Proved<BTreeMap<AccountId, Account>>, Error> {
        // A chain that has gone private is asked in another way.
        self.client.follow_epochs().await?;
        let too_many = Error::BadPages(pages.len());
        if !(1..=PagesProof::MAX_PAGES).contains(&pages.len()) {
            return Err(too_many);
        } else if pages.len() > self.client.pages_at_once() {
            let wanted = BTreeSet::from_iter(pages.iter().copied());
            let ends = wanted.first().zip(wanted.last()).expect("there are several");
            let span = *ends.0..ends.1.saturating_add(1);
            let Proved { mut value, certified } =
                onward(self.client, None, span.clone(), self.floor).await?;
            value.accounts.retain(|&id, _| wanted.contains(&PagesProof::page_of(id)));
            let read = Proved { value: value.accounts, certified };
            return (value.pages == span).then_some(read).ok_or(too_many);
        }
        let read = |remote: Remote| async move { remote.pages(pages).await };
        let Proved { value, certified } = self.client.ask(self.floor, read).await?;
        Ok(Proved { value: value.into_iter().collect(), certified })
    }
}

/// The pages that hold some accounts, in rising order.
pub fn pages_of<'a>(ids: impl IntoIterator<Item = &'a AccountId>) -> Vec<u32> {
    Vec::from_iter(BTreeSet::from_iter(ids.into_iter().copied().map(PagesProof::page_of)))
}

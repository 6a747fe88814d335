//! Verified reads of many accounts at one height.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::state::PagesProof;
use tidewater_types::{Account, AccountId};

use crate::{Client, Error, Proved, Reads, Remote};

impl Client {
    /// The most pages that one read can prove: 64, or 1 for a venue of a private chain.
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
    /// own, [a page at a time](Client::pages_at_once).
    pub async fn pages(self, pages: &[u32]) -> Result<Proved<BTreeMap<AccountId, Account>>, Error> {
        if !(1..=self.client.pages_at_once()).contains(&pages.len()) {
            return Err(Error::BadPages(pages.len()));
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

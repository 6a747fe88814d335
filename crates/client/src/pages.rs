//! Verified reads of many accounts at one height.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::state::PagesProof;
use tidewater_types::{Account, AccountId, Seen};

use crate::scan::onward;
use crate::{Client, Cursor, Error, Proved, Reads, Remote};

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

    /// Every account of up to 64 pages, all at one height.
    ///
    /// A venue of a private chain gets only its own. If it has over 1,024 from the first of those
    /// pages to the last, only their balances are of one height, and all else may be a few older.
    pub async fn pages(self, pages: &[u32]) -> Result<Proved<BTreeMap<AccountId, Account>>, Error> {
        // A chain that has gone private is asked in another way.
        self.client.follow_epochs().await?;
        if !(1..=PagesProof::MAX_PAGES).contains(&pages.len()) {
            return Err(Error::BadPages(pages.len()));
        } else if pages.len() > self.client.pages_at_once() {
            return self.client.in_one_history(|| self.own_pages(pages)).await;
        }
        let read = |remote: Remote| async move { remote.pages(pages).await };
        let Proved { value, certified } = self.client.ask(self.floor, read).await?;
        Ok(Proved { value: value.into_iter().collect(), certified })
    }

    /// Each answer of a private chain has a height of its own. So the earlier ones' balances are
    /// carried forward to the last, through the views of their keepers.
    async fn own_pages(self, pages: &[u32]) -> Result<Proved<BTreeMap<AccountId, Account>>, Error> {
        let (client, wanted) = (self.client, BTreeSet::from_iter(pages.iter().copied()));
        let ends = wanted.first().zip(wanted.last()).expect("there are several");
        let first = onward(client, None, *ends.0..ends.1.saturating_add(1), self.floor).await?;
        let mut scan = client.scan(&Vec::from_iter(wanted.range(first.value.pages.end..).copied()));
        let (start, mut last) = (first.certified.header, first.certified.clone());
        let (mut accounts, mut parts) = (BTreeMap::new(), vec![first]);
        while !parts.is_empty() {
            for Proved { value, certified } in parts {
                let is_wanted = |it: &(AccountId, _)| wanted.contains(&PagesProof::page_of(it.0));
                let read = value.accounts.into_iter().filter(is_wanted);
                accounts.extend(read.map(|(id, account)| (id, (account, certified.header.height))));
                last = certified;
            }
            parts = scan.next(last.header.height).await?;
        }
        let end = last.header.height;
        let earlier = accounts.values().filter(|(_, height)| *height < end);
        for keeper in BTreeSet::from_iter(earlier.map(|(account, _)| account.venue)) {
            let after = Cursor::after(client.chain(), start.epoch(), (&start).into());
            let (mut views, mut height) = (client.views(keeper, after.into()), start.height);
            while height < end {
                let Seen::Part(view) = views.next().await? else { return Err(Error::NotHeld) };
                height = view.certified.header.height;
                for line in view.lines() {
                    // A posting may overdraw an account until a later line of its transaction.
                    if let Some((account, _)) =
                        accounts.get_mut(&line.account).filter(|it| it.1 < height)
                    {
                        account.balance = account.balance.wrapping_add_signed(line.delta);
                    }
                }
            }
        }
        let value = accounts.into_iter().map(|(id, (account, _))| (id, account)).collect();
        Ok(Proved { value, certified: last })
    }
}

/// The pages that hold some accounts, in rising order.
pub fn pages_of<'a>(ids: impl IntoIterator<Item = &'a AccountId>) -> Vec<u32> {
    Vec::from_iter(BTreeSet::from_iter(ids.into_iter().copied().map(PagesProof::page_of)))
}

//! Which venue keeps which account, learnt as a statement needs it.
//!
//! A keeper never changes, and the proof of one account holds the profiles of its whole page. So one
//! read, at any later height, answers for 1,024 accounts for ever, at two bytes each.

use std::collections::{BTreeMap, HashMap};

use futures_util::{StreamExt, stream};
use tidewater_types::state::layout::PAGE_ACCOUNTS;
use tidewater_types::{AccountId, VenueId};

use crate::{Client, Error};

const READS_AT_ONCE: usize = 16;

pub(crate) struct Keepers {
    /// Where each of the genesis's ranges of accounts ends, and who keeps it.
    ranges: Vec<(u32, VenueId)>,
    /// The last page is short, and is read again when it has grown.
    pages: HashMap<usize, Vec<VenueId>>,
}

impl Keepers {
    pub fn new(client: &Client) -> Self {
        let ranges = client.chain().genesis().accounts.iter().scan(0, |end, range| {
            *end += range.count;
            Some((*end, range.venue))
        });
        Self { ranges: ranges.collect(), pages: HashMap::new() }
    }

    pub fn get(&self, account: AccountId) -> Option<VenueId> {
        let range = self.ranges.get(self.ranges.partition_point(|&(end, _)| end <= account.0));
        let (page, offset) = (account.index() / PAGE_ACCOUNTS, account.index() % PAGE_ACCOUNTS);
        range.map(|&(_, keeper)| keeper).or_else(|| self.pages.get(&page)?.get(offset).copied())
    }

    /// Makes sure of `accounts`, which exist at a height that the client has verified.
    pub async fn learn(
        &mut self,
        client: &Client,
        accounts: impl Iterator<Item = AccountId>,
    ) -> Result<(), Error> {
        let unknown = accounts.filter(|&account| self.get(account).is_none());
        let wanted: BTreeMap<_, _> = unknown.map(|id| (id.index() / PAGE_ACCOUNTS, id)).collect();
        let read = |(page, account)| async move { (page, client.keepers(account).await) };
        let mut reads = stream::iter(wanted).map(read).buffer_unordered(READS_AT_ONCE);
        while let Some((page, keepers)) = reads.next().await {
            self.pages.insert(page, keepers?);
        }
        Ok(())
    }
}

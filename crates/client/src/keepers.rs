//! Which venue keeps which account, and in which asset, learnt as a statement needs it.
//!
//! Neither ever changes, and the proof of one account holds the profiles of its whole page. So one
//! read, at any later height, answers for 1,024 accounts for ever, at four bytes each.

use std::collections::{BTreeMap, HashMap};

use futures_util::{StreamExt, stream};
use tidewater_types::state::layout::PAGE_ACCOUNTS;
use tidewater_types::{AccountId, AssetId, Epoch, VenueId};

use crate::{Client, Error};

const READS_AT_ONCE: usize = 16;

/// An account's keeper and its asset.
pub(crate) type Kept = (VenueId, AssetId);

pub(crate) struct Keepers {
    /// Where each of the genesis's ranges of accounts ends, and who keeps it.
    ranges: Vec<(u32, Kept)>,
    /// The last page is short, and is read again when it has grown.
    pages: HashMap<usize, Vec<Kept>>,
    /// The newest epoch when they were read. A hand-over may give up the opening of an account.
    epoch: Epoch,
}

impl Keepers {
    pub fn new(client: &Client) -> Self {
        let ranges = client.chain().genesis().accounts.iter().scan(0, |end, range| {
            *end += range.count;
            Some((*end, (range.venue, range.asset)))
        });
        Self { ranges: ranges.collect(), pages: HashMap::new(), epoch: Epoch(0) }
    }

    pub fn get(&self, account: AccountId) -> Option<Kept> {
        let range = self.ranges.get(self.ranges.partition_point(|&(end, _)| end <= account.0));
        let (page, offset) = (account.index() / PAGE_ACCOUNTS, account.index() % PAGE_ACCOUNTS);
        range.map(|&(_, kept)| kept).or_else(|| self.pages.get(&page)?.get(offset).copied())
    }

    /// Makes sure of `accounts`, which exist at a height that the client has verified.
    pub async fn learn(
        &mut self,
        client: &Client,
        accounts: impl Iterator<Item = AccountId>,
    ) -> Result<(), Error> {
        let epoch = client.chain().latest().epoch();
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.pages.clear();
        }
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

//! Which venue keeps which account, and in which asset, learnt as a statement needs it.
//!
//! Neither ever changes, and the proof of one account holds the profiles of its whole page. So one
//! read, at any later height, answers for 1,024 accounts for ever, at six bytes each.
//!
//! Views need none of this. But a chain that has become private has open heights too, and there a
//! venue must ask which accounts of each page are its own.

use std::collections::{BTreeMap, HashMap};

use futures_util::{StreamExt, stream};
use tidewater_types::api::AccountRead;
use tidewater_types::state::layout::PAGE_ACCOUNTS;
use tidewater_types::{AccountId, Answered, AssetId, Epoch, Seen, VenueId};

use crate::{Client, Error};

const READS_AT_ONCE: usize = 16;

/// An account's keeper and its asset, unless a private chain hides those.
pub(crate) type Kept = Option<(VenueId, AssetId)>;

/// What a verified read tells of each account in its page.
pub(crate) fn page_of(read: &Seen<AccountRead, Answered>) -> Vec<Kept> {
    let mut page = Vec::new();
    match read {
        Seen::Whole(read) => {
            for run in read.proof.leaves.iter().flat_map(|leaves| &leaves.profiles) {
                let kept = Some((run.profile.venue, run.profile.asset));
                page.resize(page.len() + usize::from(run.count), kept);
            }
        }
        Seen::Part(answered) => {
            page.resize(PAGE_ACCOUNTS, None);
            for (id, account) in answered.answer.page() {
                page[id.index() % PAGE_ACCOUNTS] = Some((account.venue, account.asset));
            }
        }
    }
    page
}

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
            Some((*end, Some((range.venue, range.asset))))
        });
        Self { ranges: ranges.collect(), pages: HashMap::new(), epoch: Epoch(0) }
    }

    pub fn get(&self, account: AccountId) -> Option<Kept> {
        let range = self.ranges.get(self.ranges.partition_point(|&(end, _)| end <= account.0));
        let (page, offset) = (account.index() / PAGE_ACCOUNTS, account.index() % PAGE_ACCOUNTS);
        range.map(|&(_, kept)| kept).or_else(|| self.pages.get(&page)?.get(offset).copied())
    }

    /// Makes sure of `accounts`, which exist at a height that the client has verified. It fails
    /// rather than take an account of `venue` for another's.
    pub async fn learn(
        &mut self,
        client: &Client,
        venue: VenueId,
        accounts: impl Iterator<Item = AccountId>,
    ) -> Result<(), Error> {
        let epoch = client.chain().latest().epoch();
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.pages.clear();
        }
        let unknown = accounts.filter(|&account| self.get(account).is_none());
        let wanted: BTreeMap<_, _> = unknown.map(|id| (id.index() / PAGE_ACCOUNTS, id)).collect();
        let read = |(page, account)| async move { (page, client.keepers(account, venue).await) };
        let mut reads = stream::iter(wanted).map(read).buffer_unordered(READS_AT_ONCE);
        while let Some((page, keepers)) = reads.next().await {
            self.pages.insert(page, keepers?);
        }
        Ok(())
    }
}

//! Which venue keeps each account, and in which asset. Neither ever changes.

use std::sync::Arc;

use crate::protocol::PAGE_ACCOUNTS;
use crate::{AccountId, AssetId, VenueId};

type Kept = (VenueId, AssetId);

/// The keeper and the asset of the first so many accounts. Clones share their pages, and a later
/// table serves for any earlier height.
#[derive(Clone, Debug, Default)]
pub struct Keepers {
    pages: Vec<Page>,
    count: usize,
    /// For each venue, the pages in which it keeps anything, in rising order.
    pages_of: Vec<Arc<Vec<u32>>>,
}

#[derive(Clone, Debug)]
enum Page {
    Uniform(Kept),
    Mixed(Arc<[Kept; PAGE_ACCOUNTS]>),
}

impl Keepers {
    /// How many accounts it has.
    pub fn count(&self) -> u32 {
        self.count as u32
    }

    /// Adds the next account.
    pub fn push(&mut self, keeper: VenueId, asset: AssetId) {
        if self.pages_of.len() <= keeper.index() {
            self.pages_of.resize_with(keeper.index() + 1, Arc::default);
        }
        let (pages, page) = (&mut self.pages_of[keeper.index()], self.count / PAGE_ACCOUNTS);
        if pages.last() != Some(&(page as u32)) {
            Arc::make_mut(pages).push(page as u32);
        }
        self.push_unlisted(keeper, asset);
    }

    /// Adds a number that [`Self::pages_from`] is to pass over.
    pub fn push_unlisted(&mut self, keeper: VenueId, asset: AssetId) {
        let (kept, offset) = ((keeper, asset), self.count % PAGE_ACCOUNTS);
        self.count += 1;
        let Some(page) = self.pages.last_mut().filter(|_| offset > 0) else {
            return self.pages.push(Page::Uniform(kept));
        };
        if let Page::Uniform(others) = *page
            && others != kept
        {
            *page = Page::Mixed(Arc::new([others; PAGE_ACCOUNTS]));
        }
        if let Page::Mixed(accounts) = page {
            Arc::make_mut(accounts)[offset] = kept;
        }
    }

    /// The pages from `first` on in which `venue` keeps anything, in rising order.
    pub fn pages_from(&self, first: u32, venue: VenueId) -> &[u32] {
        let pages = self.pages_of.get(venue.index()).map_or(&[][..], |pages| pages);
        &pages[pages.partition_point(|&page| page < first)..]
    }

    /// The accounts that `venue` keeps in a page that it has.
    pub fn kept_in(&self, page: u32, venue: VenueId) -> Vec<AccountId> {
        let first = page as usize * PAGE_ACCOUNTS;
        let ids = (first..self.count.min(first + PAGE_ACCOUNTS)).map(|id| AccountId(id as u32));
        match &self.pages[page as usize] {
            Page::Uniform((keeper, _)) => ids.take_while(|_| *keeper == venue).collect(),
            Page::Mixed(all) => {
                all.iter().zip(ids).filter(|(it, _)| it.0 == venue).map(|(_, id)| id).collect()
            }
        }
    }

    /// The keeper and the asset of an account that it has.
    #[inline]
    pub(super) fn get(&self, account: AccountId) -> Kept {
        debug_assert!(account.index() < self.count);
        match &self.pages[account.index() / PAGE_ACCOUNTS] {
            Page::Uniform(kept) => *kept,
            Page::Mixed(accounts) => accounts[account.index() % PAGE_ACCOUNTS],
        }
    }
}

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

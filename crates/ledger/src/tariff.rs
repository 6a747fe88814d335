//! What a batch will cost beyond its weight, which is fixed before anyone knows what its accounts
//! lead to.
//!
//! A [`Tariff`] can read the ledger's pages of unusual profiles. So another
//! thread can price a batch before it is ordered. No header depends on this. See
//! `journal/decisions/342-pricing-a-batch-in-advance.md`.

use std::sync::{Arc, Weak};

use foldhash::{HashMap, HashSet};
use tidewater_types::state::Profile;
use tidewater_types::state::layout::PAGE_ACCOUNTS;
use tidewater_types::{AccountId, Batch, Unpacked};

use crate::State;
use crate::page::Page;

/// For a balance that is reached through another's profile, and so is not prefetched.
const REACHED_WEIGHT: usize = 48;
/// For each profile or meter that is encoded when its page is hashed again.
const ENCODED_WEIGHT: usize = 4;
/// So few unusual profiles and meters stay in the cache, and are not worth pricing.
const FREE_ENTRIES: usize = 4096;
/// About how many of a batch's accounts are looked up.
const SAMPLE: usize = 128;

/// Prices batches by the ledger's profiles, as of a recent height.
#[derive(Default)]
pub struct Tariff {
    pages: HashMap<usize, Unusual>,
    /// The sum over those.
    entries: usize,
}

/// A page with meters, or with profiles that few other accounts have.
struct Unusual {
    /// Weak, or a checkpoint or a height of amendments would leave two copies of every page. So a
    /// page that has changed is unknown until its height is reported.
    page: Weak<Page>,
    entries: usize,
}

/// What a [`Tariff`] must learn of the pages that have changed.
pub struct TariffChange(Vec<(usize, Option<Unusual>)>);

impl std::fmt::Debug for TariffChange {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "TariffChange({} pages)", self.0.len())
    }
}

impl State {
    /// What has changed between the last call and the last root, if anything has.
    pub fn tariff_change(&mut self) -> Option<TariffChange> {
        let unusual = |page: &Arc<Page>| {
            let entries = page.own_entries();
            (entries > 0).then(|| Unusual { page: Arc::downgrade(page), entries })
        };
        let pages = self.profiles.take_unpriced().map(|(at, page)| (at, unusual(page)));
        Some(TariffChange(pages.collect())).filter(|change| !change.0.is_empty())
    }
}

impl Tariff {
    /// Follows the ledger.
    pub fn apply(&mut self, change: TariffChange) {
        for (at, new) in change.0 {
            self.entries -= self.pages.remove(&at).map_or(0, |old| old.entries);
            if let Some(new) = new {
                self.entries += new.entries;
                self.pages.insert(at, new);
            }
        }
    }

    /// An estimate, in weight, for the meters and funders that `batch` can reach, and the profiles
    /// that share a page with those that it amends. `salt` draws the sample, so no venue may know it.
    pub fn surcharge(&self, batch: &Batch, salt: u64) -> usize {
        if self.entries <= FREE_ENTRIES {
            return 0;
        }
        let one_in = (batch.posting_count() + batch.count()).div_ceil(SAMPLE);
        batch.read_unpacked(|unpacked| {
            REACHED_WEIGHT * one_in * self.reached(unpacked, one_in, salt)
                + ENCODED_WEIGHT * self.encoded(unpacked)
        })
    }

    /// The different balances that one account in so many leads to. Accounts are drawn by their
    /// numbers, so one that is named many times counts no more than one that is named once.
    fn reached(&self, batch: &Unpacked, one_in: usize, salt: u64) -> usize {
        let is_drawn = |account: AccountId| {
            let mix = |bits: u64| (bits ^ bits >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            (mix(mix(salt ^ u64::from(account.0))) >> 32) * (one_in as u64) < 1 << 32
        };
        let mut reached = HashSet::default();
        let mut follow = |profile: &Profile| {
            reached.extend(batch.signers().iter().find_map(|venue| profile.meter(venue)));
            if let Some(funder) = profile.funder {
                reached.insert(funder);
                self.read(funder, |funder| reached.extend(funder.meter(profile.venue)));
            }
        };
        for transaction in batch.transactions() {
            transaction.for_each_account(|account| {
                if is_drawn(account) {
                    self.read(account, &mut follow);
                }
            });
        }
        reached.len()
    }

    fn encoded(&self, batch: &Unpacked) -> usize {
        if !batch.has_amendments() {
            return 0;
        }
        let amended = batch.transactions().filter_map(|it| it.amended_account());
        let pages = HashSet::from_iter(amended.map(|account| account.index() / PAGE_ACCOUNTS));
        pages.iter().filter_map(|at| self.pages.get(at)).map(|it| it.entries).sum()
    }

    /// Reads the profile of `account`, if that is unusual.
    fn read(&self, account: AccountId, read: impl FnOnce(&Profile)) {
        let unusual = self.pages.get(&(account.index() / PAGE_ACCOUNTS));
        if let Some(page) = unusual.and_then(|it| it.page.upgrade())
            && let Some(profile) = page.get_own(account.index() % PAGE_ACCOUNTS)
        {
            read(profile);
        }
    }
}

//! Which venue keeps each account, and in which asset. Neither ever changes.
//!
//! A page packs both in as few bits as its numbers need: 16 for 2,000 venues and 20 assets. Pages
//! come in volumes, so that a height which opens an account copies only the last of those.

use std::sync::Arc;

use crate::protocol::PAGE_ACCOUNTS;
use crate::{AccountId, AssetId, VenueId, prefetch};

type Kept = (VenueId, AssetId);

/// The pages of a volume. A set of them is one word.
const VOLUME_PAGES: usize = u32::BITS as usize;
const VOLUME_ACCOUNTS: usize = VOLUME_PAGES * PAGE_ACCOUNTS;

/// The keeper and the asset of the first so many accounts. Clones share their volumes, and a later
/// table serves for any earlier height.
#[derive(Clone, Debug, Default)]
pub struct Keepers {
    volumes: Vec<Arc<[Page; VOLUME_PAGES]>>,
    count: usize,
    /// For each venue, the volumes in which it keeps anything, in rising order, with a bit for each
    /// such page.
    pages_of: Vec<Arc<Vec<(u32, u32)>>>,
}

#[derive(Clone, Debug)]
enum Page {
    Uniform(Kept),
    /// Each account takes `bits`, of which the lowest are its asset.
    Packed {
        bits: u8,
        asset_bits: u8,
        words: Box<[u64]>,
    },
}

impl Page {
    const EMPTY: Self = Self::Uniform((VenueId(0), AssetId(0)));

    fn of(accounts: &[Kept]) -> Self {
        if accounts.iter().all(|kept| *kept == accounts[0]) {
            return Self::Uniform(accounts[0]);
        }
        let all = accounts.iter().fold((0, 0), |all, one| (all.0 | one.0.0, all.1 | one.1.0));
        let [venue_bits, asset_bits] =
            [all.0, all.1].map(|it| (u16::BITS - it.leading_zeros()) as u8);
        let bits = venue_bits + asset_bits;
        let mut words = Vec::with_capacity((accounts.len() * usize::from(bits)).div_ceil(64));
        let (mut pending, mut filled) = (0, 0);
        for (venue, asset) in accounts {
            pending |= u128::from(u32::from(venue.0) << asset_bits | u32::from(asset.0)) << filled;
            filled += bits;
            if filled >= 64 {
                words.push(pending as u64);
                (pending, filled) = (pending >> 64, filled - 64);
            }
        }
        words.extend((filled > 0).then_some(pending as u64));
        Self::Packed { bits, asset_bits, words: words.into() }
    }

    #[inline]
    fn get(&self, offset: usize) -> Kept {
        match self {
            Self::Uniform(kept) => *kept,
            Self::Packed { bits, asset_bits, words } => {
                let (first, len) = (offset * usize::from(*bits), usize::from(*bits));
                let [low, high] = [first, first + len - 1].map(|bit| u128::from(words[bit / 64]));
                let both = ((low | high << 64) >> (first % 64)) as u64 & ((1 << bits) - 1);
                let asset = both & ((1 << asset_bits) - 1);
                (VenueId((both >> asset_bits) as u16), AssetId(asset as u16))
            }
        }
    }
}

impl Keepers {
    /// How many accounts it has.
    pub fn count(&self) -> u32 {
        self.count as u32
    }

    /// Begins to add accounts. They can be read once the result is dropped.
    pub fn extend(&mut self) -> MoreKeepers<'_> {
        let first = self.count - self.count % PAGE_ACCOUNTS;
        let page = (first..self.count).map(|id| self.get(AccountId(id as u32))).collect();
        MoreKeepers { keepers: self, page, pages_of: Vec::new() }
    }

    /// The pages from `first` on in which `venue` keeps anything, in rising order.
    pub fn pages_from(&self, first: u32, venue: VenueId) -> impl Iterator<Item = u32> {
        const PAGES: u32 = VOLUME_PAGES as u32;
        let volumes = self.pages_of.get(venue.index()).map_or(&[][..], |volumes| volumes);
        let later = &volumes[volumes.partition_point(|&(volume, _)| volume < first / PAGES)..];
        let pages = later.iter().flat_map(|&(volume, pages)| {
            (0..PAGES).filter(move |nth| pages >> nth & 1 == 1).map(move |nth| volume * PAGES + nth)
        });
        pages.skip_while(move |&page| page < first)
    }

    /// The accounts that `venue` keeps in a page that it has.
    pub fn kept_in(&self, page: u32, venue: VenueId) -> Vec<AccountId> {
        let first = page as usize * PAGE_ACCOUNTS;
        let ids = (first..self.count.min(first + PAGE_ACCOUNTS)).map(|id| AccountId(id as u32));
        ids.filter(|&id| self.get(id).0 == venue).collect()
    }

    /// The keeper and the asset of an account that it has.
    #[inline]
    pub(super) fn get(&self, account: AccountId) -> Kept {
        self.page_of(account).get(account.index() % PAGE_ACCOUNTS)
    }

    /// Starts loading what [`Keepers::get`] reads first.
    #[inline]
    pub(super) fn prefetch(&self, account: AccountId) {
        prefetch(self.page_of(account));
    }

    #[inline]
    fn page_of(&self, account: AccountId) -> &Page {
        debug_assert!(account.index() < self.count);
        let volume = &self.volumes[account.index() / VOLUME_ACCOUNTS];
        &volume[account.index() / PAGE_ACCOUNTS % VOLUME_PAGES]
    }
}

/// Adds accounts to a table, a page at a time.
pub struct MoreKeepers<'a> {
    keepers: &'a mut Keepers,
    /// The accounts of the page that is not yet full.
    page: Vec<Kept>,
    /// For each venue, the pages of the last volume in which it has gained an account.
    pages_of: Vec<u32>,
}

impl MoreKeepers<'_> {
    /// Adds the next `count` accounts, which are of one page. [`Keepers::pages_from`] passes over
    /// them unless they `are_listed`.
    #[inline(always)]
    pub fn push(&mut self, count: usize, kept: Kept, are_listed: bool) {
        let venue = kept.0;
        if are_listed {
            if self.pages_of.len() <= venue.index() {
                self.pages_of.resize(venue.index() + 1, 0);
            }
            let page = self.keepers.count / PAGE_ACCOUNTS % VOLUME_PAGES;
            self.pages_of[venue.index()] |= 1 << page;
        }
        match count {
            1 => self.page.push(kept),
            _ => self.page.resize(self.page.len() + count, kept),
        }
        self.keepers.count += count;
        if self.page.len() >= PAGE_ACCOUNTS {
            self.store_page();
            if self.keepers.count.is_multiple_of(VOLUME_ACCOUNTS) {
                self.list_volume();
            }
        }
    }

    fn store_page(&mut self) {
        assert!(self.page.len() <= PAGE_ACCOUNTS, "no run crosses the end of a page");
        let (volumes, last) = (&mut self.keepers.volumes, self.keepers.count - 1);
        volumes.resize_with(last / VOLUME_ACCOUNTS + 1, || Arc::new([Page::EMPTY; _]));
        let volume = Arc::make_mut(&mut volumes[last / VOLUME_ACCOUNTS]);
        volume[last / PAGE_ACCOUNTS % VOLUME_PAGES] = Page::of(&self.page);
        self.page.clear();
    }

    fn list_volume(&mut self) {
        let Keepers { count, pages_of, .. } = self.keepers;
        pages_of.resize_with(pages_of.len().max(self.pages_of.len()), Arc::default);
        for (volumes, new) in pages_of.iter_mut().zip(&mut self.pages_of).filter(|it| *it.1 != 0) {
            let (volume, new) = (((*count - 1) / VOLUME_ACCOUNTS) as u32, std::mem::take(new));
            let old = volumes.last().filter(|last| last.0 == volume).map_or(0, |last| last.1);
            if old | new != old {
                let volumes = Arc::make_mut(volumes);
                volumes.pop_if(|last| last.0 == volume);
                volumes.push((volume, old | new));
            }
        }
    }
}

impl Drop for MoreKeepers<'_> {
    fn drop(&mut self) {
        if !self.page.is_empty() {
            self.store_page();
        }
        self.list_volume();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_reads_as_the_plain_list_whatever_the_widths_and_leaves_its_clones_alone() {
        let (mut keepers, mut list) = (Keepers::default(), Vec::<Kept>::new());
        let mut earlier = Vec::new();
        let mut state = 1u64;
        let mut draw = |below: usize| {
            state = state.wrapping_mul(0x5851_f42d_4c95_7f2d).wrapping_add(1);
            (state >> 33) as usize % below
        };
        while list.len() < 3 * VOLUME_ACCOUNTS {
            let (venues, assets, longest) = (1 << draw(17), 1 << draw(17), 1 << draw(12));
            let mut more = keepers.extend();
            for _ in 0..draw(1 + 4000 / longest) {
                let count = (1 + draw(longest)).min(PAGE_ACCOUNTS - list.len() % PAGE_ACCOUNTS);
                let kept = (VenueId(draw(venues) as u16), AssetId(draw(assets) as u16));
                more.push(count, kept, true);
                list.extend(std::iter::repeat_n(kept, count));
            }
            drop(more);
            earlier.push(keepers.clone());
        }
        for table in earlier.iter().rev().step_by(7) {
            let list = &list[..table.count];
            assert!((0..table.count()).map(|id| table.get(AccountId(id))).eq(list.iter().copied()));
            for (venue, first) in [(0, 0), (1, 31), (3, 32), (7, 45), (900, 2)] {
                let has = |(page, _): &(&[Kept], u32)| page.iter().any(|it| it.0.0 == venue);
                let pages = list.chunks(PAGE_ACCOUNTS).zip(0..).skip(first as usize).filter(has);
                assert!(table.pages_from(first, VenueId(venue)).eq(pages.map(|(_, at)| at)));
            }
        }
    }
}

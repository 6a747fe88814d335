//! One page of profiles, run-length encoded, and the table of profiles that many pages have in common.
//!
//! Invariant: however its accounts differ, a page takes at most one [`Profile`] for each. Where
//! a profile is kept depends on the order of changes, and nothing that is read or hashed shows it.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::{HashMap, HashSet};
use tidewater_types::Wire;
use tidewater_types::state::layout::PAGE_ACCOUNTS;
use tidewater_types::state::{Profile, ProfileRun};

/// Runs of profiles, each different from the one before.
#[derive(Clone, PartialEq)]
pub(crate) struct Page {
    /// Most pages have one run, and it is read without following another pointer.
    first: Profile,
    /// Where each later run starts.
    starts: Starts,
    /// Those of `starts` whose profiles are not [`Common`], and their profiles in order.
    own_starts: Starts,
    own: Vec<Profile>,
    /// Where the profiles of the others are among the common, in order.
    slots: Vec<u16>,
    len: usize,
}

/// A set of offsets as a bitmap with a rank index. It finds an account's run in one trip to memory,
/// where a binary search of a full page takes six. See `journal/decisions/095-what-a-net-costs.md`.
#[derive(Clone, Default, PartialEq)]
struct Starts {
    bits: [u64; PAGE_ACCOUNTS / 64],
    /// How many bits are set in the words before each.
    before: [u16; PAGE_ACCOUNTS / 64],
}

impl Starts {
    /// How many are at or below `offset`.
    #[inline]
    fn rank(&self, offset: usize) -> usize {
        let within = self.bits[offset / 64] << (63 - offset % 64);
        usize::from(self.before[offset / 64]) + within.count_ones() as usize
    }

    /// The ranks of those at `offset` and the next.
    fn around(&self, offset: usize) -> Range<usize> {
        let below = self.rank(offset) - usize::from(self.contains(offset));
        below..self.rank((offset + 1).min(PAGE_ACCOUNTS - 1))
    }

    #[inline]
    fn contains(&self, offset: usize) -> bool {
        self.bits[offset / 64] >> (offset % 64) & 1 == 1
    }

    /// The highest at or below `offset`.
    #[inline]
    fn latest(&self, offset: usize) -> Option<usize> {
        let mut word = offset / 64;
        let mut bits = self.bits[word] & u64::MAX >> (63 - offset % 64);
        while bits == 0 {
            word = word.checked_sub(1)?;
            bits = self.bits[word];
        }
        Some(64 * word + bits.ilog2() as usize)
    }

    fn iter(&self) -> impl Iterator<Item = usize> {
        self.bits.iter().enumerate().flat_map(|(word, &bits)| {
            let left = std::iter::successors(Some(bits), |bits| Some(bits & bits.wrapping_sub(1)));
            left.map_while(move |bits| {
                (bits != 0).then(|| 64 * word + bits.trailing_zeros() as usize)
            })
        })
    }

    fn set(&mut self, offset: usize, is_in: bool) {
        if self.contains(offset) != is_in {
            let (word, change) = (offset / 64, if is_in { 1 } else { -1 });
            self.bits[word] ^= 1 << (offset % 64);
            self.before[word + 1..].iter_mut().for_each(|it| *it = it.wrapping_add_signed(change));
        }
    }
}

/// Lets runs that are far apart share one profile. Where each customer has an account of each
/// asset, every account is a run: 20 million of those take 40 MB this way, and 960 without.
#[derive(Default)]
pub(crate) struct Common {
    /// Each with its encoding, since a change to one profile has its whole page hashed again.
    profiles: Vec<(Profile, Box<[u8]>)>,
    slots: HashMap<Profile, u16>,
    /// A profile is taken when it comes a second time, so that those of single accounts do not fill the table.
    /// These are their hashes. A collision only has one taken early.
    seen_once: HashSet<u64>,
}

impl Common {
    const MOST: usize = 1 << 14;

    /// Which of them pass `test`, up to the last that does.
    pub fn passing(&self, test: impl Fn(&Profile) -> bool) -> Vec<bool> {
        let mut passing = Vec::from_iter(self.profiles.iter().map(|(profile, _)| test(profile)));
        while passing.pop_if(|passes| !*passes).is_some() {}
        passing
    }

    fn slot_of(&mut self, profile: &Profile) -> Option<u16> {
        if let Some(&slot) = self.slots.get(profile) {
            return Some(slot);
        } else if self.profiles.len() == Self::MOST || profile.metering.is_some() {
            return None;
        }
        if self.seen_once.len() == Self::MOST {
            self.seen_once.clear();
        }
        if self.seen_once.insert(self.slots.hasher().hash_one(profile)) {
            return None;
        }
        let slot = self.profiles.len() as u16;
        self.profiles.push((profile.clone(), profile.encode()[..].into()));
        self.slots.insert(profile.clone(), slot);
        Some(slot)
    }
}

impl Page {
    pub fn uniform(len: usize, profile: Profile) -> Self {
        let (starts, own_starts, own, slots) = Default::default();
        Self { first: profile, starts, own_starts, own, slots, len }
    }

    /// The page of `runs`, if there are any.
    pub fn from_runs(runs: Vec<ProfileRun>, common: &mut Common) -> Option<Self> {
        let mut runs = runs.into_iter();
        let mut page = runs.next().map(|run| Self::uniform(run.count.into(), run.profile))?;
        runs.for_each(|run| page.extend(run.count.into(), &run.profile, common));
        Some(page)
    }

    /// How many accounts it has.
    pub fn len(&self) -> usize {
        self.len
    }

    /// How many of its profiles have no [`Common`] encoding, plus the meters that those list.
    pub fn own_entries(&self) -> usize {
        let own = self.own.iter().map(|profile| 1 + profile.meters().len());
        own.sum::<usize>() + self.first.meters().len()
    }

    pub fn runs(&self, common: &Common) -> Vec<ProfileRun> {
        let run = |(start, count)| ProfileRun { count, profile: self.get(start, common).clone() };
        self.spans().map(run).collect()
    }

    /// Appends the encoding of [`Self::runs`].
    pub fn put(&self, common: &Common, out: &mut Vec<u8>) {
        (1 + self.own.len() + self.slots.len()).put(out);
        let (mut own, mut shared) = (0, 0);
        for (start, count) in self.spans() {
            count.put(out);
            if start == 0 {
                self.first.put(out);
            } else if self.own_starts.contains(start) {
                self.own[own].put(out);
                own += 1;
            } else {
                out.extend_from_slice(&common.profiles[usize::from(self.slots[shared])].1);
                shared += 1;
            }
        }
    }

    /// The profile of each of its runs, in no order.
    pub fn profiles<'a>(&'a self, common: &'a Common) -> impl Iterator<Item = &'a Profile> {
        let shared = self.slots.iter().map(|&slot| &common.profiles[usize::from(slot)].0);
        self.own.iter().chain([&self.first]).chain(shared)
    }

    /// Whether any of its profiles passes `test`. `common` says that of each of the [`Common`].
    pub fn has_any(&self, test: impl Fn(&Profile) -> bool, common: &[bool]) -> bool {
        self.own.iter().chain([&self.first]).any(test)
            || !common.is_empty()
                && self.slots.iter().any(|&slot| common.get(usize::from(slot)) == Some(&true))
    }

    /// No common profile has any.
    pub fn has_meters(&self) -> bool {
        self.own.iter().chain([&self.first]).any(|profile| profile.metering.is_some())
    }

    #[inline]
    pub fn get<'a>(&'a self, offset: usize, common: &'a Common) -> &'a Profile {
        if self.own.is_empty() && self.slots.is_empty() {
            return &self.first;
        }
        let Some(start) = self.starts.latest(offset) else { return &self.first };
        let own = if self.own.is_empty() { 0 } else { self.own_starts.rank(start) };
        if own > 0 && self.own_starts.contains(start) {
            return &self.own[own - 1];
        }
        &common.profiles[usize::from(self.slots[self.starts.rank(start) - own - 1])].0
    }

    /// The same, unless the profile is [`Common`].
    pub fn get_own(&self, offset: usize) -> Option<&Profile> {
        let Some(start) = self.starts.latest(offset) else { return Some(&self.first) };
        self.own_starts.contains(start).then(|| &self.own[self.own_starts.rank(start) - 1])
    }

    pub fn extend(&mut self, count: usize, profile: &Profile, common: &mut Common) {
        let start = self.len;
        self.len += count;
        if self.get(start - 1, common) != profile {
            self.replace_runs(start, [Some(profile.clone()), None], common);
        }
    }

    /// Only the boundaries just before and just after `offset` can come or go.
    pub fn set(&mut self, offset: usize, profile: Profile, common: &mut Common) {
        let next = (offset + 1 < self.len).then(|| self.get(offset + 1, common));
        let after = next.filter(|&next| *next != profile).cloned();
        let before = if offset == 0 {
            self.first = profile;
            None
        } else {
            (*self.get(offset - 1, common) != profile).then_some(profile)
        };
        self.replace_runs(offset, [before, after], common);
    }

    /// Says what starts at `offset`, and what at the next.
    fn replace_runs(&mut self, offset: usize, new: [Option<Profile>; 2], common: &mut Common) {
        let (old, old_own) = (self.starts.around(offset), self.own_starts.around(offset));
        let (mut own, mut slots) = (new, [None; 2]);
        for ((start, own), slot) in (offset..self.len).zip(&mut own).zip(&mut slots) {
            self.starts.set(start, own.is_some());
            *slot = own.as_ref().and_then(|profile| common.slot_of(profile));
            own.take_if(|_| slot.is_some());
            self.own_starts.set(start, own.is_some());
        }
        replace(&mut self.slots, old.start - old_own.start..old.end - old_own.end, slots);
        replace(&mut self.own, old_own, own);
    }

    /// Where each run starts, and how many accounts it has.
    fn spans(&self) -> impl Iterator<Item = (usize, u16)> {
        self.starts.iter().chain([self.len]).scan(0, |next, end| {
            let start = std::mem::replace(next, end);
            Some((start, (end - start) as u16))
        })
    }
}

/// A splice that leaves little spare room. Doubling would nearly double the worst case.
fn replace<T>(list: &mut Vec<T>, old: Range<usize>, [first, second]: [Option<T>; 2]) {
    const GROWTH: usize = 32;
    let len = list.len() - old.len() + first.iter().chain(&second).count();
    let room = len.next_power_of_two().min(len.next_multiple_of(GROWTH));
    if len > list.capacity() {
        list.reserve_exact(room - list.len());
    }
    list.splice(old, first.into_iter().chain(second));
    list.shrink_to(room + GROWTH);
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tidewater_types::state::Meter;
    use tidewater_types::{AccountId, AssetId, VenueId};

    use super::*;

    fn funded(by: u32) -> Profile {
        Profile { funder: Some(AccountId(by)), ..Profile::new(AssetId(0), VenueId(0)) }
    }

    /// With room for only two more in the table, so that equal profiles are kept in both places.
    #[test]
    fn a_page_reads_and_encodes_as_the_plain_list_of_its_profiles() {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        let lens = [1, 2, 3, 7, PAGE_ACCOUNTS];
        for (len, kinds) in lens.into_iter().flat_map(|len| [3, 20, 1 << 20].map(|it| (len, it))) {
            let mut common = Common::default();
            for nth in 0..2 * (Common::MOST as u32 - 2) {
                common.slot_of(&funded(u32::MAX - nth / 2));
            }
            let (mut page, mut list) = (Page::uniform(len, funded(0)), vec![funded(0); len]);
            for _ in 0..40 {
                for _ in 0..len.div_ceil(4) {
                    let (offset, kind) = (rng.next_u32() as usize % len, rng.next_u32() % kinds);
                    list[offset] = funded(kind);
                    page.set(offset, funded(kind), &mut common);
                }
                let run = |run: &[Profile]| ProfileRun {
                    count: run.len() as u16,
                    profile: run[0].clone(),
                };
                let runs = Vec::from_iter(list.chunk_by(Profile::eq).map(run));
                for page in [&page, &Page::from_runs(runs.clone(), &mut common).unwrap()] {
                    assert!((0..len).map(|offset| page.get(offset, &common)).eq(&list));
                    let mut encoded = Vec::new();
                    page.put(&common, &mut encoded);
                    assert_eq!(encoded, runs.encode());
                    assert!(page.runs(&common) == runs && page.own.len() < len);
                    assert!(page.own.capacity() < page.own.len() + 64);
                }
            }
        }
    }

    /// Its neighbour becomes common meanwhile, so two of the page's own profiles go and one comes.
    #[test]
    fn a_replaced_profile_keeps_no_list_of_meters() {
        let meter = |venue| Meter { venue: VenueId(venue), meter: AccountId(venue.into()) };
        let (mut common, capped) = (Common::default(), funded(0).with_meter(meter(1)));
        let mut page = Page::uniform(3, funded(0));
        page.set(1, capped.clone(), &mut common);
        page.set(1, capped.with_meter(meter(2)), &mut common);
        assert_eq!(page.own.len(), 1);
        assert_eq!(capped.metering.as_ref().map(std::sync::Arc::strong_count), Some(1));
    }

    #[test]
    fn profiles_of_single_accounts_do_not_keep_later_ones_from_being_shared() {
        let mut common = Common::default();
        assert!((0..4 * Common::MOST as u32).all(|nth| common.slot_of(&funded(nth)).is_none()));
        let mut page = Page::uniform(1, funded(0));
        (1..1024).for_each(|nth| page.extend(1, &funded(u32::MAX - nth % 8), &mut common));
        assert_eq!(page.own.len(), 8);
    }
}

//! One page of profiles, run-length encoded, and the table of profiles that many pages have in common.
//!
//! Invariant: however its accounts differ, a page takes four bytes and at most one [`Profile`] for each. Where
//! a profile is kept depends on the order of changes, and nothing that is read or hashed shows it.

use foldhash::{HashMap, HashSet};
use tidewater_types::Wire;
use tidewater_types::state::layout::PAGE_ACCOUNTS;
use tidewater_types::state::{Profile, ProfileRun};

/// Runs of profiles, each different from the one before.
#[derive(Clone, PartialEq)]
pub(crate) struct Page {
    /// Most pages have one run, and it is read without following another pointer.
    first: Profile,
    rest: Vec<Run>,
    /// Where each of `rest` starts.
    starts: Starts,
    /// The profiles of `rest` that are not [`Common`], one for each such run, and the slots that no run uses.
    own: Vec<Profile>,
    vacant: Vec<u16>,
    len: usize,
}

#[derive(Clone, Copy, PartialEq)]
struct Run {
    /// The offset of its first account.
    start: u16,
    /// Where its profile is: in the page's own, or from [`PAGE_ACCOUNTS`] on among the common.
    slot: u16,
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

    fn toggle(&mut self, offset: u16) {
        let (word, bit) = (usize::from(offset / 64), 1 << (offset % 64));
        self.bits[word] ^= bit;
        let change = if self.bits[word] & bit == 0 { -1 } else { 1 };
        self.before[word + 1..].iter_mut().for_each(|sum| *sum = sum.wrapping_add_signed(change));
    }
}

/// Lets runs that are far apart share one profile. Where each customer has an account of each
/// asset, every account is a run: 20 million of those take 80 MB this way, and 880 without.
#[derive(Default)]
pub(crate) struct Common {
    /// Each with its encoding, since a change to one profile has its whole page hashed again.
    profiles: Vec<(Profile, Box<[u8]>)>,
    slots: HashMap<Profile, u16>,
    /// A profile is taken when it comes a second time, so that those of single accounts do not fill the table.
    seen_once: HashSet<Profile>,
}

impl Common {
    const MOST: usize = 1 << 14;

    fn slot_of(&mut self, profile: &Profile) -> Option<u16> {
        if let Some(&slot) = self.slots.get(profile) {
            return Some(slot);
        } else if self.profiles.len() == Self::MOST || profile.metering.is_some() {
            return None;
        }
        if self.seen_once.len() == Self::MOST {
            self.seen_once.clear();
        }
        if self.seen_once.insert(profile.clone()) {
            return None;
        }
        let slot = (PAGE_ACCOUNTS + self.profiles.len()) as u16;
        self.profiles.push((profile.clone(), profile.encode()[..].into()));
        self.slots.insert(profile.clone(), slot);
        Some(slot)
    }

    #[inline]
    fn get(&self, slot: u16) -> Option<&(Profile, Box<[u8]>)> {
        usize::from(slot).checked_sub(PAGE_ACCOUNTS).map(|index| &self.profiles[index])
    }
}

impl Page {
    pub fn uniform(len: usize, profile: Profile) -> Self {
        let (rest, starts, own, vacant) = Default::default();
        Self { first: profile, rest, starts, own, vacant, len }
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

    pub fn runs(&self, common: &Common) -> Vec<ProfileRun> {
        let run =
            |(count, profile): (u16, &Profile)| ProfileRun { count, profile: profile.clone() };
        self.counts().zip(self.profiles(common)).map(run).collect()
    }

    /// Appends the encoding of [`Self::runs`].
    pub fn put(&self, common: &Common, out: &mut Vec<u8>) {
        (1 + self.rest.len()).put(out);
        let mut counts = self.counts();
        counts.next().expect("a page has a run").put(out);
        self.first.put(out);
        for (count, run) in counts.zip(&self.rest) {
            count.put(out);
            match common.get(run.slot) {
                Some((_, encoded)) => out.extend_from_slice(encoded),
                None => self.own[usize::from(run.slot)].put(out),
            }
        }
    }

    pub fn has_meters(&self, common: &Common) -> bool {
        self.profiles(common).any(|profile| profile.metering.is_some())
    }

    #[inline]
    pub fn get<'a>(&'a self, offset: usize, common: &'a Common) -> &'a Profile {
        if self.rest.is_empty() {
            return &self.first;
        }
        match self.starts.rank(offset) {
            0 => &self.first,
            run => self.profile_of(self.rest[run - 1], common),
        }
    }

    pub fn extend(&mut self, count: usize, profile: &Profile, common: &mut Common) {
        if self.rest.last().map_or(&self.first, |&run| self.profile_of(run, common)) != profile {
            let run = self.new_run(self.len, profile.clone(), common);
            self.rest.push(run);
            self.starts.toggle(run.start);
        }
        self.len += count;
    }

    /// Only the boundaries just before and just after `offset` can come or go.
    pub fn set(&mut self, offset: usize, profile: Profile, common: &mut Common) {
        let next = (offset + 1 < self.len).then(|| self.get(offset + 1, common));
        let after = next.filter(|&next| *next != profile).map(|next| (offset + 1, next.clone()));
        let before = if offset == 0 {
            self.first = profile;
            None
        } else {
            (*self.get(offset - 1, common) != profile).then_some((offset, profile))
        };
        let from = self.rest.partition_point(|run| usize::from(run.start) < offset);
        let to = self.rest.partition_point(|run| usize::from(run.start) <= offset + 1);
        let slots = self.rest[from..to].iter().map(|run| run.slot);
        for slot in slots.filter(|&slot| common.get(slot).is_none()) {
            // It may stay vacant for ever, and must not keep an old list of meters.
            self.own[usize::from(slot)].metering = None;
            self.vacant.push(slot);
        }
        let [before, after] = [before, after]
            .map(|run| run.map(|(start, profile)| self.new_run(start, profile, common)));
        let new = before.into_iter().chain(after);
        let old = self.rest.splice(from..to, new.clone());
        old.chain(new).for_each(|run| self.starts.toggle(run.start));
    }

    fn new_run(&mut self, start: usize, profile: Profile, common: &mut Common) -> Run {
        /// Doubling would nearly double the worst case.
        const GROWTH: usize = 32;
        let slot = common.slot_of(&profile).unwrap_or_else(|| {
            if let Some(slot) = self.vacant.pop() {
                self.own[usize::from(slot)] = profile;
                return slot;
            }
            if self.own.len() == self.own.capacity() {
                self.own.reserve_exact(self.own.len().clamp(1, GROWTH));
            }
            self.own.push(profile);
            (self.own.len() - 1) as u16
        });
        Run { start: start as u16, slot }
    }

    /// How many accounts each run has.
    fn counts(&self) -> impl Iterator<Item = u16> {
        let ends = self.rest.iter().map(|run| run.start).chain([self.len as u16]);
        ends.scan(0, |start, end| Some(end - std::mem::replace(start, end)))
    }

    fn profiles<'a>(&'a self, common: &'a Common) -> impl Iterator<Item = &'a Profile> {
        [&self.first].into_iter().chain(self.rest.iter().map(|&run| self.profile_of(run, common)))
    }

    #[inline]
    fn profile_of<'a>(&'a self, run: Run, common: &'a Common) -> &'a Profile {
        common.get(run.slot).map_or_else(|| &self.own[usize::from(run.slot)], |(it, _)| it)
    }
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
                }
            }
        }
    }

    /// Its neighbour becomes common meanwhile, so one more slot is vacated than is filled.
    #[test]
    fn a_vacant_slot_keeps_no_list_of_meters() {
        let meter = |venue| Meter { venue: VenueId(venue), meter: AccountId(venue.into()) };
        let (mut common, capped) = (Common::default(), funded(0).with_meter(meter(1)));
        let mut page = Page::uniform(3, funded(0));
        page.set(1, capped.clone(), &mut common);
        page.set(1, capped.with_meter(meter(2)), &mut common);
        assert_eq!(page.vacant.len(), 1);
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

//! One page of profiles, run-length encoded.
//!
//! Invariant: however its accounts differ, a page takes at most one [`Profile`] for each. Where
//! a profile is kept depends on the order of changes, and nothing that is read or hashed shows it.

use std::ops::Range;

use tidewater_types::state::layout::PAGE_ACCOUNTS;
use tidewater_types::state::{Profile, ProfileRun};
use tidewater_types::{DecodeError, MoreKeepers, Reader, Wire};

use crate::common::Common;
use crate::prefetch;

/// Runs of profiles, each different from the one before.
#[derive(Clone, PartialEq)]
pub(crate) struct Page {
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

    fn of(bits: [u64; PAGE_ACCOUNTS / 64]) -> Self {
        let mut count = 0;
        let before = bits.map(|word| {
            count += word.count_ones() as u16;
            count - word.count_ones() as u16
        });
        Self { bits, before }
    }

    fn set(&mut self, offset: usize, is_in: bool) {
        if self.contains(offset) != is_in {
            let (word, change) = (offset / 64, if is_in { 1 } else { -1 });
            self.bits[word] ^= 1 << (offset % 64);
            self.before[word + 1..].iter_mut().for_each(|it| *it = it.wrapping_add_signed(change));
        }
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

    /// Reads what [`Self::put`] has written. Only the digest of those bytes can show that they are
    /// a page's: equal neighbours are not looked for.
    pub fn take(reader: &mut Reader<'_>, common: &mut Common) -> Result<Self, DecodeError> {
        const WHAT: &str = "page of profiles";
        let runs = reader.length(PAGE_ACCOUNTS, WHAT)?;
        let later = runs.checked_sub(1).ok_or(DecodeError::Invalid(WHAT))?;
        let ProfileRun { count, profile: first } = reader.take()?;
        let (mut own, mut slots) = (Vec::new(), Vec::with_capacity(later));
        let (mut starts, mut own_starts, mut len) = ([0; _], [0; _], usize::from(count));
        for _ in 0..later {
            if !(1..PAGE_ACCOUNTS).contains(&len) {
                return Err(DecodeError::Invalid(WHAT));
            }
            let (word, bit) = (len / 64, 1 << (len % 64));
            starts[word] |= bit;
            let run = match ProfileRun::take_plain(reader) {
                Some((count, asset, venue)) => {
                    if let Some(slot) = common.slot_of_plain(asset, venue) {
                        slots.push(slot);
                        len += usize::from(count);
                        continue;
                    }
                    ProfileRun { count, profile: Profile::new(asset, venue) }
                }
                None => reader.take()?,
            };
            len += usize::from(run.count);
            if let Some(slot) = common.slot_of(&run.profile) {
                slots.push(slot);
            } else {
                own.push(run.profile);
                own_starts[word] |= bit;
            }
        }
        own.shrink_to_fit();
        slots.shrink_to_fit();
        let (starts, own_starts) = (Starts::of(starts), Starts::of(own_starts));
        Ok(Self { first, starts, own_starts, own, slots, len })
    }

    /// The memory that its profiles take, but for the first and the [`Common`].
    pub fn own_bytes(&self) -> usize {
        size_of_val(&*self.own)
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
        let mut runs = Vec::with_capacity(1 + self.own.len() + self.slots.len());
        self.walk(|count, kept| {
            let profile = match kept {
                Kept::Here(profile) => profile.clone(),
                Kept::In(slot) => common.get(slot).clone(),
            };
            runs.push(ProfileRun { count, profile });
        });
        runs
    }

    /// Adds its accounts to `keepers`, but for the first that are `passed`.
    pub fn add_keepers(&self, mut passed: usize, common: &Common, keepers: &mut MoreKeepers<'_>) {
        self.walk(|count, kept| {
            let (keeper, is_retired) = match kept {
                Kept::Here(it) => {
                    ((it.venue, it.asset), it.metering.is_some() && *it == Profile::retired())
                }
                Kept::In(slot) => (common.keeper(slot), false),
            };
            let skipped = passed.min(count.into());
            passed -= skipped;
            if skipped < count.into() {
                keepers.push(usize::from(count) - skipped, keeper, !is_retired);
            }
        });
    }

    /// Appends the encoding of [`Self::runs`].
    pub fn put(&self, common: &Common, out: &mut Vec<u8>) {
        (1 + self.own.len() + self.slots.len()).put(out);
        self.walk(|count, kept| {
            count.put(out);
            match kept {
                Kept::Here(profile) => profile.put(out),
                Kept::In(slot) => common.put(slot, out),
            }
        });
    }

    /// The profile of each of its runs, in no order.
    pub fn profiles<'a>(&'a self, common: &'a Common) -> impl Iterator<Item = &'a Profile> {
        let shared = self.slots.iter().map(|&slot| common.get(slot));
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
        common.get(self.slots[self.starts.rank(start) - own - 1])
    }

    /// Starts loading what [`Self::get`] reads first. It follows no pointer.
    #[inline]
    pub fn prefetch(&self, offset: usize) {
        prefetch(&self.slots);
        prefetch(&self.starts.bits[offset / 64]);
        prefetch(&self.starts.before[offset / 64]);
    }

    /// The profile of all its accounts, if it is full and they are alike.
    pub fn only_profile(&self) -> Option<&Profile> {
        let is_uniform = self.len == PAGE_ACCOUNTS && self.own.is_empty() && self.slots.is_empty();
        is_uniform.then_some(&self.first)
    }

    /// The same as [`Self::get`], unless the profile is [`Common`].
    pub fn get_own(&self, offset: usize) -> Option<&Profile> {
        let Some(start) = self.starts.latest(offset) else { return Some(&self.first) };
        self.own_starts.contains(start).then(|| &self.own[self.own_starts.rank(start) - 1])
    }

    pub fn extend(&mut self, count: usize, profile: &Profile, common: &mut Common) {
        let start = self.len;
        self.len += count;
        if self.get(start - 1, common) == profile {
            return;
        }
        self.starts.set(start, true);
        if let Some(slot) = common.slot_of(profile) {
            push(&mut self.slots, slot);
        } else {
            self.own_starts.set(start, true);
            push(&mut self.own, profile.clone());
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

    #[inline(always)]
    fn walk(&self, mut visit: impl FnMut(u16, Kept<'_>)) {
        let (mut start, mut kept) = (0, Kept::Here(&self.first));
        let (mut own, mut shared) = (0, 0);
        for (word, mut bits) in self.starts.bits.into_iter().enumerate() {
            while bits != 0 {
                let next = 64 * word + bits.trailing_zeros() as usize;
                bits &= bits - 1;
                visit((next - start) as u16, kept);
                start = next;
                if self.own_starts.contains(start) {
                    kept = Kept::Here(&self.own[own]);
                    own += 1;
                } else {
                    kept = Kept::In(self.slots[shared]);
                    shared += 1;
                }
            }
        }
        visit((self.len - start) as u16, kept);
    }
}

/// Where a run's profile is.
#[derive(Clone, Copy)]
enum Kept<'a> {
    Here(&'a Profile),
    In(u16),
}

/// Lists grow by so many items. Doubling would nearly double the worst case.
const GROWTH: usize = 32;

/// Makes room for `len` items and little more, and says for how many.
fn make_room<T>(list: &mut Vec<T>, len: usize) -> usize {
    let room = len.next_power_of_two().min(len.next_multiple_of(GROWTH));
    if len > list.capacity() {
        list.reserve_exact(room - list.len());
    }
    room
}

fn push<T>(list: &mut Vec<T>, item: T) {
    make_room(list, list.len() + 1);
    list.push(item);
}

/// A splice that leaves little spare room.
fn replace<T>(list: &mut Vec<T>, old: Range<usize>, [first, second]: [Option<T>; 2]) {
    let room = make_room(list, list.len() - old.len() + first.iter().chain(&second).count());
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

    /// Every third kind is plain, with numbers of one to three bytes. Every third is long.
    fn varied(kind: u32) -> Profile {
        let plain = Profile::new(AssetId((kind >> 4) as u16), VenueId(kind as u16 % 16 * 1111));
        match kind % 3 {
            0 => plain,
            1 => funded(kind),
            _ => Profile { mandates: vec![VenueId(200)].into(), ..plain },
        }
    }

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
            for nth in 0..Common::NO_SLOT - 2 {
                common.slot_of_plain(AssetId(nth), VenueId(u16::MAX));
            }
            let (mut page, mut list) = (Page::uniform(len, funded(0)), vec![funded(0); len]);
            for _ in 0..40 {
                for _ in 0..len.div_ceil(4) {
                    let (offset, kind) = (rng.next_u32() as usize % len, rng.next_u32() % kinds);
                    list[offset] = varied(kind);
                    page.set(offset, varied(kind), &mut common);
                }
                let run = |run: &[Profile]| ProfileRun {
                    count: run.len() as u16,
                    profile: run[0].clone(),
                };
                let runs = Vec::from_iter(list.chunk_by(Profile::eq).map(run));
                let taken = Page::take(&mut Reader::new(&runs.encode()), &mut common).unwrap();
                for page in [&page, &taken, &Page::from_runs(runs.clone(), &mut common).unwrap()] {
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

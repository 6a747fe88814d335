//! The table of profiles that many pages have in common.
//!
//! It lets runs that are far apart share one profile. Where accounts were opened in no order, every
//! account is a run: 20 million of those take 40 MB this way, and 960 without.
//!
//! Invariant: the table takes about 6 MB at most, and no profile in it has meters.

use std::hash::BuildHasher;

use foldhash::{HashMap, HashSet};
use tidewater_types::state::Profile;
use tidewater_types::{AssetId, VenueId, Wire};

/// Profiles by their slots, and the way back.
#[derive(Default)]
pub(crate) struct Common {
    entries: Vec<Entry>,
    /// The keeper and the asset of each. Unlike the entries, these fit a core's cache.
    keepers: Vec<(VenueId, AssetId)>,
    /// The slots of plain profiles, by venue and then by asset. They are taken when they first come.
    /// A start looks up one for each account, and a hash table took three times as long.
    plain: Vec<Vec<u16>>,
    cells: usize,
    /// The slots of the others, by their hashes. Of two that collide, the later is never taken.
    others: HashMap<u32, u16>,
    /// Those are taken when they come a second time, so that the profiles of single accounts do not
    /// fill the table. These are their hashes. A collision only has one taken early.
    seen_once: HashSet<u64>,
}

/// One cache line.
#[repr(align(64))]
struct Entry {
    profile: Profile,
    /// Its encoding, since a change to one profile has its whole page hashed again.
    encoded: [u8; 15],
    /// Or 0, if that does not fit.
    len: u8,
}
const _: () = assert!(size_of::<Entry>() == 64);

impl Common {
    /// No profile has this slot.
    pub const NO_SLOT: u16 = u16::MAX;
    pub const MOST: usize = Self::NO_SLOT as usize;
    /// A plain profile that would make `plain` longer than this counts as any other.
    const MOST_CELLS: usize = 1 << 18;
    const MOST_SEEN_ONCE: usize = 28_000;

    /// How many profiles it has.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    pub fn get(&self, slot: u16) -> &Profile {
        &self.entries[usize::from(slot)].profile
    }

    #[inline]
    pub fn keeper(&self, slot: u16) -> (VenueId, AssetId) {
        self.keepers[usize::from(slot)]
    }

    /// Appends the encoding of the profile in `slot`.
    #[inline]
    pub fn put(&self, slot: u16, out: &mut Vec<u8>) {
        let Entry { profile, encoded, len } = &self.entries[usize::from(slot)];
        if *len == 0 {
            return profile.put(out);
        }
        // A copy of a fixed length takes no call.
        let end = out.len() + usize::from(*len);
        out.extend_from_slice(encoded);
        out.truncate(end);
    }

    /// Which of them pass `test`, up to the last that does.
    pub fn passing(&self, test: impl Fn(&Profile) -> bool) -> Vec<bool> {
        let mut passing = Vec::from_iter(self.entries.iter().map(|entry| test(&entry.profile)));
        while passing.pop_if(|passes| !*passes).is_some() {}
        passing
    }

    /// The slot of `profile`, if it has one or is now given one.
    pub fn slot_of(&mut self, profile: &Profile) -> Option<u16> {
        if profile.is_plain()
            && let Some(slot) = self.slot_of_plain(profile.asset, profile.venue)
        {
            return Some(slot);
        } else if profile.metering.is_some() {
            return None;
        }
        let hash = self.others.hasher().hash_one(profile);
        if let Some(&slot) = self.others.get(&(hash as u32)) {
            return (self.get(slot) == profile).then_some(slot);
        } else if self.len() == Self::MOST {
            return None;
        }
        if self.seen_once.len() == Self::MOST_SEEN_ONCE {
            self.seen_once.clear();
        }
        if self.seen_once.insert(hash) {
            return None;
        }
        let slot = self.push(profile.clone())?;
        self.others.insert(hash as u32, slot);
        Some(slot)
    }

    /// The same for the plain profile of `asset` and `venue`, if `plain` has room for it.
    #[inline(always)]
    pub fn slot_of_plain(&mut self, asset: AssetId, venue: VenueId) -> Option<u16> {
        match self.plain.get(venue.index()).and_then(|row| row.get(asset.index())) {
            Some(&slot) if slot != Self::NO_SLOT => Some(slot),
            _ => self.push_plain(asset, venue),
        }
    }

    #[cold]
    fn push_plain(&mut self, asset: AssetId, venue: VenueId) -> Option<u16> {
        let len = self.plain.get(venue.index()).map_or(0, Vec::len);
        let more = (asset.index() + 1).saturating_sub(len);
        if self.cells + more > Self::MOST_CELLS {
            return None;
        }
        let slot = self.push(Profile::new(asset, venue))?;
        self.cells += more;
        self.plain.resize_with(self.plain.len().max(venue.index() + 1), Vec::new);
        let row = &mut self.plain[venue.index()];
        row.resize(len + more, Self::NO_SLOT);
        row[asset.index()] = slot;
        Some(slot)
    }

    /// Forgets all but the first `len` profiles, and which have been seen once.
    pub fn truncate(&mut self, len: usize) {
        self.seen_once.clear();
        if len < self.len() {
            self.entries.truncate(len);
            self.keepers.truncate(len);
            for row in &mut self.plain {
                let forgotten = row.iter_mut().filter(|slot| usize::from(**slot) >= len);
                forgotten.for_each(|slot| *slot = Self::NO_SLOT);
                while row.pop_if(|slot| *slot == Self::NO_SLOT).is_some() {}
                row.shrink_to_fit();
            }
            self.cells = self.plain.iter().map(Vec::len).sum();
            self.others.retain(|_, slot| usize::from(*slot) < len);
        }
    }

    #[cold]
    fn push(&mut self, profile: Profile) -> Option<u16> {
        let slot = (self.len() < Self::MOST).then_some(self.len() as u16)?;
        let (bytes, mut encoded) = (profile.encode(), [0; _]);
        let fitted = encoded.get_mut(..bytes.len()).map(|start| start.copy_from_slice(&bytes));
        let len = fitted.map_or(0, |()| bytes.len() as u8);
        self.keepers.push((profile.venue, profile.asset));
        self.entries.push(Entry { profile, encoded, len });
        Some(slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As after a liar's piece of a checkpoint.
    #[test]
    fn profiles_that_are_forgotten_leave_their_room_to_others() {
        let (mut common, kept) = (Common::default(), Profile::new(AssetId(1), VenueId(1)));
        assert_eq!(common.slot_of(&kept), Some(0));
        for nth in (0..=u16::MAX).flat_map(|nth| [nth; 2]) {
            common.slot_of(&Profile::new(AssetId(!nth), VenueId(nth % 9)));
        }
        let later = Profile::new(AssetId(9000), VenueId(20));
        assert_eq!([(); 2].map(|()| common.slot_of(&later)), [None; 2]);
        common.truncate(1);
        assert_eq!([&kept, &later].map(|it| common.slot_of(it)), [Some(0), Some(1)]);
        assert_eq!([0, 1].map(|slot| common.get(slot)), [&kept, &later]);
    }
}

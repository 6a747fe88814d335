//! The table of profiles that many pages have in common.
//!
//! It lets runs that are far apart share one profile. Where accounts were opened in no order, every
//! account is a run: 20 million of those take 40 MB this way, and 960 without.
//!
//! Invariant: the table takes at most 6 MB, and no profile in it has meters.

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
    /// The slots of plain profiles, by their assets and venues. They are taken when they first come.
    plain: HashMap<u32, u16>,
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
    /// A slot has 16 bits.
    pub const MOST: usize = 1 << u16::BITS;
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
        if profile.is_plain() {
            return self.slot_of_plain(profile.asset, profile.venue);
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

    /// The same for the plain profile of `asset` and `venue`.
    #[inline]
    pub fn slot_of_plain(&mut self, asset: AssetId, venue: VenueId) -> Option<u16> {
        let key = u32::from(asset.0) << u16::BITS | u32::from(venue.0);
        if let Some(&slot) = self.plain.get(&key) {
            return Some(slot);
        }
        let slot = self.push(Profile::new(asset, venue))?;
        self.plain.insert(key, slot);
        Some(slot)
    }

    /// Forgets all but the first `len` profiles, and which have been seen once.
    pub fn truncate(&mut self, len: usize) {
        self.seen_once.clear();
        if len < self.len() {
            self.entries.truncate(len);
            self.keepers.truncate(len);
            self.plain.retain(|_, slot| usize::from(*slot) < len);
            self.others.retain(|_, slot| usize::from(*slot) < len);
        }
    }

    #[cold]
    fn push(&mut self, profile: Profile) -> Option<u16> {
        let slot = u16::try_from(self.len()).ok()?;
        let (bytes, mut encoded) = (profile.encode(), [0; _]);
        let fitted = encoded.get_mut(..bytes.len()).map(|start| start.copy_from_slice(&bytes));
        let len = fitted.map_or(0, |()| bytes.len() as u8);
        self.keepers.push((profile.venue, profile.asset));
        self.entries.push(Entry { profile, encoded, len });
        Some(slot)
    }
}

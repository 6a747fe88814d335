//! Unfinished nets: the slices of a net wait until the last is ordered, since the ledger commits them
//! only if one height has them all, in order.
//!
//! A checkpoint's list ends with the slices that are to wait on, and has a net's last one twice if
//! that net has gained a slice since the last **sweep**. Every 512th height is a sweep, and lets go of
//! the nets that have gained none.
//!
//! The room goes to the nets that should end soonest. So that none starves, each venue also has one
//! net in a **line**, first come, first served, and the net at its head loses no slice. A checkpoint
//! lists the nets in that order.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::protocol::slices::{
    LEAST_SLICE_BYTES, MARK_BYTES, MAX_SLICES, MAX_STALL_HEIGHTS, STALL_HEIGHTS, WAITING_BYTES,
    WAITING_HEIGHTS,
};
use tidewater_types::{Batch, Digest, DropReason, Height, Nonce, Slice, Time, VenueId};

use super::is_live;
use crate::{Block, State};

/// What all the slices of one net share, in every signing of it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Name {
    venue: VenueId,
    first_nonce: Nonce,
    count: u8,
    cycle: Option<Digest>,
}

/// Some slices of one net, by index.
type Slices = BTreeMap<u8, Batch>;

#[derive(Default, PartialEq)]
struct Waiting {
    slices: Slices,
    pace: Pace,
}

/// How a net's slices have been coming. A checkpoint starts the counts again.
#[derive(Clone, Copy, Default, PartialEq)]
struct Pace {
    /// The heights since the first.
    heights: u32,
    /// The heights since one brought a new slice.
    idle_heights: u64,
    /// The most that `idle_heights` has been when one did.
    longest_gap: u32,
    /// Whether one has since the last sweep.
    has_gained: bool,
}

impl Waiting {
    /// Whether the net has been idle for far longer than ever before, and so seems abandoned.
    fn has_stalled(&self) -> bool {
        let patience = STALL_HEIGHTS + 4 * u64::from(self.pace.longest_gap);
        self.pace.idle_heights > patience.min(MAX_STALL_HEIGHTS)
    }

    /// How long the net would take to have `count` slices at its pace, in 64ths of a height.
    fn time_to_finish(&self, count: u8) -> u64 {
        let held = self.slices.len() as u64;
        let mean_gap = 64 * (u64::from(self.pace.heights) + 1) / held;
        (u64::from(count) - held) * mean_gap.max(64 * self.pace.idle_heights)
    }
}

/// The nets that have had some of their slices ordered.
#[derive(Default, PartialEq)]
pub(super) struct Nets {
    nets: BTreeMap<Name, Waiting>,
    /// One of `nets` for each venue that has any.
    line: Vec<Name>,
}

impl Nets {
    pub fn slices(&self) -> impl Iterator<Item = &Batch> {
        self.nets.values().flat_map(|net| net.slices.values())
    }

    pub fn holds(&self, batch: &Batch) -> bool {
        let held = Name::of(batch).and_then(|(name, at)| self.nets.get(&name)?.slices.get(&at));
        held.is_some_and(|slice| slice.digest() == batch.digest())
    }

    pub fn retain(&mut self, stays: impl Fn(&Batch) -> bool) -> Vec<Batch> {
        let let_go = self.nets.extract_if(.., |_, net| !net.slices.values().all(&stays));
        let let_go = let_go.flat_map(|(_, net)| net.slices.into_values()).collect();
        self.line.retain(|name| self.nets.contains_key(name));
        let_go
    }

    /// The list of batches for the height that follows `state`, and has `ordered` these. Each net
    /// that they complete stands whole where the first of them stood.
    pub fn complete(&self, ordered: Vec<Batch>, state: &State, now: Time) -> Vec<Batch> {
        let mut whole = self.extended_by(&ordered, state, now);
        whole.retain(|name, slices| name.is_whole(slices));
        if whole.is_empty() {
            return ordered;
        }
        let mut batches = Vec::with_capacity(ordered.len());
        for batch in ordered {
            match Name::of(&batch).and_then(|(name, _)| whole.get_mut(&name)) {
                Some(slices) => batches.extend(std::mem::take(slices).into_values()),
                None => batches.push(batch),
            }
        }
        batches
    }

    /// What a checkpoint at `height` lists in place of these [completed](Self::complete) `batches`,
    /// if any net is unfinished.
    pub fn at_checkpoint(
        &self,
        batches: &[Batch],
        state: &State,
        now: Time,
        height: Height,
    ) -> Option<Vec<Batch>> {
        let sweeps = is_sweep(height);
        let mut nets = self.extended_by(self.slices().chain(batches), state, now);
        // Only a height that orders something may pay anything.
        nets.retain(|name, slices| !name.is_whole(slices));
        if nets.is_empty() {
            return None;
        }
        let is_moved = |batch: &Batch| {
            Name::of(batch).is_some_and(|(name, _)| nets.contains_key(&name))
                && is_live(batch, state, now)
        };
        let mut list = Vec::from_iter(batches.iter().filter(|it| !is_moved(it)).cloned());
        let in_line = self.line.iter().filter(|name| self.keeps_its_turn(name, state, now));
        let in_line = Vec::from_iter(in_line.filter_map(|name| nets.remove_entry(name)));
        let mut room = MARK_BYTES;
        for (name, slices) in in_line.into_iter().chain(nets) {
            let before = self.nets.get(&name);
            let gains = before.is_none_or(|net| net.slices.len() < slices.len());
            let has_gained = gains || before.is_some_and(|net| net.pace.has_gained);
            let is_marked = if sweeps { gains } else { has_gained };
            if has_gained || !sweeps {
                let mark =
                    slices.values().next_back().filter(|it| is_marked && take_room(&mut room, it));
                list.extend(slices.values().chain(mark).cloned());
            }
        }
        Some(list)
    }

    /// Keeps the slices of a `block` that has just led to `state`. If its `height` `is_checkpoint`,
    /// it keeps no others.
    ///
    /// Venues send again what is `dropped`. So that loses the slices that wait, and gains those that
    /// no longer do.
    pub fn note(
        &mut self,
        block: Block<'_>,
        height: Height,
        state: &State,
        is_checkpoint: impl FnOnce() -> bool,
        dropped: &mut Vec<(Digest, DropReason)>,
    ) {
        let line = self.line.iter().filter(|name| self.keeps_its_turn(name, state, block.time));
        self.line = line.copied().collect();
        self.nets
            .values_mut()
            .for_each(|net| net.slices.retain(|_, it| is_live(it, state, block.time)));
        let waited = Vec::from_iter(self.slices().cloned());
        self.nets.retain(|_, net| {
            net.pace.heights = net.pace.heights.saturating_add(1);
            net.pace.idle_heights += 1;
            let is_swept = is_sweep(height) && !std::mem::take(&mut net.pace.has_gained);
            !is_swept && !net.slices.is_empty() && net.pace.idle_heights < WAITING_HEIGHTS
        });
        let listed = Vec::from_iter(block.batches.iter().filter_map(Name::of));
        let is_checkpoint = !(self.nets.is_empty() && listed.is_empty()) && is_checkpoint();
        if is_checkpoint {
            self.nets.clear();
        }
        self.line.retain(|name| self.nets.contains_key(name));
        let ends = BTreeMap::from_iter(listed.iter().enumerate().map(|(at, it)| (it.0, at)));
        for (name, slices) in self.extended_by(block.batches, state, block.time) {
            if name.is_whole(&slices) {
                // The ledger has dropped it for some other reason.
                self.nets.remove(&name);
                continue;
            }
            let net = self.nets.entry(name).or_default();
            if is_checkpoint {
                net.pace.has_gained = listed[..ends[&name]].last() == Some(&listed[ends[&name]]);
            } else if net.slices.len() < slices.len() {
                let longest_gap = net.pace.longest_gap.max(net.pace.idle_heights as u32);
                net.pace = Pace { idle_heights: 0, longest_gap, has_gained: true, ..net.pace };
            }
            net.slices = slices;
        }
        self.join_line(&ends);
        self.trim();

        let waits = |batch: &&Batch| {
            Name::of(batch).is_some_and(|(name, index)| {
                self.nets.get(&name).is_some_and(|net| net.slices.contains_key(&index))
            }) && is_live(batch, state, block.time)
        };
        let waiting = BTreeSet::from_iter(block.batches.iter().filter(waits).map(Batch::digest));
        dropped.retain(|(digest, _)| !waiting.contains(digest));
        let told = BTreeSet::from_iter(dropped.iter().map(|(digest, _)| *digest));
        let let_go = waited.iter().filter(|it| !waits(it) && !told.contains(&it.digest()));
        dropped.extend(let_go.map(|it| (it.digest(), DropReason::AfterUnused)));
    }

    /// Each net that has a live slice among `batches`, with those that waited. Of two signings of a
    /// slice, the one that expires later stays.
    fn extended_by<'a>(
        &self,
        batches: impl IntoIterator<Item = &'a Batch>,
        state: &State,
        now: Time,
    ) -> BTreeMap<Name, Slices> {
        let mut nets = BTreeMap::<Name, Slices>::new();
        for batch in batches {
            let Some((name, index)) = Name::of(batch).filter(|_| is_live(batch, state, now)) else {
                continue;
            };
            let slices = nets.entry(name).or_insert_with(|| {
                let waited = self.nets.get(&name).into_iter().flat_map(|net| net.slices.clone());
                waited.filter(|(_, slice)| is_live(slice, state, now)).collect()
            });
            let expiry = |slice: &Batch| slice.terms().expires_after();
            if slices.get(&index).is_none_or(|other| expiry(other) < expiry(batch)) {
                slices.insert(index, batch.detached());
            }
        }
        nets
    }

    /// A net whose slices expired and came again could otherwise stay at the head for ever.
    fn keeps_its_turn(&self, name: &Name, state: &State, now: Time) -> bool {
        self.nets[name].slices.values().all(|slice| is_live(slice, state, now))
    }

    /// Adds the oldest net of each venue that has none in line. `ends` are places in this height.
    fn join_line(&mut self, ends: &BTreeMap<Name, usize>) {
        self.line.retain(|name| self.nets.contains_key(name));
        let mut venues = BTreeSet::from_iter(self.line.iter().map(|name| name.venue));
        let mut new = Vec::from_iter(self.nets.iter().filter(|it| !venues.contains(&it.0.venue)));
        new.sort_by_key(|(name, net)| (Reverse(net.pace.heights), ends.get(name)));
        self.line.extend(new.iter().map(|it| *it.0).filter(|name| venues.insert(name.venue)));
    }

    /// Keeps as many slices as there is room for: all of the net at the head of the line, one of each
    /// behind it, and then those of the nets that should finish soonest.
    fn trim(&mut self) {
        let (mut room, mut assured) = (WAITING_BYTES, BTreeSet::new());
        for (place, name) in self.line.iter().enumerate() {
            let slices =
                self.nets[name].slices.iter().take(if place == 0 { MAX_SLICES } else { 1 });
            assured.extend(slices.filter(|it| take_room(&mut room, it.1)).map(|it| (*name, *it.0)));
        }
        let mut nets = Vec::from_iter(&mut self.nets);
        nets.sort_by_key(|(name, net)| (net.has_stalled(), net.time_to_finish(name.count)));
        let mut counts = BTreeMap::<VenueId, usize>::new();
        for (name, net) in nets {
            let count = counts.entry(name.venue).or_default();
            net.slices.retain(|index, slice| {
                if assured.contains(&(*name, *index)) {
                    return true;
                }
                let fits = *count < MAX_SLICES && take_room(&mut room, slice);
                *count += usize::from(fits);
                fits
            });
        }
        self.nets.retain(|_, net| !net.slices.is_empty());
        self.line.retain(|name| self.nets.contains_key(name));
    }
}

fn is_sweep(height: Height) -> bool {
    height.0.is_multiple_of(WAITING_HEIGHTS)
}

/// Takes what `slice` needs out of `room`, if that has enough.
fn take_room(room: &mut usize, slice: &Batch) -> bool {
    let left = room.checked_sub(slice.bytes().len().max(LEAST_SLICE_BYTES));
    *room = left.unwrap_or(*room);
    left.is_some()
}

impl Name {
    /// The name of a slice's net, and its index there.
    fn of(batch: &Batch) -> Option<(Self, u8)> {
        let (Slice { index, count }, terms) = (batch.slice()?, batch.terms());
        let first_nonce = terms.first_nonce - u64::from(index);
        let cycle = batch.part().map(|part| part.cycle);
        Some((Self { venue: terms.venue, first_nonce, count, cycle }, index))
    }

    fn is_whole(self, slices: &Slices) -> bool {
        slices.len() == usize::from(self.count)
    }
}

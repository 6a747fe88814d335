//! Which of one cycle's batches go next.
//!
//! Parts leave in their order, as fast as the window lets them, and to any carriers. The ledger has a
//! chained batch wait for the one before it, and a slice for the rest of its net.
//!
//! Invariant: a part that is out never waits for one that the window holds back.

use std::collections::VecDeque;
use std::ops::Range;

use tidewater_types::{Batch, ValidatorId};

use super::Offer;
use crate::delivery::request_sizes;
use crate::routing::{Order, Part, Route};
use crate::sender::is_chained;

/// Batches that travel together.
pub struct Load {
    /// Their places in the cycle.
    pub places: Range<usize>,
    /// Where among the validators they start.
    pub part: Part,
}

/// What one cycle has yet to send, and how much of it is out.
pub struct Schedule {
    batches: Vec<Batch>,
    sizes: Vec<usize>,
    cycle_bytes: usize,
    copies: usize,
    may_be_watched: bool,
    is_chained: bool,
    waiting: VecDeque<Load>,
    out: usize,
    /// Some part that is out has no answer until every batch below this place has gone.
    awaited_below: usize,
}

impl Schedule {
    /// Cuts a cycle into parts, for the carriers `via` or else the best of `order`.
    /// On a private chain only their own venue `may_name` batches to a watcher.
    pub fn new(
        batches: &[Batch],
        order: &Order,
        via: &[ValidatorId],
        standbys: usize,
        may_name: bool,
    ) -> Self {
        let sizes = Vec::from_iter(request_sizes(batches));
        let parts = Route { order, via }.parts(&sizes);
        let load = |part: Part| Load { places: part.batches.clone(), part };
        Self {
            batches: batches.to_vec(),
            cycle_bytes: sizes.iter().sum(),
            sizes,
            copies: via.len().max(1) + standbys,
            may_be_watched: may_name && standbys > 0 && via.is_empty(),
            is_chained: is_chained(batches),
            waiting: parts.into_iter().map(load).collect(),
            out: 0,
            awaited_below: 0,
        }
    }

    /// Its lane, if the ledger has to remember the cycle as partly paid.
    pub(crate) fn lane_while_open(&self) -> Option<usize> {
        let opens = self.batches.len() > 1 && self.batches[0].part().is_some();
        self.offer().filter(|_| opens).map(|offer| offer.lane())
    }

    /// The batches that may go now, if the window has room.
    pub fn offer(&self) -> Option<Offer<'_>> {
        let next = self.waiting.front()?;
        let is_awaited = self.out > 0 && next.places.start < self.awaited_below;
        let (sizes, cycle_bytes) = (&self.sizes[next.places.clone()], self.cycle_bytes);
        let Self { copies, may_be_watched, .. } = *self;
        Some(Offer { sizes, cycle_bytes, copies, may_be_watched, is_awaited })
    }

    /// Takes the first `count` batches of the offer. They are out until they are answered or put back.
    pub fn take(&mut self, count: usize) -> (Load, Vec<Batch>) {
        let Load { places, part } = self.waiting.pop_front().expect("it was offered");
        let end = places.start + count;
        if end < places.end {
            self.waiting.push_front(Load { places: end..places.end, part: part.clone() });
        }
        let places = places.start..end;
        let follows = if self.is_chained { places.start } else { 0 };
        self.awaited_below =
            end_of_nets(&self.batches, &places).max(follows).max(self.awaited_below);
        self.out += 1;
        (Load { places: places.clone(), part }, self.batches[places].to_vec())
    }

    /// Notes that every batch of one load has its answer.
    pub fn answered(&mut self) {
        self.out -= 1;
    }

    /// Has a load offered again, before any that follows it.
    pub(crate) fn put_back(&mut self, load: Load) {
        self.out -= 1;
        let place = self.waiting.partition_point(|it| it.places.start < load.places.start);
        self.waiting.insert(place, load);
    }

    /// Whether every batch has its answer.
    pub fn is_done(&self) -> bool {
        self.waiting.is_empty() && self.out == 0
    }
}

/// The place after the last slice of any net that has a slice at these `places`, or 0.
fn end_of_nets(batches: &[Batch], places: &Range<usize>) -> usize {
    let is_later_slice = |batch: &&Batch| batch.slice().is_some_and(|slice| slice.index > 0);
    let last_slice = places.clone().rfind(|&place| batches[place].slice().is_some());
    last_slice.map_or(0, |at| at + 1 + batches[at + 1..].iter().take_while(is_later_slice).count())
}

//! The stripes of ordered heights: held for execution and for peers, or being repaired.
//!
//! They are kept apart from the pool, or a slow executor would stop its validator from carrying.
//! Invariant: a stripe stays until its height is certified.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_types::{Committee, Height, ValidatorId};

use super::held::Held;
use crate::{Limits, Message, Ordered, Piece, Shape, StripeId, Supply};

/// A request is repeated after this long, since links lose messages when they break.
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// A peer that is further behind takes certified heights, and asks for no stripes.
const SERVED_HEIGHTS: u64 = 16;

struct Entry {
    /// The last height that orders it.
    height: Height,
    held: Option<Box<Held>>,
    ask_at: Duration,
}

#[derive(Default)]
pub(super) struct Heights {
    /// Oldest first.
    lists: VecDeque<(Height, Vec<Ordered>)>,
    stripes: BTreeMap<StripeId, Entry>,
    lacking: usize,
    bytes: usize,
}

impl Heights {
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn push(&mut self, height: Height, list: Vec<Ordered>) {
        for Ordered { id, .. } in &list {
            let entry = self.stripes.entry(*id).or_insert_with(|| {
                self.lacking += 1;
                Entry { height, held: None, ask_at: Duration::ZERO }
            });
            entry.height = height;
        }
        self.lists.push_back((height, list));
    }

    pub(super) fn lacks(&self, id: StripeId) -> bool {
        self.stripes.get(&id).is_some_and(|entry| entry.held.is_none())
    }

    pub(super) fn fill(&mut self, id: StripeId, held: Box<Held>) {
        if let Some(entry) = self.stripes.get_mut(&id).filter(|entry| entry.held.is_none()) {
            (self.lacking, self.bytes) = (self.lacking - 1, self.bytes + held.footprint);
            entry.held = Some(held);
        }
    }

    pub(super) fn get_mut(&mut self, id: StripeId) -> Option<&mut Held> {
        self.stripes.get_mut(&id)?.held.as_deref_mut()
    }

    /// A height's stripes, if all are here.
    pub(super) fn whole(&self, height: Height) -> Option<Vec<&Held>> {
        let (_, list) = self.lists.iter().rfind(|(it, _)| *it == height)?;
        list.iter().map(|it| self.stripes.get(&it.id)?.held.as_deref()).collect()
    }

    /// Whom to ask for what. Only so many of the oldest lacking stripes are asked for that each
    /// holder's answers fill half of its ring.
    pub(super) fn requests(
        &mut self,
        limits: &Limits,
        now: Duration,
    ) -> BTreeMap<ValidatorId, Vec<(StripeId, Supply)>> {
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        let (mut room, mut left) =
            (limits.ring_bytes / 2, self.lacking.min(Message::MAX_REQUESTED));
        for Ordered { id, holders, supply } in self.lists.iter().flat_map(|(_, list)| list) {
            if left == 0 || room == 0 {
                break;
            }
            let Some(entry) = self.stripes.get_mut(id).filter(|it| it.held.is_none()) else {
                continue;
            };
            let longest = Shape::of_repair(
                id.name.weight as usize,
                Committee::of(limits.validators),
                *supply,
            );
            (room, left) = (room.saturating_sub(Piece::footprint(longest)), left - 1);
            if entry.ask_at <= now {
                entry.ask_at = now + ASK_AGAIN;
                for holder in holders.iter() {
                    requests.entry(holder).or_default().push((*id, *supply));
                }
            }
        }
        requests
    }

    /// Stops seeking what `certified` heights lack, and keeps the newest of them for peers.
    pub(super) fn release(&mut self, certified: Height) {
        if self.lacking > 0 {
            let is_needless = |it: &Entry| it.held.is_none() && it.height <= certified;
            self.lacking -= self.stripes.extract_if(.., |_, it| is_needless(it)).count();
        }
        while let Some((height, list)) = self.lists.pop_front_if(|(height, _)| {
            *height + SERVED_HEIGHTS <= certified
                || *height <= certified && self.bytes > Limits::SERVED_BYTES
        }) {
            for Ordered { id, .. } in list {
                let gone = self.stripes.extract_if(id..=id, |_, entry| entry.height == height);
                self.bytes -= gone.filter_map(|(_, it)| Some(it.held?.footprint)).sum::<usize>();
            }
        }
    }
}

//! Back-pressure from the log: how far ordering, and so signing, may run ahead of the heights that
//! are synced.
//!
//! Invariant: a header is signed only if the log is synced to [`MAX_UNCERTIFIED`] heights below it,
//! and the heights between fit in memory. Two promises rest on that.
//!
//! - A certificate shows that an honest validator is durably past the height that far below it. A
//!   checkpoint is taken only with such a certificate, so the first honest validator to pass any
//!   height has logged it.
//! - After a loss of power, an honest signer of any header can order its way back to that header
//!   with no new certificate. It must, since it signs nothing below a witness.

use std::collections::VecDeque;

use tidewater_consensus::Resume;
use tidewater_types::{Epoch, Height, HeightRecord, Protocol};

use super::MAX_UNCERTIFIED;
use crate::disk::Withheld;
use crate::outbox::Outbox;
use crate::{Effect, Record, Unsent};

/// No height is ordered while this many full ones' weight is not yet synced, or
/// [`LEAST_UNSYNCED_WEIGHT`] if that is more. A parcel leaves its carrier's window when it is
/// ordered, so nothing else bounds those.
const UNSYNCED_FULL_HEIGHTS: u64 = 4;
const LEAST_UNSYNCED_WEIGHT: u64 = 64 << 20;

/// A point in the order.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Extent {
    height: Height,
    /// The weight of all parcels that are ordered up to that height.
    weight: u64,
}

impl Extent {
    pub(crate) fn of(resume: &Resume) -> Self {
        Self { height: resume.height, weight: resume.load.total }
    }

    /// The log goes by a record's own height, whatever its signers have put in its resume state.
    pub(super) fn of_record(record: &HeightRecord, after: &Resume) -> Self {
        Self { height: record.height(), ..Self::of(after) }
    }
}

pub(super) struct Logged {
    most_weight: u64,
    synced: Extent,
    /// The certified heights above that, oldest first.
    unsynced: VecDeque<Extent>,
    /// The last height among the effects that the driver has been given.
    appended: Height,
    /// The last height for whose sake a sync was asked for.
    asked: Height,
}

impl Logged {
    /// All that a start finds on the disk is synced.
    pub(super) fn new(protocol: &Protocol, synced: Extent) -> Self {
        let full_heights = UNSYNCED_FULL_HEIGHTS * protocol.height_weight;
        Self {
            most_weight: full_heights.max(LEAST_UNSYNCED_WEIGHT),
            synced,
            unsynced: VecDeque::new(),
            appended: synced.height,
            asked: synced.height,
        }
    }

    /// Goes on in an epoch whose heights are weighed from 0.
    pub(super) fn enter(&mut self, protocol: &Protocol) {
        self.most_weight = Self::new(protocol, self.synced).most_weight;
        self.unsynced.iter_mut().chain([&mut self.synced]).for_each(|extent| extent.weight = 0);
    }

    pub(super) fn synced_height(&self) -> Height {
        self.synced.height
    }

    pub(super) fn certified(&mut self, extent: Extent) {
        debug_assert!(extent.height > self.unsynced.back().unwrap_or(&self.synced).height);
        self.unsynced.push_back(extent);
    }

    /// Notes in each sync among a step's effects which heights it covers. So heights ride on the
    /// syncs that vertices need anyway.
    pub(super) fn mark_syncs(&mut self, effects: &mut [Effect], epoch: Epoch) {
        for effect in effects {
            match effect {
                Effect::Append(Record::Height { record, .. }) => {
                    // A height that is logged again, to mend the disk, is an old one.
                    self.appended = self.appended.max(record.height());
                }
                Effect::Sync(unsent) => (unsent.covers, unsent.epoch) = (self.appended, epoch),
                _ => {}
            }
        }
    }

    pub(super) fn synced(&mut self, covers: Height) {
        debug_assert!(covers <= self.appended, "a sync covers only what was appended before it");
        while let Some(extent) = self.unsynced.pop_front_if(|extent| extent.height <= covers) {
            self.synced = extent;
        }
    }

    /// Whether a height may be ordered after `last`. If it is the log that is in the way, this asks
    /// for a sync, since a validator that signs no vertices would have none.
    pub(super) fn make_room_after(&mut self, last: Extent, outbox: &mut Outbox) -> bool {
        let has_room = last.height < self.synced.height + MAX_UNCERTIFIED
            && last.weight.saturating_sub(self.synced.weight) < self.most_weight;
        if !has_room {
            self.sync(outbox);
        }
        has_room
    }

    /// Asks for the certified heights to be synced, unless a sync that was asked for is under way.
    pub(super) fn sync(&mut self, outbox: &mut Outbox) {
        if self.asked <= self.synced.height
            && let Some(newest) = self.unsynced.back()
        {
            self.asked = newest.height;
            outbox.push(Effect::Sync(Unsent::new(Withheld::Nothing)));
        }
    }
}

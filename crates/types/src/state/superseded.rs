//! Which signed suspensions can still pass, although other decrees have passed since their drafts.
//!
//! Any other decree needs the very next serial, since its orders were judged against one state. A
//! suspension means the same in any state, until the council decides on that venue again.
//!
//! Invariant: once a suspension has passed, no decree that was drafted before can suspend its venue.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::CouncilState;
use crate::protocol::suspending::SUSPENSION_EPOCHS;
use crate::{Decree, Digest, Epoch, Order, Suspension, VenueId, wire_struct};

/// What has superseded the suspensions that were drafted earlier.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Superseded {
    /// The hand-overs that began the last few epochs before this one, oldest first. None is from
    /// before an offline hand-over, which may give serials up.
    pub hand_overs: Vec<Digest>,
    /// The serial of the last decree that had no orders, or 0.
    pub cancelled_at: u64,
    /// When each venue was last suspended, resumed or given a new key, in rising order of venue.
    pub venues: Vec<Decided>,
}
wire_struct!(Superseded { hand_overs[SUSPENSION_EPOCHS], cancelled_at, venues[1 << u16::BITS] });

/// The epoch and the serial of the first state that had a decision on a venue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Decided {
    /// The venue.
    pub venue: VenueId,
    /// That state's epoch.
    pub epoch: Epoch,
    /// Its last passed serial.
    pub serial: u64,
}
wire_struct!(Decided { venue, epoch, serial });

impl Superseded {
    pub(super) fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl Decree {
    /// Whether it has orders, and all of them are suspensions.
    pub fn only_suspends(&self) -> bool {
        !self.orders.is_empty() && self.orders.iter().all(|it| matches!(it, Order::Suspend(_)))
    }
}

impl CouncilState {
    /// Whether `decree` only suspends, and nothing since its draft has superseded that.
    pub(super) fn is_standing_suspension(&self, decree: &Decree) -> bool {
        let mut known = self.superseded.hand_overs.iter().chain([&self.hand_over]).rev();
        let Some(age) = known.position(|it| *it == decree.hand_over) else { return false };
        let stands = |order: &Order| {
            matches!(order, Order::Suspend(it)
                if self.could_suspend(it.venue, self.charter.epoch - age as u64, decree.serial))
        };
        decree.chain == self.chain && decree.only_suspends() && decree.orders.iter().all(stands)
    }

    /// Whether a suspension of `venue` that was drafted in `epoch` with this serial can still pass.
    pub fn could_suspend(&self, venue: VenueId, epoch: Epoch, serial: u64) -> bool {
        let Superseded { hand_overs, cancelled_at, venues } = &self.superseded;
        let decided = venues.binary_search_by_key(&venue, |it| it.venue).ok().map(|at| venues[at]);
        self.charter.rules().keeps_signed_suspensions()
            && self.charter.epoch.since(epoch) <= hand_overs.len() as u64
            && (cancelled_at + 1..=self.serial + 1).contains(&serial)
            && decided.is_none_or(|it| it.epoch <= epoch && it.serial < serial)
    }

    /// Notes a decree that has just given this state its serial.
    pub(super) fn supersede_by(&mut self, decree: &Decree) {
        if !self.charter.rules().keeps_signed_suspensions() {
            return;
        }
        if decree.orders.is_empty() {
            self.superseded.cancelled_at = self.serial;
        }
        for order in &decree.orders {
            if let Order::Suspend(Suspension { venue, .. }) | Order::Resume(venue) = *order {
                self.decide_on(venue);
            }
        }
    }

    /// Lets the suspensions that could pass in `ended` do so in this epoch, which a decree began.
    pub(super) fn carry_suspensions_from(&mut self, ended: &Self) {
        if !ended.charter.rules().keeps_signed_suspensions() {
            return;
        }
        self.superseded = ended.superseded.clone();
        let hand_overs = &mut self.superseded.hand_overs;
        hand_overs.push(ended.hand_over);
        hand_overs.drain(..hand_overs.len().saturating_sub(SUSPENSION_EPOCHS));
        for venue in self.charter.clone().rekeyed_since(&ended.charter) {
            self.decide_on(venue);
        }
    }

    fn decide_on(&mut self, venue: VenueId) {
        let decided = Decided { venue, epoch: self.charter.epoch, serial: self.serial };
        let venues = &mut self.superseded.venues;
        match venues.binary_search_by_key(&venue, |it| it.venue) {
            Ok(at) => venues[at] = decided,
            Err(at) => venues.insert(at, decided),
        }
    }
}

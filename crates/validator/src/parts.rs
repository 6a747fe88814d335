//! The parts of a validator that its ordering works on, and the way from there to execution.

use std::collections::VecDeque;

use bytes::Bytes;
use tidewater_types::{Height, ParcelId, Time};

use crate::clock::Stamper;
use crate::context::Context;
use crate::data::parcels::Parcels;
use crate::epochs::Notes;
use crate::finality::{Finality, Ordered};

/// Missing parcels are fetched at once for this many of the ordered heights that wait to be
/// executed, oldest first.
const HEIGHTS_FETCHED_FOR: usize = 8;

/// A height that is ordered, and waits for its parcels or for room in execution.
pub(crate) struct Decided {
    pub(crate) height: Height,
    pub(crate) time: Time,
    /// In the order in which their batches run.
    pub(crate) parcels: Vec<ParcelId>,
    /// Those that may have come after its time, in rising order.
    pub(crate) in_doubt: Vec<ParcelId>,
    pub(crate) resume: Bytes,
}

/// What a validator has whether or not it is seated.
pub(crate) struct Parts {
    pub(crate) cx: Context,
    pub(crate) clock: Stamper,
    pub(crate) parcels: Parcels,
    pub(crate) finality: Finality,
    pub(crate) ordered: VecDeque<Decided>,
    pub(crate) notes: Notes,
}

impl Parts {
    /// Hands execution every ordered height whose parcels are here, and fetches for the others.
    pub(crate) fn execute(&mut self) {
        let Self { cx, parcels, finality, ordered, .. } = self;
        while finality.can_execute()
            && let Some(next) = ordered.front()
            && let Some((batches, doubts, carriers)) = parcels.unpack(next, cx.now)
            && let Some(Decided { height, time, resume, .. }) = ordered.pop_front()
        {
            finality.execute(Ordered { height, time, batches, doubts, resume, carriers }, cx);
        }
        for waiting in ordered.iter().take(HEIGHTS_FETCHED_FOR) {
            parcels.need(&waiting.parcels, cx.now);
        }
    }
}

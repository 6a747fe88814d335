//! What the council's decrees came to, and what changes of epoch cost the venues.

use serde::Serialize;

use super::waits::round;
use super::{Waits, cycle_waits};
use crate::record::{DecreeRecord, EpochRecord, LineRecord, VenuesRecord};

/// A cycle is near a change if it falls due within this long of it.
const NEAR_MS: u64 = 2000;

#[derive(Debug, Serialize)]
pub(super) struct Changes {
    epochs: Vec<EpochRecord>,
    decrees: Vec<DecreeRecord>,
    pub change_cycle_ms: Option<Waits>,
    steady_cycle_ms: Waits,
    /// The p99 near a change, over that of the rest.
    change_ratio: Option<f64>,
}

impl Changes {
    pub fn of(venues: &VenuesRecord, timed: &[LineRecord]) -> Self {
        let VenuesRecord { epochs, decrees, .. } = venues;
        let changes = decrees.iter().filter(|decree| decree.epoch.is_some());
        let times_ms = Vec::from_iter(changes.filter_map(|it| Some(it.sent_ms + it.effective_ms?)));
        let is_near =
            |line: &LineRecord| times_ms.iter().any(|ms| ms.abs_diff(line.due_ms) <= NEAR_MS);
        let (near, steady): (Vec<_>, Vec<_>) = timed.iter().copied().partition(is_near);
        let (near, steady) = ((!near.is_empty()).then(|| cycle_waits(&near)), cycle_waits(&steady));
        Self {
            epochs: epochs.clone(),
            decrees: decrees.clone(),
            change_cycle_ms: near,
            steady_cycle_ms: steady,
            change_ratio: near.map(|near| round(near.p99 / steady.p99, 2)),
        }
    }
}

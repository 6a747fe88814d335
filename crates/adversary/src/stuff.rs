//! Denial-of-service attacks on validators' bandwidth and processors: `stuff-bytes`,
//! `stuff-signatures` and `poison`.
//!
//! They send what a validator will take and no more, since the rest would be dropped unread.

use std::time::Duration;

use bytes::Bytes;
use tidewater_types::Round;
use tidewater_validator::thresholds::HONEST_COPIES;

use super::{Pen, Plot, Recipe, Stuffing};

/// With the carrier's own, these are as many copies of a live batch as nobody is charged for.
pub(super) const FREE_COPIES: usize = HONEST_COPIES - 1;

/// Behaves well, but carries all the replays that its floor allows.
pub(super) struct Stuff {
    replays: fn(usize) -> Stuffing,
    /// Whether the crew also copies every live batch.
    copies: bool,
    /// When its floor will have been earned back.
    repaid_at: Duration,
}

impl Stuff {
    pub fn bytes() -> Self {
        Self { replays: Stuffing::Bytes, copies: true, repaid_at: Duration::ZERO }
    }

    pub fn signatures() -> Self {
        Self { replays: Stuffing::Signatures, copies: false, repaid_at: Duration::ZERO }
    }
}

/// Whether this liar is one of the `count` of its crew to whom a batch falls, by its signature.
pub(super) fn falls_to(pen: &Pen<'_>, batch: &[u8], count: usize) -> bool {
    let lot: usize = batch.iter().rev().take(64).map(|byte| usize::from(*byte)).sum();
    (lot + pen.rank()) % pen.pact().crew.len() < count
}

/// The live batches that this liar can copy for nothing.
pub(super) fn share_of_live(pen: &mut Pen<'_>) -> Vec<Bytes> {
    let mut live = pen.take_live();
    live.retain(|batch| falls_to(pen, batch, FREE_COPIES));
    live
}

impl Plot for Stuff {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        pen.write(Recipe { carries: false, ..pen.timely_draft(round)? });
        let mut load = pen.take_handed();
        if pen.now() >= self.repaid_at {
            let (per_s, at_once) = pen.floor();
            let weight = at_once * 3 / 4;
            load.extend(pen.replays((self.replays)(weight)));
            self.repaid_at = pen.now() + Duration::from_secs_f64(weight as f64 / per_s as f64);
        }
        if self.copies {
            load.extend(share_of_live(pen));
        }
        pen.send_parcel(load, pen.peers());
        Some(())
    }
}

/// Writes nothing. The whole crew sends one honest validator all the false signatures that it will
/// check, and is then ignored there, so it turns to the next.
///
/// With `f` silent the chain needs every honest validator, so one at a time is enough to keep busy.
#[derive(Default)]
pub(super) struct Poison {
    last_dose: u64,
}

impl Poison {
    /// 49 doses take a third of a second to check, so this takes less than one core.
    const INTERVAL: Duration = Duration::from_millis(500);
    const INTERVAL_FLAT_OUT: Duration = Duration::from_millis(200);
}

impl Plot for Poison {
    fn play(&mut self, _: &mut Pen<'_>, _: Round) -> Option<()> {
        Some(())
    }

    fn act(&mut self, pen: &mut Pen<'_>) -> Option<Duration> {
        let interval = if pen.is_flat_out() { Self::INTERVAL_FLAT_OUT } else { Self::INTERVAL };
        let dose = pen.beat(interval);
        if std::mem::replace(&mut self.last_dose, dose) != dose {
            pen.send_false_signatures(pen.pact().victim(dose).into_iter().collect());
        }
        Some(pen.now() + interval / 100)
    }
}

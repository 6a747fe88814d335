//! Plans that begin with a past, as every chain has that has been in use for a while.
//!
//! The chain is private. Before the first incident, the council puts an heir in the place of
//! validator 0, which then stops for good, admits a venue, and gives another a new key.

use std::time::Duration;

use tidewater_store::Retention;
use tidewater_types::{Order, ValidatorId, ValidatorSet, VenueId};

use crate::changes::set_checkpoint_heights;
use crate::plan::{Crash, Fault, Harm, Incident, Plan, Traitor};
use crate::venues::VENUES;

pub(crate) const LEAVER: ValidatorId = ValidatorId(0);
/// Nothing is pruned above the last checkpoint, so the past has them often.
pub(crate) const CHECKPOINT_HEIGHTS: u64 = 8;
/// Everything that a plan holds comes this much later.
const LASTS: Duration = Duration::from_secs(8);

impl Plan {
    /// The same plan after a past. The heir takes validator 0's part in it, so call this last.
    pub fn with_a_past(mut self) -> Self {
        let heir = ValidatorId(self.size as u16);
        let recast = |id| if id == LEAVER { heir } else { id };
        let recast_all = |set: ValidatorSet| set.iter().map(recast).collect();
        for Incident { at, victims, fault, .. } in &mut self.incidents {
            (*at, *victims) = (*at + LASTS, recast_all(*victims));
            if let Fault::Cut(others) = fault {
                *others = recast_all(*others);
            }
        }
        let later = |traitor| match traitor {
            Traitor::Liar(behaviour, from) => Traitor::Liar(behaviour, from + LASTS),
            Traitor::Schemer(from) => Traitor::Schemer(from + LASTS),
            other => other,
        };
        let restore = set_checkpoint_heights(self.protocol.checkpoint_heights);
        let decrees = [
            vec![Order::Seat(heir), Order::Unseat(LEAVER), Order::Admit(VenueId(VENUES))],
            vec![Order::Rekey(VenueId(1)), restore],
        ];
        let needs_first_run = self.incidents.iter().any(|incident| {
            let Fault::Crash(Crash { harm, .. }) = incident.fault else { return false };
            matches!(harm, Some(Harm::LoseFirstRun | Harm::SpoilFirstRun))
        });
        Self {
            has_past: true,
            is_private: true,
            size: self.size + 1,
            spares: self.spares + 1,
            decrees: decrees.map(|orders| (Duration::ZERO, orders)).into(),
            retention: if needs_first_run { self.retention } else { Retention::Bytes(0) },
            // The steady load's venues know only the founders.
            rate: 0,
            traitors: self.traitors.iter().map(|(id, it)| (recast(*id), later(*it))).collect(),
            snubbed: recast_all(self.snubbed),
            calm: self.calm + LASTS,
            ..self
        }
    }

    /// Whether any epoch follows the first.
    pub(crate) fn has_epochs(&self) -> bool {
        self.changes_epochs || self.has_past
    }

    /// Those that will never run again.
    pub(crate) fn departed(&self) -> ValidatorSet {
        self.has_past.then_some(LEAVER).into_iter().collect()
    }
}

//! What one epoch's leader schedule hands to the next. Without it a new epoch would start with leaders
//! drawn blindly, a third of whom may be down or lying, and find them out one timeout at a time.

use tidewater_types::{
    Committee, MAX_VALIDATORS, Protocol, ValidatorId, ValidatorSet, wire_struct,
};

use super::{Member, Reputation, RoundLeaders, Schedule};

/// The leader set, the reputations, and who was present, at an epoch's closing height.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Legacy {
    leader_set: Vec<ValidatorId>,
    reputations: Vec<Reputation>,
    present: ValidatorSet,
}
wire_struct!(Legacy { leader_set[MAX_VALIDATORS], reputations[MAX_VALIDATORS], present });

impl Schedule {
    pub(crate) fn legacy(&self, present: ValidatorSet) -> Legacy {
        let leader_set = self.leader_set.iter().map(|member| member.id).collect();
        Legacy { leader_set, reputations: self.reputations.clone(), present }
    }

    /// The schedule with which the next epoch starts. Leaders that stay keep their places. Vacancies go
    /// to validators that were present, since a newcomer starts late.
    pub(crate) fn inherit(legacy: &Legacy, committee: Committee, protocol: &Protocol) -> Self {
        let mut reputations = vec![Reputation::default(); committee.span()];
        for id in committee.members() {
            reputations[id.index()] =
                legacy.reputations.get(id.index()).copied().unwrap_or_default();
        }
        let mut seen = ValidatorSet::default();
        let stays = |id: &ValidatorId| committee.contains(*id) && seen.insert(*id);
        let staying =
            legacy.leader_set.iter().copied().filter(stays).take(protocol.leader_set_size);
        let leader_set =
            staying.map(|id| Member { id, complainers: ValidatorSet::EMPTY }).collect();
        // Round 1 has no anchor, as at the genesis.
        let scheduled = vec![RoundLeaders::default()];
        let (after, review) = Default::default();
        let mut schedule = Self { after, scheduled, leader_set, reputations, review };
        let present = Some(legacy.present & committee.set()).filter(|some| !some.is_empty());
        schedule.fill_vacancies(present.unwrap_or(committee.set()), committee, protocol);
        schedule.schedule_rounds(protocol);
        schedule
    }
}

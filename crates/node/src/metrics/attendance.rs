//! Attendance: the share of the last minute in which each validator was seen to propose.
//!
//! One that is frozen most of the time answers `/health` whenever it wakes, but it skips the rounds
//! that it slept through. This is only shown to people, and decides nothing.

use std::collections::{BTreeMap, VecDeque};

use tidewater_types::{Committee, Epoch, Round, ValidatorId};
use tidewater_validator::{Number, PeerStatus, Phase, RoundStatus, Status};

/// One look is taken in each second.
const LOOKS_KEPT: usize = 60;
const FEWEST_LOOKS: usize = 5;
/// A distant validator's vertex may come this many rounds after the quorum's.
const LATE_ROUNDS: u64 = 12;

#[derive(Default)]
pub(super) struct Attendance {
    /// For each validator, the percentage of the rounds that it had a vertex in at each look.
    looks: BTreeMap<Number, VecDeque<u8>>,
    /// The epoch, and the last round of it that has been counted.
    counted: (Epoch, Round),
    /// The highest round with a quorum, and this validator's own, at the last look.
    last: (Round, Round),
}

impl Attendance {
    /// `missed` is how many looks this validator itself has slept through.
    pub fn look(&mut self, status: &Status, missed: usize) {
        let sits = |id: &Number| status.peers.iter().any(|peer| peer.validator == *id);
        self.looks.retain(|id, _| sits(id));
        if status.epoch != self.counted.0 {
            (self.counted, self.last) = ((status.epoch, Round(0)), Default::default());
        }
        let (has_proposed, is_running) = (self.last.1 != Round(0), status.phase == Phase::Running);
        // One that wakes only to catch up would otherwise never be looked at.
        if has_proposed {
            let absent = (missed + usize::from(!is_running)).min(LOOKS_KEPT);
            (0..absent).for_each(|_| self.note(status.validator, 0));
        }
        // Rounds from before it ran may be missing from its graph, through nobody else's fault.
        if !(has_proposed && is_running) {
            self.counted.1 = status.round;
        } else {
            for (peer, percent) in status.peers.iter().zip(self.shares(status)) {
                self.note(peer.validator, percent);
            }
        }
        self.last = (status.round, status.proposed_round);
    }

    /// By seat, or nothing if this look shows nothing.
    fn shares(&mut self, status: &Status) -> Vec<u8> {
        let (top, proposed) = self.last;
        if status.round == top && proposed > top {
            // A whole look has passed with no quorum, for want of those that have not proposed.
            let present = Vec::from_iter(status.peers.iter().map(|peer| peer.round >= proposed));
            let count = present.iter().filter(|&&is_present| is_present).count();
            // If it hears so few, the fault is as likely its own.
            if count < Committee::of(present.len().max(1)).one_honest() {
                return Vec::new();
            }
            return present.into_iter().map(|is_present| 100 * u8::from(is_present)).collect();
        }
        let (after, through) = (self.counted.1, status.round - LATE_ROUNDS);
        let is_new = |it: &&RoundStatus| after < it.round && it.round <= through;
        let rounds = Vec::from_iter(status.graph.iter().filter(is_new));
        self.counted.1 = after.max(through);
        let share = |peer: &PeerStatus| {
            let attended = rounds.iter().filter(|it| it.authors.contains(peer.validator));
            (100 * attended.count()).checked_div(rounds.len()).map(|percent| percent as u8)
        };
        status.peers.iter().filter_map(share).collect()
    }

    fn note(&mut self, id: Number, percent: u8) {
        let looks = self.looks.entry(id).or_default();
        looks.push_front(percent);
        looks.truncate(LOOKS_KEPT);
    }

    /// Of each validator that has been watched for long enough to tell.
    pub fn percentages(&self) -> BTreeMap<ValidatorId, u8> {
        let mean = |looks: &VecDeque<u8>| {
            (looks.iter().map(|&percent| usize::from(percent)).sum::<usize>() / looks.len()) as u8
        };
        let known = self.looks.iter().filter(|(_, looks)| looks.len() >= FEWEST_LOOKS);
        known.map(|(&id, looks)| (id.0, mean(looks))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Validator 0's view of four at the round `top`, if `has` says who has a vertex in which.
    fn view(top: u64, has: impl Fn(u16, u64) -> bool) -> Status {
        let peer = |id| PeerStatus {
            validator: Number(ValidatorId(id)),
            round: Round((0..=top + 1).rfind(|&round| has(id, round)).unwrap_or(0)),
            ..PeerStatus::default()
        };
        let round = |round| RoundStatus {
            round: Round(round),
            authors: (0..4).filter(|&id| has(id, round)).map(ValidatorId).map(Number).collect(),
            ..RoundStatus::default()
        };
        Status {
            phase: Phase::Running,
            round: Round(top),
            proposed_round: Round(top + 1),
            peers: (0..4).map(peer).collect(),
            graph: (top.saturating_sub(23)..=top + 1).map(round).collect(),
            ..Status::default()
        }
    }

    fn after(views: impl Iterator<Item = Status>, missed: usize) -> Vec<u8> {
        let mut attendance = Attendance::default();
        views.for_each(|status| attendance.look(&status, missed));
        attendance.percentages().into_values().collect()
    }

    #[test]
    fn one_that_skips_rounds_is_absent_and_one_whose_vertices_come_late_is_not() {
        let skips = (1..100).map(|look| view(8 * look, |id, round| id < 3 || round % 4 == 0));
        assert_eq!(after(skips, 0), [100, 100, 100, 25]);
        let late = (1..100).map(|look| view(8 * look, |id, round| id < 3 || round + 9 < 8 * look));
        assert_eq!(after(late, 0), [100; 4]);
    }

    #[test]
    fn a_stall_counts_against_those_that_cause_it_unless_the_observer_is_cut_off() {
        let stall = |heard| (0..10).map(move |_| view(50, |id, round| id < heard || round <= 50));
        assert_eq!(after(stall(2), 0), [100, 100, 0, 0]);
        assert!(after(stall(1), 0).is_empty());
    }

    #[test]
    fn a_validator_that_sleeps_counts_that_only_against_itself() {
        let views = (1..100).map(|look| view(80 * look, |_, _| true));
        assert_eq!(after(views, 3), [25, 100, 100, 100]);
        let behind =
            |look: u64| Status { phase: Phase::CatchingUp, ..view(80 * look, |_, _| true) };
        assert_eq!(after((1..10).map(behind), 3), [0]);
    }
}

//! Runs of lying leaders, which alone may make a wait exceed its bound.

use std::ops::Range;
use std::time::Duration;

use tidewater_types::ValidatorId;
use tidewater_validator::Status;

use super::World;
use crate::bounds::Bounds;

/// How long a wait may last. Each of the terms excuses no more than the part of it that it took.
pub(super) fn allowed(
    bounds: Bounds,
    wait: Range<Duration>,
    terms: &[Range<Duration>],
) -> Duration {
    let took =
        terms.iter().map(|term| term.end.min(wait.end).saturating_sub(term.start.max(wait.start)));
    bounds.wait + took.map(|took| took.min(Bounds::FOR_A_FURTHER_LYING_LEADER)).sum::<Duration>()
}

/// A validator's last terms, each with its leader and how long ago it ended.
fn terms_of(status: &Status) -> Vec<(u64, Option<ValidatorId>, Option<Duration>)> {
    let sitting = status.peers.iter().find(|it| it.in_leader_set).map(|it| it.validator);
    let ended = status.ended_terms.iter();
    let ended = ended.map(|it| (it.term, it.leader, Some(Duration::from_millis(it.ago_ms))));
    ended.chain(status.term.map(|term| (term, sitting, None))).collect()
}

impl World<'_> {
    /// When the witness was in each term whose leader, in some honest validator's eyes, was a
    /// traitor after a traitor. One counts only if no honest validator won its lot, so that a term
    /// which liars have stolen or spoilt excuses nothing.
    pub(super) fn lying_terms(&self, witness: ValidatorId) -> Vec<Range<Duration>> {
        let Some(process) = &self.hosts[witness.index()].process else { return Vec::new() };
        let running = self.honest().filter_map(|host| host.process.as_ref());
        let accounts = Vec::from_iter(running.flat_map(|it| terms_of(&it.validator.status())));
        let is_traitor = |id| self.plan.traitors.contains_key(&id);
        let (mut lying, mut began, mut follows_a_traitor) = (Vec::new(), Duration::ZERO, false);
        for (term, _, ago) in terms_of(&process.validator.status()) {
            let mut leaders = accounts.iter().filter(|it| it.0 == term).filter_map(|it| it.1);
            let is_lying = leaders.any(is_traitor);
            let ended = ago.map_or(Duration::MAX, |ago| self.agenda.now().saturating_sub(ago));
            if follows_a_traitor && is_lying && is_traitor(self.plan.winner_of(term)) {
                lying.push(began..ended);
            }
            (began, follows_a_traitor) = (ended, is_lying);
        }
        lying
    }
}

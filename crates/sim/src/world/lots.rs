//! Runs of lying leaders, which alone may make a wait exceed its bound.

use std::time::Duration;

use tidewater_types::ValidatorId;

use super::World;

impl World<'_> {
    /// When, as an honest validator saw it, each term began and ended in which a traitor followed a
    /// traitor. A term counts only if no honest validator won its lot, so that one which liars
    /// have stolen or spoilt excuses nothing.
    pub(super) fn further_lying_terms(&self, witness: ValidatorId) -> Vec<(Duration, Duration)> {
        let Some(process) = &self.hosts[witness.index()].process else { return Vec::new() };
        let (status, now) = (process.validator.status(), self.agenda.now());
        let sitting = status.peers.iter().find(|it| it.in_leader_set).map(|it| it.validator);
        let ended = status
            .ended_terms
            .iter()
            .map(|it| (it.term, it.leader, now.saturating_sub(Duration::from_millis(it.ago_ms))));
        let terms = Vec::from_iter(ended.chain(status.term.map(|term| (term, sitting, now))));
        let is_traitor = |id: ValidatorId| self.plan.traitors.contains_key(&id);
        let lying = terms.array_windows().filter(|[(_, before, _), (term, leader, _)]| {
            before.is_some_and(is_traitor)
                && leader.is_some_and(is_traitor)
                && is_traitor(self.plan.winner_of(*term))
        });
        lying.map(|[(.., began), (.., ended)]| (*began, *ended)).collect()
    }
}

//! The terms of lying leaders, which alone may make a wait exceed its bound.

use std::ops::Range;
use std::time::Duration;

use tidewater_types::ValidatorId;
use tidewater_validator::Status;

use super::World;
use crate::bounds::Bounds;
use crate::plan::Traitor;

/// A term that a traitor led, by one honest validator's clock.
pub(super) struct LyingTerm {
    /// It ends at `Duration::MAX` while its leader sits.
    span: Range<Duration>,
    follows_a_traitor: bool,
    /// False if its leader could only crash.
    could_lie: bool,
}

/// How long a wait may last, if it spans these times.
pub(super) fn allowed(bounds: Bounds, wait: Range<Duration>, terms: &[LyingTerm]) -> Duration {
    let (mut first, mut further) = (bounds.wait, Duration::ZERO);
    for LyingTerm { span, follows_a_traitor, could_lie } in terms {
        let took = span.end.min(wait.end).saturating_sub(span.start.max(wait.start));
        if *could_lie && !took.is_zero() {
            first = first.max(bounds.wait_under_a_liar(wait.contains(&span.end)));
        }
        if *follows_a_traitor {
            further += took.min(Bounds::FOR_A_FURTHER_LYING_LEADER);
        }
    }
    first + further
}

/// A validator's last terms, each with its leader and how long ago it ended.
fn terms_of(status: &Status) -> Vec<(u64, Option<ValidatorId>, Option<Duration>)> {
    let sitting = status.peers.iter().find(|it| it.in_leader_set).map(|it| it.validator);
    let ended = status.ended_terms.iter();
    let ended = ended.map(|it| (it.term, it.leader, Some(Duration::from_millis(it.ago_ms))));
    ended.chain(status.term.map(|term| (term, sitting, None))).collect()
}

impl World<'_> {
    /// The witness's terms in which an honest validator followed a traitor. One counts only if no
    /// honest validator won its lot, so that a term which liars have stolen or spoilt excuses nothing.
    pub(super) fn lying_terms(&self, witness: ValidatorId) -> Vec<LyingTerm> {
        let Some(process) = &self.hosts[witness.index()].process else { return Vec::new() };
        let running = self.honest().filter_map(|host| host.process.as_ref());
        let accounts = Vec::from_iter(running.flat_map(|it| terms_of(&it.validator.status())));
        let (mut lying, mut began, mut follows_a_traitor) = (Vec::new(), Duration::ZERO, false);
        for (term, _, ago) in terms_of(&process.validator.status()) {
            let mut leaders = accounts.iter().filter(|it| it.0 == term).filter_map(|it| it.1);
            let traitor = leaders.find_map(|leader| self.plan.traitors.get(&leader));
            let ended = ago.map_or(Duration::MAX, |ago| self.agenda.now().saturating_sub(ago));
            if let Some(kind) = traitor
                && self.plan.traitors.contains_key(&self.plan.winner_of(term))
            {
                let could_lie = *kind != Traitor::Mortal;
                lying.push(LyingTerm { span: began..ended, follows_a_traitor, could_lie });
            }
            (began, follows_a_traitor) = (ended, traitor.is_some());
        }
        lying
    }
}

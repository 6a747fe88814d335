//! What the operator is shown of the graph.

use std::collections::VecDeque;

use tidewater_consensus::{Commit, Decision, Reputation, Slot, Verdict, Vertex};
use tidewater_types::{Round, ValidatorId};

use super::Ordering;
use crate::dag::proposer::rejoin::State;
use crate::peers::Peers;
use crate::{Number, Numbers, PeerStatus, Phase, RoundStatus, Status};

const ROUNDS_SHOWN: u64 = 24;
const LARGEST_SHOWN_WITH_PARENTS: usize = 16;

/// What has happened since this start. It is shown, and decides nothing.
#[derive(Default)]
pub(super) struct Tallies {
    pub(super) committed: u64,
    pub(super) skipped: u64,
    pub(super) indirect: u64,
    recent: VecDeque<Decision>,
}

impl Tallies {
    pub(super) fn count(&mut self, commit: &Commit) {
        for decision in &commit.decisions {
            let skipped = decision.verdict == Some(Verdict::Skip);
            self.skipped += u64::from(skipped);
            self.committed += u64::from(!skipped);
            self.indirect += u64::from(!decision.direct);
            let oldest = decision.slot.round - ROUNDS_SHOWN;
            while self.recent.pop_front_if(|shown| shown.slot.round < oldest).is_some() {}
            self.recent.push_back(*decision);
        }
    }
}

impl Ordering {
    pub(crate) fn describe(&self, peers: &Peers, status: &mut Status) {
        let top = self.top();
        let shown = (top - ROUNDS_SHOWN).0 + 1..=top.0 + 1;
        *status = Status {
            phase: self.phase(),
            awaited_peers: Numbers::of(self.awaited_peers(), &self.config.chain),
            awaits_operator: self.awaits_operator(),
            round: top,
            proposed_round: self.proposer.last_round,
            ordered_height: self.orderer.height(),
            parked_bytes: self.intake.parking.bytes(),
            twin_bytes: self.intake.twins.bytes(),
            proposals: self.proposer.proposals,
            proposal_overhead_bytes: self.proposer.proposal_bytes,
            anchors_committed: self.tallies.committed,
            anchors_skipped: self.tallies.skipped,
            anchors_indirect: self.tallies.indirect,
            vertices_fetched: self.intake.fetched,
            peers: self.peer_statuses(peers),
            graph: shown.map(|round| self.round_status(Round(round))).collect(),
            ..std::mem::take(status)
        };
    }

    fn phase(&self) -> Phase {
        match self.rejoin.state() {
            State::Starting(_) | State::Following(_) => Phase::Starting,
            State::Running(_) => Phase::Running,
            State::Forgotten(_) | State::Returning(_) => Phase::Forgotten,
        }
    }

    fn peer_statuses(&self, peers: &Peers) -> Vec<PeerStatus> {
        let (accusations, suspects, leader_set) =
            (self.accusations(peers), self.suspects(peers), self.orderer.leader_set());
        let status = |(id, reputation): (ValidatorId, &Reputation)| PeerStatus {
            validator: Number::of(id, &self.config.chain),
            connected: id == self.config.id || peers.connected().contains(id),
            round: self.intake.graph.latest(id),
            accused: accusations.contains(id),
            suspect: suspects.contains(id),
            in_leader_set: leader_set.contains(id),
            score: reputation.score,
            strikes: reputation.strikes,
            equivocated: peers.convicted().contains(id),
        };
        self.config
            .chain
            .committee()
            .members()
            .zip(self.orderer.reputations())
            .map(status)
            .collect()
    }

    fn round_status(&self, round: Round) -> RoundStatus {
        let (graph, chain) = (&self.intake.graph, &self.config.chain);
        let decided = |skipped: bool| {
            (self.tallies.recent.iter())
                .filter(|d| d.slot.round == round && (d.verdict == Some(Verdict::Skip)) == skipped)
                .map(|decision| Number::of(decision.slot.author, chain))
                .collect()
        };
        let cited = |author| {
            let first = graph.in_slot(Slot { round, author }).next();
            Numbers::of(first.map(Vertex::previous_round).unwrap_or_default(), chain)
        };
        let is_small = graph.committee().size() <= LARGEST_SHOWN_WITH_PARENTS;
        RoundStatus {
            round,
            authors: Numbers::of(graph.authors(round), chain),
            twins: Numbers::of(graph.twinned(round), chain),
            committed: decided(false),
            skipped: decided(true),
            parents: is_small.then(|| graph.authors(round).iter().map(cited).collect()),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_consensus::testing::slot;

    use super::*;

    #[test]
    fn decisions_are_kept_only_while_they_are_shown() {
        let mut tallies = Tallies::default();
        let skip =
            |round| Decision { slot: slot(round, 0), verdict: Some(Verdict::Skip), direct: true };
        tallies.count(&Commit {
            height: Default::default(),
            time: Default::default(),
            decisions: (1..=100).map(skip).collect(),
            vertices: Vec::new(),
            parcels: Vec::new(),
            in_doubt: Vec::new(),
            resume: Default::default(),
        });
        assert_eq!((tallies.skipped, tallies.recent.len() as u64), (100, ROUNDS_SHOWN + 1));
    }
}

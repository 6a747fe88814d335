//! What the operator is shown of the next core.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_ordering::{self as ordering, Commit, Complaint, Core, Standing};
use tidewater_types::{Committee, Round, Slot, ValidatorId, Wire};

use crate::peers::Peers;
use crate::{EndedTerm, PeerStatus, Phase, RoundStatus, Status};

const ROUNDS_SHOWN: u64 = 24;
const TERMS_SHOWN: usize = 16;
const LARGEST_SHOWN_WITH_PARENTS: usize = 16;

/// What has happened since this start. It is shown, and decides nothing.
#[derive(Clone, Default)]
pub(crate) struct Shown {
    pub(super) proposals: u64,
    pub(super) proposal_bytes: u64,
    committed: u64,
    /// Rounds between one committed anchor and the next.
    skipped: u64,
    /// The authors of the latest committed anchors.
    anchors: BTreeMap<Round, ValidatorId>,
    /// The last terms that it left, each with the time at which it did.
    terms: VecDeque<(EndedTerm, Duration)>,
    /// The time of the core's last step.
    pub(super) now: Duration,
}

impl Shown {
    /// Takes the core's last status in a term that it has now left.
    pub(super) fn end_term(&mut self, last: &ordering::Status, now: Duration) {
        if self.terms.len() == TERMS_SHOWN {
            self.terms.pop_front();
        }
        let wish = last.wish.map(Complaint::name);
        self.terms
            .push_back((EndedTerm { term: last.term, leader: last.leader, wish, ago_ms: 0 }, now));
    }

    /// The counts, which go on in the next epoch.
    pub(super) fn counts(&self) -> Self {
        Self { anchors: BTreeMap::new(), ..self.clone() }
    }

    /// Takes a commit, and the round of the anchor before it.
    pub(super) fn count(&mut self, commit: &Commit, before: Round) {
        let round = commit.resume.rank().round;
        self.committed += 1;
        if before > Round(0) {
            self.skipped += round.since(before + 1);
        }
        self.anchors.insert(round, commit.leader);
        self.anchors.retain(|shown, _| *shown + ROUNDS_SHOWN > round);
    }

    fn round(&self, held: &Core, round: Round, committee: Committee) -> RoundStatus {
        let cited = held.vertices(round).map(|it| (it.head.author, it.cites(round - 1)));
        let cited = BTreeMap::from_iter(cited);
        let is_small = committee.size() <= LARGEST_SHOWN_WITH_PARENTS;
        RoundStatus {
            round,
            authors: cited.keys().copied().collect(),
            committed: self.anchors.get(&round).copied().into_iter().collect(),
            parents: is_small.then(|| cited.into_values().collect()),
            ..RoundStatus::default()
        }
    }

    pub(super) fn describe(
        &self,
        held: &Core,
        committee: Committee,
        peers: &Peers,
        status: &mut Status,
    ) {
        let core = held.status();
        let shown = (core.quorum_round - ROUNDS_SHOWN).0 + 1..=core.quorum_round.0 + 1;
        let graph = Vec::from_iter(shown.map(|round| self.round(held, Round(round), committee)));
        let latest = |id| graph.iter().rfind(|shown| shown.authors.contains(id)).map(|it| it.round);
        let me = status.validator;
        let peer = |id| PeerStatus {
            validator: id,
            connected: id == me || peers.connected().contains(id),
            round: latest(id).unwrap_or_default(),
            accused: peers.accused().contains(id),
            suspect: (core.doubted | core.equivocators).contains(id),
            in_leader_set: core.leader == Some(id),
            score: 0,
            strikes: 0,
            equivocated: core.equivocators.contains(id),
        };
        let evidence = held.twins().map(|twins| {
            (Slot { round: twins.first.round, author: twins.first.author }, twins.encode())
        });
        let ended = |&(term, at): &(EndedTerm, Duration)| EndedTerm {
            ago_ms: (self.now - at).as_millis() as u64,
            ..term
        };
        *status = Status {
            phase: match core.standing {
                Standing::Starting => Phase::Starting,
                Standing::Forgotten | Standing::Rejoining => Phase::Forgotten,
                Standing::Voting => Phase::Running,
            },
            round: core.quorum_round,
            term: Some(core.term),
            ended_terms: self.terms.iter().map(ended).collect(),
            proposals: self.proposals,
            proposal_overhead_bytes: self.proposal_bytes,
            anchors_committed: self.committed,
            anchors_skipped: self.skipped,
            vertices_fetched: core.fetched,
            peers: committee.members().map(peer).collect(),
            graph,
            evidence: evidence.collect(),
            ..std::mem::take(status)
        };
    }
}

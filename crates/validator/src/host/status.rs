//! What the operator is shown of the next core.

use std::collections::BTreeMap;

use tidewater_ordering::{Commit, Standing};
use tidewater_types::{Committee, Round, ValidatorId};

use crate::peers::Peers;
use crate::{PeerStatus, Phase, RoundStatus, Status};

const ROUNDS_SHOWN: u64 = 24;

/// What has happened since this start. It is shown, and decides nothing.
pub(super) struct Shown {
    pub(super) proposals: u64,
    pub(super) proposal_bytes: u64,
    committed: u64,
    /// Rounds between one committed anchor and the next.
    skipped: u64,
    /// The ordered vertices of the latest rounds.
    rounds: BTreeMap<Round, RoundStatus>,
    /// The round of each validator's latest ordered vertex.
    latest: Vec<Round>,
}

impl Shown {
    pub(super) fn new(committee: Committee) -> Self {
        Self {
            proposals: 0,
            proposal_bytes: 0,
            committed: 0,
            skipped: 0,
            rounds: BTreeMap::new(),
            latest: vec![Round(0); committee.size()],
        }
    }

    /// Takes a commit, and the round of the anchor before it.
    pub(super) fn count(&mut self, commit: &Commit, before: Round) {
        let round = commit.resume.rank().round;
        self.committed += 1;
        if before > Round(0) {
            self.skipped += round.since(before + 1);
        }
        for vertex in &commit.vertices {
            self.round(vertex.round).authors.insert(vertex.author);
            let latest = &mut self.latest[vertex.author.index()];
            *latest = vertex.round.max(*latest);
        }
        self.round(round).committed.insert(commit.leader);
        self.rounds.retain(|shown, _| *shown + ROUNDS_SHOWN > round);
    }

    fn round(&mut self, round: Round) -> &mut RoundStatus {
        self.rounds.entry(round).or_insert_with(|| RoundStatus { round, ..RoundStatus::default() })
    }

    pub(super) fn describe(
        &self,
        core: &tidewater_ordering::Status,
        peers: &Peers,
        status: &mut Status,
    ) {
        let me = status.validator;
        let peer = |(id, round): (ValidatorId, &Round)| PeerStatus {
            validator: id,
            connected: id == me || peers.connected().contains(id),
            round: *round,
            accused: peers.accused().contains(id),
            suspect: (core.doubted | core.equivocators).contains(id),
            in_leader_set: core.leader == Some(id),
            score: 0,
            strikes: 0,
            equivocated: core.equivocators.contains(id),
        };
        *status = Status {
            phase: match core.standing {
                Standing::Starting => Phase::Starting,
                Standing::Forgotten | Standing::Rejoining => Phase::Forgotten,
                Standing::Voting => Phase::Running,
            },
            round: core.quorum_round,
            term: Some(core.term),
            proposals: self.proposals,
            proposal_overhead_bytes: self.proposal_bytes,
            anchors_committed: self.committed,
            anchors_skipped: self.skipped,
            vertices_fetched: core.fetched,
            peers: (0..).map(ValidatorId).zip(&self.latest).map(peer).collect(),
            graph: self.rounds.values().cloned().collect(),
            ..std::mem::take(status)
        };
    }
}

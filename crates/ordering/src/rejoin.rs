//! The challenge at every start (rules 18 and 19): from which round it is safe to sign, and from
//! which height a validator is current.
//!
//! ```text
//! Starting ── a quorum answers, and the rest have had time ──> Cleared
//!    │ a peer shows a later head of ours                          │ the same
//!    └──────────────> Forgotten <─────────────────────────────────┘
//!                        └── 2f + 1 others answer, and the rounds pass them ──> Cleared
//! ```

use std::cmp::Reverse;
use std::time::Duration;

use tidewater_types::{Committee, Domain, Round, ValidatorId, ValidatorSet};

use crate::certificate::kth_highest;

const CHALLENGE: Domain = Domain::new("tidewater/ordering-challenge");

/// Rule 19's `M`: the lowest round such that `2f + 1` others have answered with it or less.
pub fn answered_round(committee: Committee, answers: impl Iterator<Item = Round>) -> Option<Round> {
    kth_highest(2 * committee.max_faulty() + 1, answers.map(Reverse)).map(|Reverse(round)| round)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    /// The disk looks sound. Once a quorum has answered, this says until when the rest may.
    Starting(Option<Duration>),
    Forgotten,
    Cleared,
}

pub(crate) struct Rejoin {
    committee: Committee,
    pub(crate) stage: Stage,
    pub(crate) challenge: [u8; 8],
    /// The last round that this validator had signed when it started, unless it has forgotten.
    own: Option<Round>,
    answered: ValidatorSet,
    /// The lowest round that each peer has answered with, while sure of it.
    pub(crate) rounds: Vec<Option<Round>>,
}

impl Rejoin {
    pub(crate) fn new(committee: Committee, challenge: [u8; 8], own: Option<Round>) -> Self {
        let stage = if own.is_some() { Stage::Starting(None) } else { Stage::Forgotten };
        let rounds = vec![None; committee.size()];
        Self { committee, stage, challenge, own, answered: ValidatorSet::EMPTY, rounds }
    }

    /// Starts again as forgotten. Earlier answers may predate what was forgotten, so none counts.
    pub(crate) fn forget(&mut self) {
        let digest = CHALLENGE.hash(&self.challenge).0;
        *self = Self::new(self.committee, std::array::from_fn(|at| digest[at]), None);
    }

    /// Takes an answer to the present challenge. Says whether it is the peer's first.
    pub(crate) fn hear(&mut self, peer: ValidatorId, round: Option<Round>) -> bool {
        let known = &mut self.rounds[peer.index()];
        *known = known.iter().copied().chain(round).min();
        self.answered.insert(peer)
    }

    /// `M`: a round that an honest member of every quorum had not passed at this start. More
    /// answers can only lower it.
    pub(crate) fn bound(&self) -> Option<Round> {
        let answers = self.rounds.iter().flatten().copied();
        let Some(own) = self.own else { return answered_round(self.committee, answers) };
        let answers = answers.chain([own]).map(Reverse);
        Some(kth_highest(self.committee.quorum(), answers)?.0.max(own))
    }

    /// Clears a validator whose disk looks sound. An old image looks sound too, and the quickest
    /// quorum may be as old, so the others get a while to show a later head.
    pub(crate) fn try_clear(&mut self, now: Duration, patience: Duration) -> bool {
        let Stage::Starting(until) = self.stage else { return false };
        let heard = self.answered.len() + 1;
        if heard >= self.committee.quorum() {
            let until = until.unwrap_or(now + patience);
            let is_done = heard == self.committee.size() || now >= until;
            self.stage = if is_done { Stage::Cleared } else { Stage::Starting(Some(until)) };
        }
        self.stage == Stage::Cleared
    }
}

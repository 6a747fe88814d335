//! Which validators are **convicted**: proved to have signed twins, and not long ago.
//!
//! Honest validators must agree on this, or those who still cite a liar would force the rest onto the
//! slow path in every round. So only a proof that anyone can check convicts, every new proof is passed
//! on, and how long it counts is a function of its round alone. So an expired proof is still
//! expired after a restart. A conviction ends because an honest validator that has been started on an
//! old copy of its disk can sign twins once. [The evidence](crate::evidence) stays.

use tidewater_consensus::Equivocation;
use tidewater_types::{Committee, Round, ValidatorId, ValidatorSet};

/// Rounds are divided into periods of this length. A proof counts during the period of its own round
/// and the next, which is two to four minutes across the world.
pub const CONVICTION_PERIOD_ROUNDS: u64 = 1024;

/// A conviction is **fresh** until the graph has grown by more than this many rounds. A proof takes
/// about one to reach everyone, and we cite what a peer has signed meanwhile in the next.
const FRESH_ROUNDS: u64 = 2;

fn period(round: Round) -> u64 {
    round.0 / CONVICTION_PERIOD_ROUNDS
}

pub(crate) struct Convictions {
    /// The latest proof against each validator.
    proofs: Vec<Option<Equivocation>>,
    /// The period that the graph has reached.
    period: u64,
    convicted: ValidatorSet,
    /// The highest round that the graph has reached, and what that was at each fresh conviction.
    top: Round,
    fresh: Vec<(ValidatorId, Round)>,
    /// Those whose proofs have yet to be passed on.
    unsent: ValidatorSet,
    /// Those whose proofs have yet to be put in evidence.
    unfiled: ValidatorSet,
}

impl Convictions {
    pub(super) fn new(committee: Committee) -> Self {
        let (convicted, top, fresh, unsent, unfiled) = Default::default();
        let proofs = vec![None; committee.size()];
        Self { proofs, period: 0, convicted, top, fresh, unsent, unfiled }
    }

    /// The convicts whom a peer may have cited in good faith, in a vertex that we have yet to cite.
    pub(crate) fn fresh(&self) -> ValidatorSet {
        self.fresh.iter().map(|(id, _)| *id).collect()
    }

    pub(super) fn convicted(&self) -> ValidatorSet {
        self.convicted
    }

    /// The latest proof against `id`, even if it no longer counts.
    fn proof(&self, id: ValidatorId) -> Option<&Equivocation> {
        self.proofs[id.index()].as_ref()
    }

    /// Whether a proof against `author` in `round` would lengthen its conviction. Within one period
    /// that is true at most three times for an author (of a proof from the previous period, the present
    /// one and a later one), which bounds the proofs that a liar can have checked and passed on.
    pub(crate) fn is_news(&self, author: ValidatorId, round: Round) -> bool {
        let held = self.proof(author).map(|proof| period(proof.slot().round));
        period(round) + 1 >= self.period
            && held.is_none_or(|held| held < period(round) && held <= self.period)
    }

    /// Takes a proof that is true, and is news.
    pub(crate) fn add(&mut self, proof: Equivocation) {
        let slot = proof.slot();
        assert!(self.is_news(slot.author, slot.round), "an old proof convicts nobody");
        if self.convicted.insert(slot.author) {
            self.fresh.push((slot.author, self.top));
        }
        self.unsent.insert(slot.author);
        self.unfiled.insert(slot.author);
        self.proofs[slot.author.index()] = Some(proof);
    }

    /// Ends the convictions that have run their time when the graph has reached `top`. The rest are
    /// passed on again, since a peer that held one proof of a later period may have passed over another.
    pub(crate) fn advance(&mut self, top: Round) {
        self.top = top;
        self.fresh.retain(|(_, since)| top <= *since + FRESH_ROUNDS);
        if period(top) > self.period {
            self.period = period(top);
            let counts = |proof: &&Equivocation| period(proof.slot().round) + 1 >= self.period;
            let proofs = self.proofs.iter().flatten().filter(counts);
            self.convicted = proofs.map(|proof| proof.slot().author).collect();
            self.unsent = self.convicted;
        }
    }

    /// Every proof that counts.
    pub(crate) fn in_force(&self) -> Vec<Equivocation> {
        self.against(self.convicted)
    }

    /// The proofs that everyone should now be sent.
    pub(crate) fn take_unsent(&mut self) -> Vec<Equivocation> {
        let unsent = std::mem::take(&mut self.unsent);
        self.against(unsent)
    }

    /// The proofs that have come since the last call.
    pub(crate) fn take_unfiled(&mut self) -> Vec<Equivocation> {
        let unfiled = std::mem::take(&mut self.unfiled);
        self.against(unfiled)
    }

    fn against(&self, liars: ValidatorSet) -> Vec<Equivocation> {
        liars.iter().filter_map(|id| self.proof(id).cloned()).collect()
    }
}

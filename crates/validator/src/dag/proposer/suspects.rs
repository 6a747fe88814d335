//! Which authors a validator would rather not cite, because its peers would have to fetch their vertices.
//!
//! A liar that shows a vertex to one honest validator, and has it cited, makes everybody else wait for a
//! fetch (*pull induction*). That validator cannot see it for itself. So each vertex names the authors
//! whom its own author **accuses** of being late or silent, and one that too many accuse is a **suspect**.
//!
//! This only saves time. The limit on what such a liar can cost is [bounded history](crate::dag::bounded).

use tidewater_types::{Committee, Round, ValidatorSet};

use tidewater_consensus::{Acknowledgements, Vertex};

/// An accusation counts for this many rounds, so that those of a validator that has crashed expire.
/// Suspicion lasts equally long, so that liars cannot switch it on and off faster than their vertices
/// spread.
const ACCUSATION_ROUNDS: u64 = 6;

/// How many accusers make a suspect.
///
/// Liars can accuse anyone, and now and then a lost packet makes one honest validator accuse another.
/// With a threshold of `f + 1`, one such loss would make an honest validator a suspect, so there is a
/// margin of `f / 4`.
pub fn accusers_of_a_suspect(committee: Committee) -> usize {
    committee.one_honest() + committee.max_faulty() / 4
}

/// What the history of our own vertices says of the other validators.
pub(crate) struct Suspects {
    committee: Committee,
    /// The acknowledgements in the history of our latest vertex.
    pub(crate) acks: Acknowledgements,
    /// Each author's latest accusations in that history, with their round. Peers must accept that
    /// history to accept our vertex, so liars cannot show these accusations to us alone.
    accusations: Vec<(Round, ValidatorSet)>,
    /// Until which round each validator is a suspect.
    suspect_until: Vec<Round>,
}

impl Suspects {
    pub(crate) fn new(committee: Committee) -> Self {
        let size = committee.size();
        let (accusations, suspect_until) =
            (vec![Default::default(); size], vec![Default::default(); size]);
        Self { committee, acks: Acknowledgements::new(committee), accusations, suspect_until }
    }

    /// Whom too many have lately accused, as of `round`.
    pub(crate) fn suspects(&self, round: Round) -> ValidatorSet {
        self.committee.members().filter(|id| self.suspect_until[id.index()] > round).collect()
    }

    /// Takes what our vertex of `round` has brought into our history.
    pub(crate) fn learn(&mut self, added: &[&Vertex], round: Round, collected: Round) {
        self.acks.collect(collected);
        for vertex in added {
            self.acks.add(vertex, collected);
            let latest = &mut self.accusations[vertex.author().index()];
            if vertex.round() > latest.0 {
                *latest = (vertex.round(), vertex.accused());
            }
        }
        let mut accusers = vec![0; self.committee.size()];
        let current = self.accusations.iter().filter(|(at, _)| *at + ACCUSATION_ROUNDS > round);
        for accused in current.flat_map(|(_, accusations)| accusations.iter()) {
            accusers[accused.index()] += 1;
        }
        for (until, accusers) in self.suspect_until.iter_mut().zip(accusers) {
            if accusers >= accusers_of_a_suspect(self.committee) {
                *until = round + ACCUSATION_ROUNDS;
            }
        }
    }
}

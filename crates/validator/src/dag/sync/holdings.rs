//! A summary of the vertices that we hold, sent with a fetch so that the peer can return a whole
//! missing history in one answer.
//!
//! Asking for parents level by level costs a round trip for each, and a liar can withhold a chain of
//! its vertices that reaches down to the collection round.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::protocol::{MAX_LAYERS, MAX_VALIDATORS};
use tidewater_types::{DecodeError, Digest, Protocol, Reader, Round, ValidatorSet, Wire};

use super::intake::{MAX_UNCERTIFIED_ROUNDS, ROUNDS_FOR_A_LONG_STALL, rounds_for_liars};
use tidewater_consensus::{Citation, Graph, Hint, Slot};

/// Every uncollected round that a graph can hold.
const MAX_ROUNDS: u64 = Protocol::MAX_COLLECTION_DEPTH
    + MAX_UNCERTIFIED_ROUNDS
    + ROUNDS_FOR_A_LONG_STALL
    + rounds_for_liars(MAX_VALIDATORS)
    + 1;

/// The filled slots of a graph's latest rounds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holdings {
    /// Nothing at or below this round is wanted.
    floor: Round,
    /// The rounds above it, upwards.
    rounds: Vec<ValidatorSet>,
    /// For each round in which a layer's digest did not match: the digest of each author's first vertex
    /// here, in order of author. The peer finds from these which twins we lack.
    firsts: Vec<Firsts>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Firsts(Round, Vec<Digest>);

impl Holdings {
    /// What `graph` holds, with every digest listed for the lowest of the `disputed` rounds.
    pub fn of(graph: &Graph, disputed: &BTreeSet<Round>) -> Self {
        let last = graph.top() + 1;
        let floor = graph.collected().max(last - MAX_ROUNDS);
        let rounds = (floor.0 + 1..=last.0).map(|round| graph.authors(Round(round))).collect();
        let firsts = (disputed.iter().filter(|round| **round > floor).take(MAX_LAYERS))
            .map(|round| Firsts(*round, graph.first_digests(*round)))
            .collect();
        Self { floor, rounds, firsts }
    }

    /// Wants all of the rounds above `floor`, and nothing else.
    pub(super) fn up_to(floor: Round) -> Self {
        Self { floor, rounds: vec![ValidatorSet::EMPTY], firsts: Vec::new() }
    }

    /// Lists those of the `cited` twins that `graph` holds in place of their slots' first vertices,
    /// so that they are not sent again.
    pub(crate) fn with_twins(mut self, graph: &Graph, cited: &[Hint]) -> Self {
        for Firsts(round, digests) in &mut self.firsts {
            let held =
                cited.iter().filter(|it| it.slot.round == *round && graph.get(**it).is_some());
            let held = BTreeMap::from_iter(held.map(|it| (it.slot.author, it.digest)));
            for (author, digest) in graph.authors(*round).iter().zip(digests) {
                *digest = held.get(&author).copied().unwrap_or(*digest);
            }
        }
        self
    }

    /// The holder's highest round that has a quorum.
    pub fn top(&self) -> Round {
        self.floor + self.rounds.len() as u64 - 1
    }

    /// Whether the slot is empty there, and wanted.
    pub fn lacks(&self, slot: Slot) -> bool {
        slot.round > self.floor && !self.authors(slot.round).contains(slot.author)
    }

    /// Whether the holder still needs anything of `round`.
    pub(crate) fn wants(&self, round: Round) -> bool {
        round > self.floor
    }

    /// Whether the asker has listed the digests of any round, because a vertex cites a twin that it
    /// lacks.
    pub(crate) fn is_disputed(&self) -> bool {
        !self.firsts.is_empty()
    }

    /// The authors of those parents of an accepted vertex that are twins of what the holder has first.
    pub fn differing(&self, graph: &Graph, of: Citation) -> ValidatorSet {
        let mut differing = ValidatorSet::default();
        for Firsts(round, digests) in &self.firsts {
            let theirs: Vec<_> = self.authors(*round).iter().zip(digests).collect();
            for parent in graph.parents(of, *round) {
                let at = theirs.binary_search_by_key(&parent.author(), |(author, _)| *author);
                if at.is_ok_and(|at| *theirs[at].1 != parent.digest()) {
                    differing.insert(parent.author());
                }
            }
        }
        differing
    }

    /// Whether the holder has listed a twin of this vertex as the first in its slot.
    pub(crate) fn has_another_first(&self, Citation { slot, digest }: Citation) -> bool {
        let listed = self.firsts.iter().find(|Firsts(round, _)| *round == slot.round);
        listed.is_some_and(|Firsts(round, digests)| {
            let mut theirs = self.authors(*round).iter().zip(digests);
            theirs.any(|(author, first)| author == slot.author && *first != digest)
        })
    }

    pub(super) fn authors(&self, round: Round) -> ValidatorSet {
        let above = round.since(self.floor).checked_sub(1).and_then(|at| usize::try_from(at).ok());
        above.and_then(|above| self.rounds.get(above)).copied().unwrap_or_default()
    }
}

impl Wire for Holdings {
    fn put(&self, out: &mut Vec<u8>) {
        self.floor.put(out);
        self.rounds.put(out);
        self.firsts.put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            floor: reader.take()?,
            rounds: reader.list(MAX_ROUNDS as usize, "number of rounds")?,
            firsts: reader.list(MAX_LAYERS, "number of disputed rounds")?,
        })
    }
}

impl Wire for Firsts {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
        self.1.put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self(reader.take()?, reader.list(MAX_VALIDATORS, "number of digests")?))
    }
}

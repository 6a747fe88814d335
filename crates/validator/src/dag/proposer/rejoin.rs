//! Crash recovery without equivocation: deciding, at every start, from which round it is safe to sign.
//!
//! A validator cannot tell a restored old disk from a current one, so it asks its peers. If nobody in a
//! quorum has seen a later vertex of its own than its disk has, it goes on from its disk. Otherwise it
//! has **forgotten** what it signed, and must find a round above all of that.
//!
//! Suppose that it last signed in round `r`. It then held vertices of a quorum in `r - 1`, and any
//! `2f + 1` other validators include an honest member of that quorum: at most `f` are outside it, and at
//! most `f` lie. So the latest vertex among that many answers is in round `r - 1` or later, and two
//! rounds above that is above `r`.
//!
//! A vertex that was signed after this start says as much as an answer. So liars that do not answer can keep
//! this validator out only by signing nothing, and then the others are too few to go on without it.

use std::collections::BTreeMap;

use tidewater_consensus::{Citation, Graph, Slot};
use tidewater_types::{Committee, Round, ValidatorId, ValidatorSet};

/// One peer's answer to this start's challenge.
#[derive(Clone, Copy)]
pub(crate) struct Answer {
    /// Or may have: it is still starting.
    pub(crate) forgotten: bool,
    pub(crate) latest: Option<Citation>,
}

pub(crate) struct Rejoin {
    committee: Committee,
    /// True from finding out until a new vertex is sent.
    forgotten: bool,
    /// The highest round in which we know that we have signed, or must assume that we have.
    accounted_for: Round,
    answers: BTreeMap<ValidatorId, Answer>,
    /// Those whose answer is a vertex in the graph, which nothing that they say takes back.
    shown: ValidatorSet,
    cleared: bool,
}

impl Rejoin {
    /// `last_signed` is what the disk says, or `None` if it has forgotten.
    pub(crate) fn new(committee: Committee, last_signed: Option<Round>) -> Self {
        Self {
            committee,
            forgotten: last_signed.is_none(),
            accounted_for: last_signed.unwrap_or_default(),
            answers: BTreeMap::new(),
            shown: ValidatorSet::default(),
            cleared: false,
        }
    }

    pub(crate) fn is_cleared(&self) -> bool {
        self.cleared
    }

    pub(crate) fn has_forgotten(&self) -> bool {
        self.forgotten
    }

    /// The peers whose answers count so far. The rest are challenged again.
    pub(crate) fn counted(&self, graph: &Graph) -> ValidatorSet {
        self.countable(graph).map(|(peer, _)| peer).collect()
    }

    pub(crate) fn answered(&mut self, peer: ValidatorId, answer: Answer) {
        if !self.shown.contains(peer) {
            self.answers.insert(peer, answer);
        }
    }

    /// Takes a peer's latest vertex for its answer, if it has given none that counts and the vertex was signed after
    /// this start. That is so if it cites `f + 1` vertices that their authors had not yet sent when they answered.
    pub(crate) fn read_answers_in(&mut self, graph: &Graph, me: ValidatorId) {
        if self.cleared || !self.forgotten {
            return;
        }
        let counted = self.counted(graph);
        for author in self.committee.members().filter(|id| *id != me && !counted.contains(*id)) {
            let round = graph.latest(author);
            let Some(vertex) = graph.in_slot(Slot { round, author }).next() else { continue };
            let is_later = |peer: &ValidatorId| {
                let answer = self.answers.get(peer).filter(|answer| !answer.forgotten);
                answer.is_some_and(|it| it.latest.is_none_or(|it| it.slot.round < round - 1))
            };
            let later = vertex.previous_round().iter().filter(is_later).count();
            if later >= self.committee.one_honest() {
                self.answered(author, Answer { forgotten: false, latest: Some(vertex.citation()) });
                self.shown.insert(author);
            }
        }
    }

    /// Whether a vertex of our own in `round` would show that we have forgotten some.
    pub(crate) fn is_news(&self, round: Round) -> bool {
        round > self.accounted_for
    }

    /// Takes such a vertex. Nothing more may be signed until the validator is cleared again.
    pub(crate) fn forget(&mut self, round: Round) {
        self.accounted_for = round;
        self.forgotten = true;
        self.cleared = false;
    }

    pub(crate) fn signed(&mut self, round: Round) {
        self.accounted_for = self.accounted_for.max(round);
    }

    /// Only once its new vertex is sent can a validator that forgot give a true answer again.
    pub(crate) fn sent(&mut self, round: Round) {
        self.forgotten &= round < self.accounted_for;
    }

    /// The lowest round that may be signed, at the moment that this becomes known.
    pub(crate) fn try_clear(&mut self, graph: &Graph) -> Option<Round> {
        if !self.may_clear(graph) {
            return None;
        }
        if self.forgotten {
            let latest = self.countable(graph).filter_map(|(_, answer)| answer.latest);
            let highest = latest.map(|vertex| vertex.slot.round).max().unwrap_or_default();
            self.accounted_for = self.accounted_for.max(highest + 1);
        }
        self.cleared = true;
        Some(self.accounted_for + 1)
    }

    /// Does without answers. Only for one that was cleared in an earlier epoch until just now.
    pub(crate) fn carry_on(&mut self) {
        assert!(!self.forgotten && self.accounted_for == Round(0), "it has signed nothing");
        self.cleared = true;
    }

    /// Whether it is not yet cleared, and has the answers that it cannot do without.
    pub(crate) fn may_clear(&self, graph: &Graph) -> bool {
        !self.cleared && self.countable(graph).count() >= self.answers_needed()
    }

    fn answers_needed(&self) -> usize {
        let rest_of_a_quorum = self.committee.quorum() - 1;
        if self.forgotten {
            // When `n = 3f + 1` the rest of a quorum may be `f` liars and `f` who have seen nothing.
            rest_of_a_quorum.max(2 * self.committee.max_faulty() + 1)
        } else {
            rest_of_a_quorum
        }
    }

    /// The answers that count. If we have forgotten, an answer counts only once the vertex in it is
    /// accepted or its round is collected, which shows that the chain has reached that round. Otherwise
    /// one liar could name a far round and keep this validator from ever signing.
    fn countable(&self, graph: &Graph) -> impl Iterator<Item = (ValidatorId, Answer)> {
        let is_real = |vertex: Citation| {
            vertex.slot.round <= graph.collected() || graph.get(vertex).is_some()
        };
        let counts = move |answer: &Answer| {
            let is_believed = !answer.forgotten && answer.latest.is_none_or(is_real);
            is_believed || !self.forgotten
        };
        self.answers
            .iter()
            .filter(move |(_, answer)| counts(answer))
            .map(|(id, answer)| (*id, *answer))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Seven validators, with everything up to round 50 collected.
    fn graph() -> Graph {
        let mut graph = Graph::new(Committee::of(7));
        graph.collect(Round(50));
        graph
    }

    /// Gives one peer's answer, and returns the floor if that clears the validator.
    fn answer(rejoin: &mut Rejoin, peer: u16, round: u64, forgotten: bool) -> Option<u64> {
        let slot = Slot { round: Round(round), author: ValidatorId(peer) };
        let latest = Some(Citation { slot, digest: Default::default() });
        rejoin.answered(ValidatorId(peer), Answer { forgotten, latest });
        rejoin.try_clear(&graph()).map(|floor| floor.0)
    }

    fn starting(last_signed: Option<u64>) -> Rejoin {
        Rejoin::new(Committee::of(7), last_signed.map(Round))
    }

    #[test]
    fn an_intact_validator_goes_on_from_its_disk_once_a_quorum_of_distinct_peers_has_answered() {
        let mut rejoin = starting(Some(10));
        let floors = [1, 2, 3, 3, 4, 5].map(|peer| answer(&mut rejoin, peer, 9999, true));
        assert_eq!(floors, [None, None, None, None, Some(11), None]);
    }

    #[test]
    fn one_that_has_forgotten_counts_neither_invented_rounds_nor_forgotten_peers() {
        let mut rejoin = starting(None);
        assert_eq!(answer(&mut rejoin, 1, 9999, false), None);
        assert_eq!(answer(&mut rejoin, 2, 50, true), None);
        let floors =
            [3, 4, 5, 6].map(|peer| answer(&mut rejoin, peer, 46 - u64::from(peer), false));
        assert_eq!(floors, [None; 4]);
        assert_eq!(answer(&mut rejoin, 2, 30, false), Some(45));
    }

    #[test]
    fn a_later_vertex_of_its_own_stops_it_until_it_has_sent_one_above_that() {
        let mut rejoin = starting(Some(10));
        assert_eq!((1..=4).find_map(|peer| answer(&mut rejoin, peer, 20, false)), Some(11));
        rejoin.signed(Round(11));
        assert!(!rejoin.is_news(Round(11)) && rejoin.is_news(Round(30)));

        rejoin.forget(Round(30));
        rejoin.sent(Round(11));
        assert!(rejoin.has_forgotten() && !rejoin.is_cleared());
        assert_eq!(rejoin.try_clear(&graph()), None);
        assert_eq!(answer(&mut rejoin, 5, 20, false), Some(31));
        rejoin.signed(Round(31));
        assert!(rejoin.has_forgotten());
        rejoin.sent(Round(31));
        assert!(!rejoin.has_forgotten());
    }
}

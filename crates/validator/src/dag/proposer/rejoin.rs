//! Crash recovery without equivocation: deciding, at every start, from which round it is safe to
//! sign.
//!
//! A validator cannot tell a restored old disk from a current one, so it challenges its peers. If
//! nobody in a quorum has seen a later vertex of its own than its disk has, it goes on from its
//! disk. Otherwise it has **forgotten** what it signed, and must find a round above all of that.
//!
//! ```text
//!                                Overtaken              Sent
//!                              ┌───────────▶ Following ────────────┐
//!                              │                                   │
//!  the disk says               │        Cleared, or CarriedOn      ▼
//!  what it last signed ───▶ Starting ───────────────────────────▶ Running ◀─┐ Signed,
//!                              │                                   │ ▲ └────┘ Sent
//!                       SawOwn │   ┌───────────── SawOwn ──────────┘ │ Sent
//!                              ▼   ▼            Cleared              │
//!  the disk is empty, ────▶ Forgotten ──────────────────────────▶ Returning ◀─┐ Signed
//!  or says "forgotten"        ▲   │   ◀──────────────────────────     └───────┘
//!                             └───┘ SawOwn       SawOwn
//! ```
//!
//! | [`State`]   | Signs | Answers "forgotten" | Is cleared by                                    |
//! | ----------- | ----- | ------------------- | ------------------------------------------------ |
//! | `Starting`  | no    | yes                 | any answers from the rest of a quorum            |
//! | `Running`   | yes   | no                  |                                                  |
//! | `Following` | yes   | yes                 |                                                  |
//! | `Forgotten` | no    | yes                 | as many, and `2f + 1`, from peers that are sure  |
//! | `Returning` | yes   | yes                 |                                                  |
//!
//! [`State::next`] is the only way from one to another. Enough answers are necessary for `Cleared`,
//! and `dag/ordering/start.rs` has what else it waits for.
//!
//! Invariant: the round that is accounted for never falls, and each vertex is signed above it.
//!
//! Why `2f + 1` answers give a safe round: suppose that the validator last signed in round `r`. It
//! then held vertices of a quorum in `r - 1`, and any `2f + 1` other validators include an honest
//! member of that quorum: at most `f` are outside it, and at most `f` lie. So the latest vertex
//! among that many answers is in round `r - 1` or later, and two rounds above that is above `r`.
//!
//! A validator is **overtaken** once it has ordered an anchor as high as the latest vertices in the
//! answers of a whole quorum of running peers. It signs two rounds above its last anchor or higher,
//! so by the same argument it then signs no twin, however old its disk is.
//!
//! A vertex that was signed after this start says as much as an answer. So liars that do not answer
//! can keep this validator out only by signing nothing, and then the others are too few to go on
//! without it.

use std::collections::BTreeMap;

use tidewater_consensus::{Citation, Graph, Slot};
use tidewater_types::{Committee, Round, ValidatorId, ValidatorSet};

/// What a validator knows of its own vertices in this epoch.
///
/// Each state has the round that is **accounted for**: the highest in which the validator is known
/// to have signed, or must be assumed to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum State {
    /// The disk gives the round of the last vertex, but may be an old image.
    Starting(Round),
    /// The validator signs, and knows its last vertex.
    Running(Round),
    /// It was overtaken, and has not waited for every peer that might know its disk to be old. So
    /// its last vertex may be too low, and no peer may count its answer until it has sent another.
    Following(Round),
    /// The disk is empty or old. The validator may have signed in any round that the chain has
    /// reached, and the round is only that of the latest such vertex that it has seen.
    Forgotten(Round),
    /// The validator signs above all that it may have forgotten, but has sent no such vertex yet.
    /// Its last vertex on disk is still too low, so no peer may count its answer.
    Returning(Round),
}

#[derive(Clone, Copy, Debug)]
enum Event {
    /// Enough answers count, and `highest` is the round of the latest vertex in them.
    Cleared { highest: Round },
    /// Enough answers count, and the validator [is overtaken](Rejoin::is_overtaken).
    Overtaken,
    /// The validator was cleared in the epoch before, so it cannot have been in this one.
    CarriedOn,
    /// It has signed a vertex in this round.
    Signed(Round),
    /// That vertex is on disk, and has been sent.
    Sent(Round),
    /// A peer has shown a vertex of its own in this round, which is not accounted for.
    SawOwn(Round),
}

impl State {
    /// The state after `event`.
    ///
    /// Panics on an event that the state does not allow. No peer can cause one, and to go on could
    /// be to sign twice in a round.
    fn next(self, event: Event) -> Self {
        use Event::{CarriedOn, Cleared, Overtaken, SawOwn, Sent, Signed};
        use State::{Following, Forgotten, Returning, Running, Starting};

        let next = match (self, event) {
            (Starting(last), Cleared { .. }) => Running(last),
            (Starting(last), Overtaken) => Following(last),
            (Starting(Round(0)), CarriedOn) => Running(Round(0)),
            // The forgotten vertex may be one round above the latest in the answers.
            (Forgotten(seen), Cleared { highest }) => Returning(seen.max(highest + 1)),
            (Running(last), Signed(round)) if round > last => Running(round),
            (Following(last), Signed(round)) if round > last => Following(round),
            (Returning(last), Signed(round)) if round > last => Returning(round),
            (Running(last) | Following(last) | Returning(last), Sent(round)) if round == last => {
                Running(last)
            }
            // A vertex from before `SawOwn` says nothing of what was forgotten.
            (Forgotten(last) | Returning(last), Sent(round)) if round < last => self,
            // Even `Running` is not final: the quorum that cleared an old image may have been old
            // images too, and a slower peer shows the proof afterwards.
            (_, SawOwn(round)) if round > self.accounted_for() => Forgotten(round),
            _ => panic!("{event:?} cannot happen to a validator that is {self:?}"),
        };
        debug_assert!(next.accounted_for() >= self.accounted_for());
        next
    }

    fn accounted_for(self) -> Round {
        let (Self::Starting(round)
        | Self::Running(round)
        | Self::Following(round)
        | Self::Forgotten(round)
        | Self::Returning(round)) = self;
        round
    }
}

/// One peer's answer to this start's challenge.
#[derive(Clone, Copy)]
pub(crate) struct Answer {
    /// True if the peer has lost its record of what it signed, or is still checking: it is in any
    /// state but [`State::Running`].
    pub(crate) forgotten: bool,
    /// The last vertex that the peer has sent.
    pub(crate) latest: Option<Citation>,
}

/// A validator's [`State`], and the answers that can clear it to sign.
pub(crate) struct Rejoin {
    committee: Committee,
    state: State,
    answers: BTreeMap<ValidatorId, Answer>,
    /// The peers whose answer was read from the graph. Nothing that they say later replaces it.
    shown: ValidatorSet,
}

impl Rejoin {
    /// `last_signed` is what the disk says, or `None` if it has forgotten.
    pub(crate) fn new(committee: Committee, last_signed: Option<Round>) -> Self {
        let state = last_signed.map_or(State::Forgotten(Round(0)), State::Starting);
        Self { committee, state, answers: BTreeMap::new(), shown: ValidatorSet::EMPTY }
    }

    pub(crate) fn state(&self) -> State {
        self.state
    }

    /// Whether the validator knows from which round it is safe to sign.
    pub(crate) fn is_cleared(&self) -> bool {
        matches!(self.state, State::Running(_) | State::Following(_) | State::Returning(_))
    }

    /// True from when the disk is found to be empty or old, until a new vertex is sent.
    pub(crate) fn has_forgotten(&self) -> bool {
        matches!(self.state, State::Forgotten(_) | State::Returning(_))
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

    /// Takes a peer's latest vertex for its answer, if the peer has given none that counts and the
    /// vertex was signed after this start. That is so if it cites `f + 1` vertices that their
    /// authors had not yet sent when they answered, since one of those authors is honest.
    pub(crate) fn read_answers_in(&mut self, graph: &Graph, me: ValidatorId) {
        if !matches!(self.state, State::Forgotten(_)) {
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
        round > self.state.accounted_for()
    }

    /// Takes a vertex that [is news](Self::is_news). Nothing more may be signed until the validator
    /// is cleared again.
    pub(crate) fn forget(&mut self, round: Round) {
        self.state = self.state.next(Event::SawOwn(round));
    }

    pub(crate) fn signed(&mut self, round: Round) {
        self.state = self.state.next(Event::Signed(round));
    }

    pub(crate) fn sent(&mut self, round: Round) {
        self.state = self.state.next(Event::Sent(round));
    }

    /// Clears the validator if it [may be](Self::may_clear), and returns the lowest round in which
    /// it may then sign.
    pub(crate) fn try_clear(&mut self, graph: &Graph) -> Option<Round> {
        if !self.may_clear(graph) {
            return None;
        }
        let latest = self.countable(graph).filter_map(|(_, answer)| answer.latest);
        let highest = latest.map(|vertex| vertex.slot.round).max().unwrap_or_default();
        self.state = self.state.next(Event::Cleared { highest });
        Some(self.state.accounted_for() + 1)
    }

    /// Whether a quorum of running peers has gone on without this validator, whose last ordered
    /// anchor is of the round `decided`. A liar that names a far round only fails to count.
    pub(crate) fn is_overtaken(&self, decided: Round) -> bool {
        let is_passed = |answer: &&Answer| {
            !answer.forgotten && answer.latest.is_none_or(|it| it.slot.round <= decided)
        };
        decided > self.state.accounted_for()
            && self.answers.values().filter(is_passed).count() >= self.committee.quorum()
    }

    /// As [`Self::try_clear`], for a validator that [is overtaken](Self::is_overtaken).
    pub(crate) fn try_follow(&mut self, graph: &Graph) -> Option<Round> {
        if !matches!(self.state, State::Starting(_)) {
            return self.try_clear(graph);
        }
        self.state = self.state.next(Event::Overtaken);
        Some(self.state.accounted_for() + 1)
    }

    /// Clears the validator without answers, as it enters an epoch from one in which it was
    /// cleared.
    pub(crate) fn carry_on(&mut self) {
        self.state = self.state.next(Event::CarriedOn);
    }

    /// Whether the validator is not yet cleared, and enough answers count.
    pub(crate) fn may_clear(&self, graph: &Graph) -> bool {
        !self.is_cleared() && self.countable(graph).count() >= self.answers_needed()
    }

    fn answers_needed(&self) -> usize {
        let rest_of_a_quorum = self.committee.quorum() - 1;
        if self.has_forgotten() {
            // When `n = 3f + 1` the rest of a quorum may be `f` liars and `f` who have seen
            // nothing.
            rest_of_a_quorum.max(2 * self.committee.max_faulty() + 1)
        } else {
            rest_of_a_quorum
        }
    }

    /// The answers that count. If we have forgotten, an answer counts only once the vertex in it is
    /// accepted or its round is collected, which shows that the chain has reached that round.
    /// Otherwise one liar could name a far round and keep this validator from ever signing.
    fn countable(&self, graph: &Graph) -> impl Iterator<Item = (ValidatorId, Answer)> {
        let is_real = |vertex: Citation| {
            vertex.slot.round <= graph.collected() || graph.get(vertex).is_some()
        };
        let counts = move |answer: &Answer| {
            let is_believed = !answer.forgotten && answer.latest.is_none_or(is_real);
            // While `Starting`, an answer need only show that the peer knows no later vertex of
            // ours. One from a peer that is starting too must count, or a restart of all would
            // never end.
            is_believed || !self.has_forgotten()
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
    fn no_state_lets_a_round_be_signed_twice_or_before_it_is_cleared() {
        let signs = |state: State, round| {
            std::panic::catch_unwind(|| state.next(Event::Signed(Round(round)))).is_ok()
        };
        for (state, is_cleared) in [
            (State::Starting(Round(10)), false),
            (State::Running(Round(10)), true),
            (State::Following(Round(10)), true),
            (State::Forgotten(Round(10)), false),
            (State::Returning(Round(10)), true),
        ] {
            assert_eq!([9, 10, 11].map(|round| signs(state, round)), [false, false, is_cleared]);
            assert_eq!(state.next(Event::SawOwn(Round(11))), State::Forgotten(Round(11)));
        }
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
    fn only_a_whole_quorum_of_running_peers_whose_rounds_are_decided_overtakes_it() {
        let mut rejoin = starting(Some(10));
        for (peer, round, forgotten) in
            [(1, 20, false), (2, 21, false), (3, 22, false), (4, 8, false), (5, 9, true)]
        {
            answer(&mut rejoin, peer, round, forgotten);
        }
        assert!(!rejoin.is_overtaken(Round(40)));
        answer(&mut rejoin, 6, 9999, false);
        assert!(!rejoin.is_overtaken(Round(40)));
        answer(&mut rejoin, 5, 23, false);
        assert_eq!([22, 23].map(|round| rejoin.is_overtaken(Round(round))), [false, true]);

        // Peers that are behind its own disk have not gone on without it.
        (1..=6).for_each(|peer| _ = answer(&mut rejoin, peer, 8, false));
        assert_eq!([10, 11].map(|round| rejoin.is_overtaken(Round(round))), [false, true]);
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

//! Changing epoch: what a validator believes of its own vertices in each graph is true, and the chain
//! outlives its leavers.
//!
//! The first model keeps its log with the real [`Memories`]. It checks the premise of `coming_back`, which
//! shows that a validator signs no twin if it either remembers its last vertex or knows that it does not.

use std::hash::{Hash, Hasher};
use std::sync::LazyLock;

use stateright::{Model, Property};
use tidewater_consensus::testing::{Fixture, slot};
use tidewater_types::{Committee, Epoch, Protocol, Wire};
use tidewater_validator::{Hinted, Memories, Memory, Record};

use crate::{breaks, holds};

const TRUE_MEMORY: &str = "a graph is joined with a true memory, or as forgotten";
const NEVER_STUCK: &str = "the honest can always reach the new epoch without the liar";

const EPOCHS: usize = 3;
const ROUNDS: u8 = 2;
const STARTS: u8 = 3;

static VERTICES: LazyLock<Vec<Hinted>> = LazyLock::new(|| {
    let fixture = Fixture::new(4, Protocol::default());
    let sign = |round: u8| fixture.sign(slot(round.into(), 0), 0, Vec::new(), Vec::new());
    (0..=ROUNDS).map(|round| Hinted { hints: Vec::new(), vertex: sign(round) }).collect()
});

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    /// Signing again in one graph ends the forgetting in all later ones.
    SigningEndsForgetting,
    /// Any vertex of ours that is ordered will do, even one of an earlier start.
    OldVertexCounts,
    /// So will one that is ordered after the closing height.
    LateVertexCounts,
    LeavesOnceCertified,
    ReleasedByLiarsAlone,
    ReleasedByUnsyncedReports,
    /// It drops the old graph as soon as it has ordered the last height.
    LeavesGraphOnceOrdered,
}

/// What the network knows of one validator in one graph.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Trace {
    /// The round of its last vertex, and the start that signed it.
    last: Option<(u8, u8)>,
    /// The latest start that has a vertex ordered up to the closing height, and that has one ordered at all.
    ordered_in_time: Option<u8>,
    ordered: Option<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Signer {
    traces: [Trace; EPOCHS],
    /// The epochs before this one have passed their closing height.
    open: usize,
    start: u8,
    synced: Memories,
    logged: Memories,
    /// The newest graph that this start has joined.
    joined: Option<usize>,
    /// The graphs in which this start may sign.
    running: [bool; EPOCHS],
    begun_since_start: Option<usize>,
    was_mistaken: bool,
    has_skipped_a_challenge: bool,
}

impl Hash for Signer {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.traces, self.open, self.start, self.joined, self.running).hash(hasher);
        (self.begun_since_start, self.was_mistaken, self.has_skipped_a_challenge).hash(hasher);
        (self.synced.encode(), self.logged.encode()).hash(hasher);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Signs {
    Join(usize),
    Sign(usize),
    /// The network orders its last vertex in this graph.
    Order(usize),
    /// It sees that.
    SeeOrdered(usize),
    Close,
    Restart {
        wiped: bool,
    },
}

/// One validator, which may be any number of epochs behind the network.
#[derive(Clone, Copy, Debug)]
struct Signing(Option<Flaw>);

impl Signing {
    fn sees_own_vertex(&self, trace: Trace, start: u8) -> bool {
        match self.0 {
            Some(Flaw::OldVertexCounts) => trace.ordered_in_time.is_some(),
            Some(Flaw::LateVertexCounts) => trace.ordered == Some(start),
            _ => trace.ordered_in_time == Some(start),
        }
    }
}

impl Model for Signing {
    type State = Signer;
    type Action = Signs;

    fn init_states(&self) -> Vec<Signer> {
        vec![Signer {
            traces: Default::default(),
            open: 0,
            start: 0,
            synced: Memories::never_signed(),
            logged: Memories::never_signed(),
            joined: None,
            running: [false; EPOCHS],
            begun_since_start: None,
            was_mistaken: false,
            has_skipped_a_challenge: false,
        }]
    }

    fn actions(&self, state: &Signer, actions: &mut Vec<Signs>) {
        for (epoch, trace) in state.traces.iter().enumerate().take(state.open + 1) {
            actions.extend((state.joined < Some(epoch)).then_some(Signs::Join(epoch)));
            actions.extend(trace.last.map(|_| Signs::Order(epoch)));
            if state.running[epoch] {
                let may_sign = trace.last.is_none_or(|(round, _)| round < ROUNDS);
                actions.extend(may_sign.then_some(Signs::Sign(epoch)));
                let sees = self.sees_own_vertex(*trace, state.start);
                actions.extend(sees.then_some(Signs::SeeOrdered(epoch)));
            }
        }
        actions.extend((state.open + 1 < EPOCHS).then_some(Signs::Close));
        if state.start + 1 < STARTS {
            actions.extend([false, true].map(|wiped| Signs::Restart { wiped }));
        }
    }

    fn next_state(&self, state: &Signer, action: Signs) -> Option<Signer> {
        let (mut next, named) = (state.clone(), |epoch: usize| Epoch(epoch as u64));
        match action {
            Signs::Join(epoch) => {
                let is_new = state.begun_since_start.is_some_and(|from| from <= epoch);
                let memory =
                    if is_new { Memory::NeverSigned } else { state.logged.of(named(epoch)) };
                let last = state.traces[epoch].last.map(|(round, _)| u64::from(round));
                next.was_mistaken |= match memory {
                    Memory::NeverSigned => last.is_some(),
                    Memory::LastSigned(hinted) => last != Some(hinted.vertex.round().0),
                    Memory::Forgotten => false,
                };
                next.has_skipped_a_challenge |= is_new && state.start > 0;
                next.running[..epoch.saturating_sub(1)].fill(false);
                (next.joined, next.running[epoch]) = (Some(epoch), true);
            }
            Signs::Sign(epoch) => {
                let round = state.traces[epoch].last.map_or(1, |(round, _)| round + 1);
                next.traces[epoch].last = Some((round, state.start));
                next.logged.note(&Record::Signed(named(epoch), VERTICES[round as usize].clone()));
                if self.0 == Some(Flaw::SigningEndsForgetting) {
                    next.logged.note(&Record::NeverSignedFrom(named(epoch + 1)));
                }
                next.synced = next.logged.clone();
            }
            Signs::Order(epoch) => {
                let trace = &mut next.traces[epoch];
                trace.ordered = trace.last.map(|(_, start)| start);
                if epoch == state.open {
                    trace.ordered_in_time = trace.ordered;
                }
            }
            Signs::SeeOrdered(epoch) => {
                next.begun_since_start.get_or_insert(epoch + 1);
                if !state.logged.is_complete_from(named(epoch + 1)) {
                    next.logged.note(&Record::NeverSignedFrom(named(epoch + 1)));
                }
            }
            Signs::Close => next.open += 1,
            Signs::Restart { wiped } => {
                next.synced = if wiped { Memories::default() } else { state.synced.clone() };
                (next.logged, next.start) = (next.synced.clone(), state.start + 1);
                (next.joined, next.running, next.begun_since_start) = Default::default();
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(TRUE_MEMORY, |_, state: &Signer| !state.was_mistaken),
            Property::sometimes("a later start skips a challenge", |_, state: &Signer| {
                state.has_skipped_a_challenge
            }),
        ]
    }
}

/// How far an honest validator has come with the old epoch's last height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    Before,
    /// It has ordered and executed it, and signed its header.
    Ordered,
    Certified,
    /// A loss of power no longer takes it back to the start.
    Synced,
    /// A leaver has stopped, and erased its key.
    Gone,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Change {
    /// The leavers, then those who stay, then the joiners.
    honest: Vec<Stage>,
    /// The liars keep a certificate once there has been one.
    was_certified: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Moves {
    Advance(usize, Stage),
    LosePower(usize),
}

/// As many join as leave. The liars sit in both epochs, and help or not as they like.
#[derive(Clone, Copy, Debug)]
struct Release {
    size: usize,
    liars: usize,
    leavers: usize,
    flaw: Option<Flaw>,
}

impl Release {
    /// What validator `who` can do next, with the help of this many liars.
    fn steps(&self, state: &Change, who: usize, liars: usize) -> Vec<Stage> {
        let (committee, has) = (Committee::of(self.size), |flaw| self.flaw == Some(flaw));
        let (old, new) = (&state.honest[..self.size - self.liars], &state.honest[self.leavers..]);
        let count = |among: &[Stage], stages: &[Stage]| {
            among.iter().filter(|stage| stages.contains(stage)).count()
        };
        let in_graph: &[_] = match has(Flaw::LeavesGraphOnceOrdered) {
            true => &[Stage::Before],
            false => &[Stage::Before, Stage::Ordered],
        };
        let holding = [Stage::Certified, Stage::Synced];
        let can_order = who < old.len() && count(old, in_graph) + liars >= committee.quorum();
        let can_fetch = count(&state.honest, &holding) > 0 || liars > 0 && state.was_certified;
        let can_certify = count(old, &[Stage::Ordered]) + liars >= committee.quorum();
        let reporting = &holding[usize::from(!has(Flaw::ReleasedByUnsyncedReports))..];
        let needed = match self.flaw {
            Some(Flaw::LeavesOnceCertified) => 0,
            Some(Flaw::ReleasedByLiarsAlone) => committee.max_faulty(),
            _ => committee.quorum(),
        };
        let is_released = who < self.leavers && count(new, reporting) + liars >= needed;
        let steps = match state.honest[who] {
            Stage::Before => vec![(can_order, Stage::Ordered), (can_fetch, Stage::Certified)],
            Stage::Ordered => vec![(can_certify || can_fetch, Stage::Certified)],
            Stage::Certified => vec![(true, Stage::Synced), (is_released, Stage::Gone)],
            Stage::Synced => vec![(is_released, Stage::Gone)],
            Stage::Gone => vec![],
        };
        steps.into_iter().filter_map(|(can, stage)| can.then_some(stage)).collect()
    }

    /// Every honest step is a step forward, so if no state is stuck then every fair run ends well.
    fn is_stuck(&self, state: &Change) -> bool {
        let last = |who| if who < self.leavers { Stage::Gone } else { Stage::Synced };
        let mut everyone = 0..state.honest.len();
        !everyone.clone().all(|who| state.honest[who] == last(who))
            && everyone.all(|who| self.steps(state, who, 0).is_empty())
    }
}

impl Model for Release {
    type State = Change;
    type Action = Moves;

    fn init_states(&self) -> Vec<Change> {
        let honest = vec![Stage::Before; self.size - self.liars + self.leavers];
        vec![Change { honest, was_certified: false }]
    }

    fn actions(&self, state: &Change, actions: &mut Vec<Moves>) {
        for (who, stage) in state.honest.iter().enumerate() {
            let steps = self.steps(state, who, self.liars).into_iter();
            actions.extend(steps.map(|stage| Moves::Advance(who, stage)));
            actions.extend((*stage < Stage::Synced).then_some(Moves::LosePower(who)));
        }
    }

    fn next_state(&self, state: &Change, action: Moves) -> Option<Change> {
        let mut next = state.clone();
        match action {
            Moves::Advance(who, stage) => next.honest[who] = stage,
            Moves::LosePower(who) => next.honest[who] = Stage::Before,
        }
        next.was_certified |= next.honest.contains(&Stage::Certified);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NEVER_STUCK, |model: &Self, state| !model.is_stuck(state)),
            Property::sometimes("a leaver goes", |_, state: &Change| {
                state.honest.contains(&Stage::Gone)
            }),
        ]
    }
}

const FOUR: Release = Release { size: 4, liars: 1, leavers: 1, flaw: None };

#[test]
fn a_validator_is_never_mistaken_about_its_vertices() {
    holds(Signing(None));
}

#[test]
fn the_chain_outlives_its_leavers() {
    holds(FOUR);
    holds(Release { size: 7, liars: 2, leavers: 2, flaw: None });
}

#[test]
fn each_planted_error_is_found() {
    for flaw in [Flaw::SigningEndsForgetting, Flaw::OldVertexCounts, Flaw::LateVertexCounts] {
        breaks(Signing(Some(flaw)), TRUE_MEMORY);
    }
    for flaw in [
        Flaw::LeavesOnceCertified,
        Flaw::ReleasedByLiarsAlone,
        Flaw::ReleasedByUnsyncedReports,
        Flaw::LeavesGraphOnceOrdered,
    ] {
        breaks(Release { flaw: Some(flaw), ..FOUR }, NEVER_STUCK);
    }
}

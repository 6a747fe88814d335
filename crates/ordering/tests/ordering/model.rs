//! A model check of the real [`Voter`], with the real rules for proofs, locks and first anchors.
//!
//! The `f` liars have signed everything, and lead every term with any anchors, twins included. The
//! honest act on any part of what was signed, and enter any later term at any time. An anchor is
//! its place in the tree, so it counts as valid once the liars could have made it valid.
//!
//! A restart is no step, since a voter is synced before it is shown. `judge.rs` checks that.

use std::collections::BTreeSet;

use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use stateright::{Checker, HasDiscoveries, Model, Property};
use tidewater_ordering::{
    Marks, Name, Voter, answered_round, locked_round, may_open, proved_round,
};
use tidewater_types::{Committee, Digest, Round};

/// An anchor is named by its path from the genesis: a term, a round and a twin bit for each step.
fn child(previous: Name, term: u64, round: Round, twin: u8) -> Name {
    let mut path = previous.digest.0;
    let end = path.chunks(2).position(|step| step[0] == 0).expect("at most 16 anchors");
    path[2 * end..][..2].copy_from_slice(&[term as u8, round.0 as u8 * 2 + twin]);
    Name { term, round, digest: Digest(path), ..Name::default() }
}

/// The anchor and those before it, oldest first.
fn lineage(anchor: Name) -> Vec<Name> {
    let steps = anchor.digest.0.chunks(2).take_while(|step| step[0] != 0);
    let extend = |name: &mut Name, step: &[u8]| {
        *name = child(*name, step[0].into(), Round(u64::from(step[1] / 2)), step[1] % 2);
        Some(*name)
    };
    steps.scan(Name::default(), extend).collect()
}

fn extends(anchor: Name, ancestor: Name) -> bool {
    let mut steps = anchor.digest.0.chunks(2).zip(ancestor.digest.0.chunks(2));
    steps.all(|(own, theirs)| theirs[0] == 0 || own == theirs)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Honest {
    voter: Voter,
    /// The highest round that it has ever signed.
    reached: Round,
    /// What it has signed that still matters: the heads that can be a first anchor's parents, its
    /// highest lock in each term, and its highest votes and holds on each chain.
    parents: BTreeSet<(Round, Marks)>,
    locks: BTreeSet<Marks>,
    votes: BTreeSet<Marks>,
    /// It has acted since it last signed. Nobody can see that, so nobody else need act meanwhile.
    is_acting: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    honest: Vec<Honest>,
    /// Without rounds, what earlier terms proved and committed.
    proved: Vec<Name>,
    committed: Vec<Name>,
    lost_disks: u8,
    has_equivocated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Enter,
    Follow { anchor: Name, previous: Name },
    SeeProof(Name),
    Sign,
    Skip,
    LoseDisk,
}

#[derive(Clone, Copy)]
struct Bounds {
    size: usize,
    depth: u64,
    /// The most anchors in the chain of each term.
    anchors: &'static [usize],
    /// With `None`, heads have no rounds: each step is signed, and any head may be a parent. Then
    /// no step depends on a later term, so everyone can be made to change terms together.
    rounds: Option<u64>,
    lost_disks: u8,
    has_twins: bool,
}

impl Bounds {
    fn committee(&self) -> Committee {
        Committee::of(self.size)
    }

    /// The marks of each honest validator that has any to give, and `lie` from each liar.
    fn with_liars(&self, honest: impl Iterator<Item = Option<Marks>>, lie: Marks) -> Vec<Marks> {
        honest.flatten().chain(vec![lie; self.committee().max_faulty()]).collect()
    }

    fn is_proved(&self, state: &State, anchor: Name) -> bool {
        let is_for = |it: &&Marks| {
            it.vote.is_some_and(|vote| vote.term == anchor.term && extends(vote, anchor))
        };
        let best = |it: &Honest| it.votes.iter().filter(is_for).max_by_key(|it| it.hold).copied();
        let lie = Marks { vote: Some(anchor), hold: anchor.round, ..Marks::default() };
        let marks = self.with_liars(state.honest.iter().map(best), lie);
        proved_round(self.committee(), &marks) >= Some(anchor.round)
    }

    fn proved(&self, state: &State) -> Vec<Name> {
        let votes = state.honest.iter().flat_map(|it| &it.votes).filter_map(|it| it.vote);
        let anchors = BTreeSet::from_iter(votes.flat_map(lineage));
        let new = anchors.into_iter().filter(|&anchor| self.is_proved(state, anchor));
        state.proved.iter().copied().chain(new).collect()
    }

    fn is_locked(&self, state: &State, anchor: Name) -> bool {
        let (term, one) = (anchor.term, Committee::of(1));
        let best =
            |it: &Honest| it.locks.iter().copied().max_by_key(|it| locked_round(one, term, &[*it]));
        let lie = Marks { term, lock: anchor.rank(), ..Marks::default() };
        let marks = self.with_liars(state.honest.iter().map(best), lie);
        locked_round(self.committee(), term, &marks) >= Some(anchor.round)
    }

    fn committed(&self, state: &State) -> Vec<Name> {
        let new = self.proved(state).into_iter().filter(|&anchor| self.is_locked(state, anchor));
        state.committed.iter().copied().chain(new).collect()
    }

    /// Rule 6. To save rounds, the first term opens in round 1, with no parents.
    fn may_be_first(&self, state: &State, anchor: Name, previous: Name) -> bool {
        let is_parent = |(round, marks): &&(Round, Marks)| {
            (self.rounds.is_none() || *round + self.depth == anchor.round)
                && may_open(anchor.term, previous.rank(), marks)
        };
        let parents =
            state.honest.iter().map(|it| it.parents.iter().find(is_parent).map(|it| it.1));
        anchor.term == 1
            || self.with_liars(parents, Marks::default()).len() >= self.committee().quorum()
    }

    /// Rule 3, where the liars have reached every round.
    fn may_sign(&self, state: &State, round: Round) -> bool {
        let reached = |round| state.honest.iter().filter(|it| it.reached >= round).count();
        let liars = self.committee().max_faulty();
        reached(round) > 0 || reached(round - self.depth) + liars >= self.committee().quorum()
    }

    fn sign(&self, state: &mut State, at: usize) {
        let mut voter = state.honest[at].voter;
        if let Some(vote) = voter.vote() {
            // A vote that was taken from a proof or that follows one has valid earlier terms.
            let chain = [vec![Name::default()], lineage(vote)].concat();
            let first = chain.iter().position(|it| it.term == vote.term).unwrap();
            if self.may_be_first(state, chain[first], chain[first - 1]) {
                voter.hold(vote);
            }
        }
        let (honest, before) = (&mut state.honest[at], voter);
        let (mut round, Marks { term, vote, hold, lock, .. }) = voter.sign();
        if self.rounds.is_none() {
            (voter, round) = (before, Round(0));
        } else {
            state.has_equivocated |= round <= honest.reached;
        }
        (honest.voter, honest.reached) = (voter, round);
        let locked = Marks { term, lock, ..Marks::default() };
        if term > 1
            && lock.term < term
            && self.rounds.is_none_or(|last| round.0 + self.depth < last)
        {
            honest.parents.insert((round, locked));
        }
        honest.locks.retain(|old| old.term != term || old.lock > lock);
        honest.locks.insert(locked);
        if let Some(new) = vote {
            let is_covered = |old: Name| old.term == new.term && extends(new, old);
            honest.votes.retain(|old| !(old.vote.is_some_and(is_covered) && old.hold <= hold));
            honest.votes.insert(Marks { vote, hold, ..Marks::default() });
        }
    }

    /// The anchors that the liars may show to a voter.
    fn offers(&self, state: &State, voter: &Voter, proved: &[Name]) -> Vec<Step> {
        let (term, mut places) = (voter.term(), Vec::new());
        for &previous in proved.iter().chain(&[Name::default()]).filter(|it| it.term < term) {
            let next = previous.round.0 + 1;
            let last = if self.rounds.is_some() && term > 1 { voter.last().0 } else { next };
            places.extend((next..=last).map(|round| (previous, Round(round))));
        }
        let has_room = |it: &Name| {
            it.term == term
                && lineage(*it).iter().filter(|it| it.term == term).count()
                    < self.anchors[term as usize - 1]
        };
        let tips = proved.iter().copied().chain(voter.vote()).filter(has_room);
        places.extend(BTreeSet::from_iter(tips).into_iter().map(|tip| (tip, tip.round + 1)));
        // Twins are alike, so the second is shown only once the first has a vote.
        let votes = state
            .honest
            .iter()
            .flat_map(|it| it.votes.iter().map(|it| it.vote).chain([it.voter.vote()]));
        let twins = places.into_iter().flat_map(|(previous, round)| {
            let first = child(previous, term, round, 0);
            let is_taken =
                self.has_twins && votes.clone().flatten().any(|vote| extends(vote, first));
            (0..=u8::from(is_taken)).map(move |twin| (child(previous, term, round, twin), previous))
        });
        let followed = twins.filter(|&(anchor, previous)| voter.may_follow(anchor, previous));
        followed.map(|(anchor, previous)| Step::Follow { anchor, previous }).collect()
    }
}

impl Model for Bounds {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let mut honest = Honest::default();
        honest.voter.skip(Round(if self.rounds.is_some() { 0 } else { 100 }));
        let honest = vec![honest; self.committee().quorum()];
        vec![State { honest, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let proved = self.proved(state);
        let acting = state.honest.iter().position(|it| it.is_acting);
        for (at, Honest { voter, reached, .. }) in state.honest.iter().enumerate() {
            if acting.is_some_and(|acting| acting != at) {
                continue;
            }
            let next = voter.last() + 1;
            let mut steps = Vec::new();
            if self.rounds.is_none_or(|last| next.0 <= last && self.may_sign(state, next)) {
                steps = self.offers(state, voter, &proved);
                steps.push(Step::Sign);
                steps.extend(proved.iter().copied().map(Step::SeeProof));
                steps.extend((voter.term() < self.anchors.len() as u64).then_some(Step::Enter));
            }
            let is_passed = acting.is_none() && state.honest.iter().any(|it| it.reached > next + 2);
            steps.extend(is_passed.then_some(Step::Skip));
            let may_lose =
                acting.is_none() && state.lost_disks < self.lost_disks && *reached > Round(0);
            steps.extend(may_lose.then_some(Step::LoseDisk));
            actions.extend(steps.into_iter().map(|step| (at, step)));
        }
    }

    fn next_state(&self, before: &State, (at, step): Self::Action) -> Option<State> {
        let mut state = before.clone();
        let voter = &mut state.honest[at].voter;
        match step {
            Step::Enter if self.rounds.is_none() => {
                (state.proved, state.committed) = (self.proved(before), self.committed(before));
                for at in 0..state.honest.len() {
                    let mut voter = state.honest[at].voter;
                    voter.enter(voter.term() + 1);
                    state.honest[at] = Honest { voter, ..Honest::default() };
                    self.sign(&mut state, at);
                }
            }
            Step::Enter => voter.enter(voter.term() + 1),
            Step::Follow { anchor, previous } => voter.follow(anchor, previous),
            Step::SeeProof(anchor) => voter.see_proof(anchor),
            Step::Skip => voter.skip(voter.last() + 1),
            Step::Sign => {}
            Step::LoseDisk => {
                let others = before.honest.iter().enumerate().filter(|(other, _)| *other != at);
                let sure =
                    others.map(|(_, it)| it.voter).filter(|it| it.silent_through().is_none());
                let lies = vec![Round(0); self.committee().max_faulty()];
                let answers = sure.map(|voter| voter.last()).chain(lies);
                *voter = Voter::rejoin(answered_round(self.committee(), answers)?, self.depth);
                state.lost_disks += 1;
            }
        }
        if step == Step::Sign || self.rounds.is_none() {
            self.sign(&mut state, at);
            state.honest[at].is_acting = false;
        } else if !matches!(step, Step::Skip | Step::LoseDisk) {
            state.honest[at].is_acting |= state != *before;
        }
        // The honest are alike, so their order does not matter.
        state.honest.sort();
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no round is signed twice", |_, it: &State| !it.has_equivocated),
            Property::always("a term's proved anchors lie on one chain", |model: &Self, state| {
                let proved = model.proved(state);
                proved.windows(2).all(|it| it[0].term < it[1].term || extends(it[1], it[0]))
            }),
            Property::always("what is proved extends every lower commit", |model: &Self, state| {
                let (proved, committed) = (model.proved(state), model.committed(state));
                let agrees =
                    |&a: &Name| proved.iter().all(|&b| b.rank() < a.rank() || extends(b, a));
                committed.iter().all(agrees)
            }),
            Property::sometimes("the bounds leave room for a test", |model: &Self, state| {
                let last = model.proved(state).last().map_or(0, |it| it.term);
                match model.rounds {
                    Some(..=7) => last == model.anchors.len() as u64 && state.lost_disks > 0,
                    _ => model.committed(state).first().is_some_and(|it| it.term < last),
                }
            }),
        ]
    }
}

const FOUR: Bounds =
    Bounds { size: 4, depth: 1, anchors: &[2, 2], rounds: None, lost_disks: 0, has_twins: true };

fn check_every_state(bounds: Bounds) {
    let checker = bounds.checker().finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.threads(2).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    for Property { name, .. } in &bounds.properties()[..3] {
        assert_eq!(checker.discovery(name).map(|path| path.into_actions()), None, "not so: {name}");
    }
    checker.assert_properties();
}

#[test]
fn no_order_of_events_forks_two_terms_of_two_anchors() {
    check_every_state(FOUR);
}

#[test]
fn no_order_of_events_forks_three_terms_of_one_anchor() {
    check_every_state(Bounds { anchors: &[1, 1, 1], ..FOUR });
}

#[test]
fn no_order_of_events_forks_four_rounds_with_a_lost_disk() {
    check_every_state(Bounds { rounds: Some(4), lost_disks: 1, anchors: &[3], ..FOUR });
}

#[test]
#[ignore = "takes a minute"]
fn no_order_of_events_forks_five_rounds_or_two_terms_with_a_lost_disk() {
    let five = Bounds { rounds: Some(5), lost_disks: 1, ..FOUR };
    check_every_state(Bounds { anchors: &[3], ..five });
    check_every_state(Bounds { anchors: &[1, 1], has_twins: false, rounds: Some(4), ..five });
}

/// A walk mostly goes where others have, or few would get as far as a commit.
fn weight(model: &Bounds, state: &State, &(at, step): &(usize, Step)) -> u32 {
    let (own, voters) = (state.honest[at].voter, state.honest.iter().map(|it| it.voter));
    let mut votes = voters.clone().filter_map(|voter| voter.vote());
    let is_slowest = voters.clone().all(|voter| voter.last() >= own.last());
    match step {
        Step::Follow { anchor, .. } if votes.clone().any(|vote| extends(vote, anchor)) => 2000,
        Step::Follow { anchor, previous }
            if previous.term < anchor.term && !model.may_be_first(state, anchor, previous) =>
        {
            1
        }
        Step::Follow { anchor, .. } if votes.any(|vote| vote.rank() >= anchor.rank()) => 20,
        Step::Follow { anchor, .. } if anchor.round == own.last() => 200,
        Step::SeeProof(anchor) if anchor.rank() > own.lock() && anchor.term >= own.term() => 300,
        Step::Enter if voters.clone().any(|voter| voter.term() > own.term()) => 200,
        Step::Enter if own.last().0 >= 4 * own.term() => 30,
        Step::Sign if is_slowest || state.honest[at].is_acting => 300,
        Step::Sign => 60,
        Step::LoseDisk => 4,
        _ => 1,
    }
}

#[test]
fn random_walks_fork_no_larger_committee_at_any_depth() {
    let (mut rng, mut actions, mut witnessed) = (ChaCha8Rng::seed_from_u64(0), Vec::new(), 0);
    for walk in 0..1000 {
        let (size, depth) = ([4, 4, 5, 7][walk % 4], [1, 1, 3][walk % 3]);
        let rounds = Some(20 + 4 * depth);
        let model =
            Bounds { size, depth, anchors: &[4; 4], rounds, lost_disks: 2, has_twins: true };
        let (mut state, mut path) = (model.init_states().remove(0), Vec::new());
        for _ in 0..80 * size {
            actions.clear();
            model.actions(&state, &mut actions);
            let Ok(&action) = actions.choose_weighted(&mut rng, |it| weight(&model, &state, it))
            else {
                break;
            };
            path.push(action);
            state = model.next_state(&state, action).unwrap_or(state);
        }
        // What is signed only grows, so whatever was broken on the way is broken at the end.
        let [always @ .., sometimes] = &model.properties()[..] else { unreachable!() };
        for property in always {
            assert!((property.condition)(&model, &state), "not so: {}\n{path:?}", property.name);
        }
        witnessed += u32::from((sometimes.condition)(&model, &state));
    }
    println!("{witnessed} walks built on a commit");
    assert!(witnessed > 100, "only {witnessed} walks got far enough to test anything");
}

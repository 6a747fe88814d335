//! One honest validator: the little that a state records of it, and the real code that is rebuilt from
//! that for each step. Errors are planted here, in what the real code is told and what is done with its
//! answers.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_consensus::{Citation, Graph, Layer};
use tidewater_types::{Round, ValidatorSet};

use super::dag::{Dag, Name, Set, id};
use super::product::proposer;
use super::{Flaw, History};
use crate::bounded::{Holdup, Region, SlowPath, Visibility, Words};
use crate::context::Context;
use crate::disk::Withheld;
use crate::{Effect, Message, Record, Unsent};

/// The vertices that a validator has echoed, and vouched for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Said {
    pub echoes: Set,
    pub vouches: Set,
}

impl Said {
    fn add(&mut self, dag: &Dag, words: &Words, about: Set) {
        let names = |all: &[Citation]| Set::from_iter(all.iter().map(|one| dag.name(*one))) & about;
        self.echoes |= names(&words.echoes);
        self.vouches |= names(&words.vouches);
    }

    pub fn words(self, dag: &Dag) -> Words {
        let citations = |names: Set| names.iter().map(|name| dag.citation(name)).collect();
        Words { echoes: citations(self.echoes), vouches: citations(self.vouches) }
    }
}

/// What a validator's log holds, synced or not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log {
    pub held: Set,
    /// The twins among those that came second.
    pub later: Set,
    pub said: Said,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Validator {
    pub log: Log,
    pub synced: Log,
    /// All that it has ever sent, which peers may hear even after it has forgotten.
    pub sent: Said,
    /// Its last vertex, and the last round that it has signed or jumped over.
    pub last: Option<Name>,
    pub passed: u8,
    pub has_lost_disk: bool,
    /// These are only in memory: what the slow path has delivered, whose proofs it has heard, and whom it
    /// would rather not cite.
    pub delivered: Set,
    pub proofs: ValidatorSet,
    pub suspects: ValidatorSet,
}

impl Validator {
    /// Accepts some vertices with their history.
    pub fn receive(&mut self, dag: &Dag, vertices: Set) {
        let Log { held, later, .. } = &mut self.log;
        let history = vertices.iter().fold(vertices, |all, name| all | dag.get(name).history);
        for name in (history - *held).iter() {
            *later |= Set::of(name).filter(|name| held.has(name.twin()));
            *held |= Set::of(name);
        }
    }

    pub fn convicted(&self) -> ValidatorSet {
        self.proofs | self.log.later.authors()
    }

    pub fn lose_power(&mut self) {
        self.log = self.synced;
        (self.delivered, self.proofs, self.suspects) = Default::default();
    }
}

pub struct Running<'a> {
    model: &'a History,
    pub me: u8,
    pub state: Validator,
    graph: Graph,
    visibility: Visibility,
    slow_path: SlowPath,
    /// What has been given to the graph, and what has been made public by other means than citations.
    accepted: Set,
    published: Set,
    /// Only for [`Flaw::NamesCountBeneath`]: who has vouched for what, and a second visibility, in
    /// which more is backed.
    vouchers: BTreeMap<Name, ValidatorSet>,
    lenient: Option<Visibility>,
}

impl<'a> Running<'a> {
    pub fn new(model: &'a History, dag: &Dag, me: u8, state: Validator) -> Self {
        let mut running = Self {
            model,
            me,
            state,
            graph: Graph::new(model.chain.committee()),
            visibility: Visibility::new(id(me)),
            slow_path: SlowPath::new(id(me), Duration::ZERO),
            accepted: Set::default(),
            published: Set::default(),
            vouchers: BTreeMap::new(),
            lenient: model.has(Flaw::NamesCountBeneath).then(|| Visibility::new(id(me))),
        };
        let said = state.log.said.words(dag);
        running.note_vouches(dag, me, &said);
        running.slow_path.recall(&running.graph, said);
        running.update(dag);
        running
    }

    pub fn receive(&mut self, dag: &Dag, vertices: Set) {
        self.state.receive(dag, vertices);
        self.update(dag);
    }

    pub fn hear(&mut self, dag: &Dag, from: u8, mut words: Words) {
        if self.model.has(Flaw::TwinsWordsAddUp) {
            let firsts = self.state.log.held - self.state.log.later;
            for citation in words.echoes.iter_mut().chain(&mut words.vouches) {
                let ours = (dag.name(*citation).both() & firsts).iter().next();
                *citation = ours.map_or(*citation, |name| dag.citation(name));
            }
        }
        self.note_vouches(dag, from, &words);
        self.slow_path.hear(&self.graph, id(from), &words);
    }

    /// Carries out what the slow path asks for, and returns what it sends. Only words `about` some vertices
    /// go into the state, which keeps the states few.
    pub fn speak(&mut self, dag: &Dag, holdup: Holdup, about: Set) -> Vec<Words> {
        self.update(dag);
        let (mut cx, mut sent) = (Context::default(), Vec::new());
        cx.peers.0 = self.state.convicted();
        let visibility = self.lenient.as_ref().unwrap_or(&self.visibility);
        self.slow_path.speak(&self.graph, visibility, holdup, &mut cx);
        while let Some(effect) = cx.outbox.0.pop_front() {
            match effect {
                Effect::Append(Record::Said(_, words)) => {
                    self.state.log.said.add(dag, &words, about)
                }
                Effect::Sync(Unsent(Withheld::Words(_, words))) => {
                    let is_echo = words.vouches.is_empty();
                    if !self.model.has(if is_echo {
                        Flaw::EchoUnsynced
                    } else {
                        Flaw::VouchUnsynced
                    }) {
                        self.state.synced = self.state.log;
                    }
                    self.slow_path.synced(words, &mut cx);
                }
                Effect::Broadcast(words) => {
                    self.state.sent.add(dag, &words, about);
                    self.note_vouches(dag, self.me, &words);
                    sent.push(words);
                }
            }
        }
        self.update(dag);
        sent
    }

    pub fn holdup_once_late(&self, dag: &Dag) -> Holdup {
        let parents = Round(self.state.passed.into());
        match self.parents(dag, Name::new(self.state.passed + 1, self.me)) {
            Err(Some(cited)) => Holdup::Limited { parents, cited },
            _ => Holdup::Late,
        }
    }

    /// What it repeats in a stall.
    pub fn said(&self) -> Vec<Words> {
        self.slow_path.said().map(|Message::Words(words)| words).collect()
    }

    /// The delivered vertices that it lacks, each with those whom it may ask.
    pub fn missing(&self, dag: &Dag) -> Vec<(Name, ValidatorSet)> {
        let missing = self.slow_path.missing().filter(|_| !self.model.has(Flaw::AsksOnlyCiters));
        missing.map(|(citation, echoers)| (dag.name(citation), echoers)).collect()
    }

    pub fn can_sign(&self, dag: &Dag) -> bool {
        self.parents(dag, Name::new(self.state.passed + 1, self.me)).is_ok()
    }

    /// Signs its next round, if the rules allow a quorum of parents.
    pub fn sign(&mut self, dag: &mut Dag) -> Option<Name> {
        let name = Name::new(self.state.passed + 1, self.me);
        let parents = self.parents(dag, name).ok()?;
        dag.sign(&self.model.chain, (name, parents), self.state.convicted(), false);
        self.receive(dag, Set::of(name));
        let state = &mut self.state;
        (state.last, state.passed, state.synced) = (Some(name), name.round(), state.log);
        Some(name)
    }

    pub fn public(&self, dag: &Dag) -> Set {
        self.within(dag, self.visibility.public())
    }

    pub fn backed(&self, dag: &Dag) -> Set {
        self.within(dag, self.lenient.as_ref().unwrap_or(&self.visibility).backed())
    }

    fn within(&self, dag: &Dag, region: &Region) -> Set {
        self.accepted.filter(|name| {
            let round = name.slot().round;
            let (place, _) = self.graph.row(round).unwrap().find(dag.citation(name)).unwrap();
            region.contains(round, place)
        })
    }

    fn parents(&self, dag: &Dag, of: Name) -> Result<Set, Option<ValidatorSet>> {
        if of.round() == 1 {
            return Ok(Set::default());
        }
        let opinions = (self.state.convicted(), self.state.suspects);
        let view = (&self.graph, &self.visibility, &self.model.orderer);
        let (layers, hints) = proposer::parents(view, of.slot(), opinions)?;
        let Log { held, later, .. } = self.state.log;
        let hinted = Set::from_iter(hints.into_iter().map(|hint| dag.name(hint)));
        let is_cited = |name: Name| {
            let slot = name.slot();
            let cites =
                |layer: &Layer| layer.round == slot.round && layer.authors.contains(slot.author);
            layers.iter().any(cites) && (hinted.has(name) || !held.has(name.twin()))
        };
        let mut parents = held.filter(is_cited);
        if self.model.has(Flaw::OnlyFirstTwins) {
            parents = parents - later;
        }
        let previous = parents.filter(|parent| parent.round() + 1 == of.round());
        self.graph
            .committee()
            .is_quorum(previous.authors())
            .then_some(parents)
            .ok_or(Some(previous.authors()))
    }

    /// Brings the real code up to date with the state, in the order of `Ordering::grow_graph`.
    fn update(&mut self, dag: &Dag) {
        let Log { held, later, .. } = self.state.log;
        let mut fresh = Vec::from_iter((held - self.accepted).iter());
        fresh.sort_by_key(|name| (name.round(), later.has(*name)));
        for signed in fresh.into_iter().map(|name| dag.get(name)) {
            self.graph.accept(&signed.valid, &signed.hints).expect("its history is held");
            for visibility in self.lenient.iter_mut().chain([&mut self.visibility]) {
                visibility.accepted(&self.graph, signed.valid.vertex());
            }
        }
        self.accepted = held;

        let remembered = self.state.delivered | self.wrongly_public(dag);
        for name in ((remembered & held) - self.published).iter() {
            self.visibility.delivered(&self.graph, dag.citation(name));
        }
        let delivered = Set::from_iter(self.slow_path.missing().map(|(one, _)| dag.name(one)));
        self.slow_path.deliver(&self.graph, &mut self.visibility);
        self.state.delivered = remembered | delivered;
        self.published = self.state.delivered & held;

        if self.lenient.is_some() {
            let enough = self.graph.committee().one_honest();
            let named = held.filter(|name| self.namers_above(dag, name).len() >= enough);
            let unbacked = (named | self.published) - self.backed(dag);
            for lenient in self.lenient.iter_mut() {
                unbacked.iter().for_each(|name| lenient.delivered(&self.graph, dag.citation(name)));
            }
        }
    }

    /// What a planted error counts as public.
    fn wrongly_public(&self, dag: &Dag) -> Set {
        let (held, committee) = (self.accepted, self.graph.committee());
        match self.model.flaw {
            Some(Flaw::NamesCountBeneath) => {
                held.filter(|name| committee.is_quorum(self.namers_above(dag, name)))
            }
            Some(Flaw::TwinsCitationsAddUp) => {
                self.state.log.later.iter().fold(Set::default(), |all, twin| {
                    let citers =
                        held.filter(|one| !(dag.get(one).parents & twin.both()).is_empty());
                    all | twin.both().filter(|_| committee.is_quorum(citers.authors()))
                })
            }
            _ => Set::default(),
        }
    }

    /// Those who cite or vouch for a vertex, or for any held vertex that rests on it.
    fn namers_above(&self, dag: &Dag, name: Name) -> ValidatorSet {
        let above = self.accepted.filter(|one| dag.get(one).history.has(name));
        let vouchers = above.iter().filter_map(|one| self.vouchers.get(&one));
        vouchers.fold((above - Set::of(name)).authors(), |all, some| all | *some)
    }

    fn note_vouches(&mut self, dag: &Dag, from: u8, words: &Words) {
        for citation in words.vouches.iter().filter(|_| self.lenient.is_some()) {
            self.vouchers.entry(dag.name(*citation)).or_default().insert(id(from));
        }
    }
}

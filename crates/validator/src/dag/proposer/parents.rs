//! Choosing the parents of one proposal, and saying whether better ones may still come.
//!
//! A proposal has **goals**: a quorum of the previous round, and a quorum of votes for the anchor two
//! rounds back, which makes it a certificate. It cites every vertex that
//! keeps it [light](crate::dag::bounded) and rests on nothing of a suspect but what is public. It cites the
//! other light ones only to vote, or to meet a goal.
//!
//! A suspect's own vertex is not cited while vertices that have yet to come could meet the goal,
//! however long they take. If it were cited, everyone would have to fetch it. That would make honest
//! vertices late for the next round too, and the suspect would be needed again. If those others never
//! come and the suspect is honest, the slow path makes its vertex public.
//!
//! A liar can have its vertex cited by one honest validator, and then have itself convicted (`spoil`).
//! So while a conviction is fresh, another's vertex that rests on the convict is still cited if it is
//! needed. To peers that looks as if the proof had reached us two rounds later.

use tidewater_consensus::commit::{abstainers, candidates};
use tidewater_consensus::dag::Selection;
use tidewater_consensus::{Graph, Hint, Layer, Orderer, Slot};
use tidewater_types::protocol::MAX_LAYERS;
use tidewater_types::{Round, ValidatorId, ValidatorSet};

use super::View;
use crate::dag::bounded::{LightHistory, VERTICES_IN_A_SHARE, Visibility};

/// The parents that a proposal would have if it were made now.
pub(super) struct Parents<'a> {
    graph: &'a Graph,
    visibility: &'a Visibility,
    slot: Slot,
    history: LightHistory<'a>,
    /// Nothing by a `barred` author is cited unless it is public: these are the convicted. `avoided`
    /// adds the suspects, whose vertices are cited only to vote or to meet a goal.
    barred: ValidatorSet,
    avoided: ValidatorSet,
    /// The barred authors on whom a needed vertex of another may rest all the same.
    tolerated: ValidatorSet,
    /// The authors in the previous round who vote for the anchor, or for each of its twins.
    votes: Vec<ValidatorSet>,
    /// The authors whose vertex of the previous round may yet come, and who are neither barred nor
    /// suspects.
    hoped: ValidatorSet,
    /// The authors that are cited in the previous round, which may be less than a quorum, and those of
    /// them that were chosen before any was added only to meet a goal.
    pub(super) cited: ValidatorSet,
    preferred: ValidatorSet,
}

impl<'a> Parents<'a> {
    /// Chooses among the round before `slot`, in which the graph has a quorum and more are `coming`.
    pub(super) fn choose(
        view: &View<'a>,
        slot: Slot,
        vote: Option<ValidatorId>,
        (suspects, coming): (ValidatorSet, ValidatorSet),
    ) -> Self {
        let View { graph, visibility, orderer, outlook } = *view;
        let (previous, lifted) = (slot.round - 1, outlook.is_bound_lifted);
        let listed = outlook.convicted - outlook.fresh_convicts;
        let known = LightHistory::barred(graph, slot.round, listed);
        let barred = known | outlook.convicted;
        let mut parents = Self {
            graph,
            visibility,
            slot,
            history: LightHistory::of_proposal(graph, visibility, slot.author, lifted),
            barred: if lifted { ValidatorSet::default() } else { barred },
            avoided: barred | suspects,
            tolerated: barred - known,
            votes: votes(graph, orderer, slot.round),
            hoped: coming - barred - suspects,
            cited: ValidatorSet::default(),
            preferred: ValidatorSet::default(),
        };
        if let Some(bytes) = outlook.bytes_for_convicts {
            parents.history.pool(std::mem::take(&mut parents.barred), bytes);
        }
        let held = graph.authors(previous);
        let owed = held & vote.into_iter().chain([slot.author]).collect();
        owed.iter().for_each(|author| parents.cite_needed(author));
        let willingly = parents.cite(previous, held - parents.cited, parents.avoided);
        parents.cited |= willingly;
        parents.preferred = parents.cited;

        let is_quorum = |authors| graph.committee().is_quorum(authors);
        for goal in Vec::from_iter(parents.goals().filter(|goal| is_quorum(*goal))) {
            let reserves = goal - parents.cited;
            for author in (reserves - suspects).iter().chain((reserves & suspects).iter()) {
                let hoped =
                    if suspects.contains(author) { parents.hoped } else { ValidatorSet::EMPTY };
                if !is_quorum(goal & parents.cited | hoped) {
                    parents.cite_needed(author);
                }
            }
        }
        parents
    }

    /// For each goal, the authors in the previous round that count towards it.
    fn goals(&self) -> impl Iterator<Item = ValidatorSet> {
        self.votes.iter().copied().chain([self.graph.authors(self.slot.round - 1)])
    }

    /// Whether the graph has all that some goal needs, and we may not yet cite it.
    ///
    /// A liar can always seem to be on its way, so those still `coming` are no reason to leave a
    /// vote uncited. But the votes that we wait for in any case will be a quorum by themselves.
    /// Abstentions are then not needed, or liars could have the slow path run in every round.
    pub(super) fn is_limited(&self, coming: ValidatorSet) -> bool {
        let is_quorum = |authors| self.graph.committee().is_quorum(authors);
        let mut awaited = self.too_few_votes(coming).peekable();
        let needs_only_votes =
            awaited.peek().is_some() && awaited.all(|votes| (votes - self.cited).is_empty());
        let is_barred = |goal| is_quorum(goal - self.barred) && !is_quorum(goal & self.cited);
        !needs_only_votes && self.goals().any(is_barred)
    }

    /// Whether the proposal is no certificate yet, and those still `coming` could make it one.
    pub(super) fn awaits_votes(&self, coming: ValidatorSet) -> bool {
        self.too_few_votes(coming).next().is_some()
    }

    /// The votes that have come, if too few are cited and those still `coming` could make them up.
    fn too_few_votes(&self, coming: ValidatorSet) -> impl Iterator<Item = ValidatorSet> {
        let is_quorum = |authors| self.graph.committee().is_quorum(authors);
        let usable = self.votes.iter().map(|votes| *votes - (self.barred - self.cited));
        usable.filter(move |votes| !is_quorum(*votes & self.cited) && is_quorum(*votes | coming))
    }

    /// Whether some goal could be met, or met with nothing that rests on a suspect, by those still `coming`.
    pub(super) fn could_improve(&self, coming: ValidatorSet) -> bool {
        let is_quorum = |authors| self.graph.committee().is_quorum(authors);
        let could_meet = |have, more| !is_quorum(have) && is_quorum(have | more);
        self.goals().any(|goal| {
            could_meet(goal & self.preferred, self.hoped)
                || could_meet(goal & self.cited, coming | (goal - self.barred))
        })
    }

    /// The layers of the vertex, with the hints for them. Beside the previous round it cites our own
    /// latest vertex, and one of each other author that came late and that our history would lack.
    pub(super) fn into_layers(mut self) -> (Vec<Layer>, Vec<Hint>) {
        let Self { graph, slot: Slot { round, author: me }, .. } = self;
        let (mut cited, mut passed) = (vec![(round - 1, self.cited)], self.cited);
        let earlier = || graph.rows().map(|(at, _)| at).filter(|at| *at + 1 < round);
        let mut late = std::collections::BTreeMap::<Round, ValidatorSet>::new();
        for at in earlier().rev() {
            let newest = graph.authors(at) - passed;
            passed |= newest;
            for author in (newest - self.history.firsts(at) - graph.twinned(at)).iter() {
                late.entry(self.latest_that_fits(author, at)).or_default().insert(author);
            }
            if newest.contains(me) {
                late.entry(at).or_default().insert(me);
            }
        }
        for (at, mut authors) in late.into_iter().rev() {
            // The last layer is kept free for our own.
            if cited.len() + 1 >= MAX_LAYERS {
                authors = authors & only(me);
            }
            let authors = self.cite(at, authors, self.avoided);
            cited.extend((!authors.is_empty()).then_some((at, authors)));
        }
        let mut hints = Vec::new();
        let layer = |(at, authors)| graph.cite(at, &self.selection(at, authors), &mut hints);
        (cited.into_iter().map(layer).collect(), hints)
    }

    /// An author that has gone uncited for many rounds has more than a share waiting. Its chain is then
    /// brought in from the oldest end, or it would never be cited again.
    fn latest_that_fits(&self, author: ValidatorId, latest: Round) -> Round {
        let fits = |at: &Round| {
            let vertex = self.selection(*at, only(author));
            self.history.could_add(*at, vertex, |id| self.avoided.contains(id))
        };
        if self.avoided.contains(author) || fits(&latest) {
            return latest;
        }
        let uncited = self.graph.rows().map(|(at, _)| at).take_while(|at| *at < latest);
        let uncited = uncited
            .filter(|at| (self.graph.authors(*at) - self.history.firsts(*at)).contains(author));
        uncited.take(VERTICES_IN_A_SHARE).take_while(fits).last().unwrap_or(latest)
    }

    /// Cites a vertex of the previous round that a vote or a goal needs, if the limit allows.
    fn cite_needed(&mut self, author: ValidatorId) {
        let barred = self.barred - (self.tolerated - only(author));
        let cited = self.cite(self.slot.round - 1, only(author), barred);
        self.cited |= cited;
    }

    /// Adds to the history as many of `authors` in `round` as keep it light, and returns those.
    fn cite(&mut self, round: Round, authors: ValidatorSet, barred: ValidatorSet) -> ValidatorSet {
        let add = |parents: &mut Self, authors| {
            let vertices = parents.selection(round, authors);
            parents.history.add(round, vertices, |id| barred.contains(id))
        };
        // Nearly always they all fit, and one walk finds that out.
        let likely = authors - barred;
        let cited = if add(self, likely) { likely } else { ValidatorSet::default() };
        cited | (authors - cited).iter().filter(|author| add(self, only(*author))).collect()
    }

    fn selection(&self, round: Round, authors: ValidatorSet) -> Selection {
        let twinned = authors & self.graph.twinned(round);
        let mut selection = Selection::of_firsts(authors - twinned);
        for author in twinned.iter() {
            selection.insert(self.visibility.citable(self.graph, Slot { round, author }));
        }
        selection
    }
}

fn only(author: ValidatorId) -> ValidatorSet {
    ValidatorSet::from_iter([author])
}

/// The votes that count are those for the first leader of two rounds back that could still commit.
fn votes(graph: &Graph, orderer: &Orderer, round: Round) -> Vec<ValidatorSet> {
    let slots = orderer
        .leaders_in(graph, round - 2)
        .into_iter()
        .map(|author| Slot { round: round - 2, author });
    let could_commit = |slot: &Slot| {
        graph.authors(slot.round).contains(slot.author)
            && abstainers(graph, *slot).len() <= graph.committee().max_faulty()
    };
    let votes = slots.filter(could_commit).take(1).flat_map(|slot| candidates(graph, slot));
    votes.map(|(_, votes)| votes.firsts).collect()
}

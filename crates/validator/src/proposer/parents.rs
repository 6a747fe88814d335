//! Choosing the parents of one proposal, and saying whether better ones may still come.
//!
//! A proposal needs a quorum of the previous round. It cites every vertex that keeps it [light](crate::bounded)
//! and rests on nothing of a suspect but what is public. It cites the other light ones only to vote, or to make
//! up its quorum.
//!
//! Until the round's deadline, a suspect's own vertex is not cited while vertices that have yet to come could make the
//! quorum. If it were, everyone would have to fetch it. That would make honest vertices late for the next round too,
//! and the suspect would be needed again.
//!
//! Invariant: with nobody still hoped for, a quorum is cited whenever the limit on history allows one. So suspects and
//! hoarders can cost a wait, and cannot stop a round. When the hope had no deadline, liars stopped the rounds for good
//! by being for ever about to come (`wedge`).

use tidewater_consensus::dag::Selection;
use tidewater_consensus::{Graph, Hint, Layer, Slot};
use tidewater_types::protocol::MAX_LAYERS;
use tidewater_types::{Round, ValidatorId, ValidatorSet};

use super::View;
use crate::bounded::{LightHistory, VERTICES_IN_A_SHARE, Visibility};

/// The parents that a proposal would have if it were made now.
pub(super) struct Parents<'a> {
    graph: &'a Graph,
    visibility: &'a Visibility,
    slot: Slot,
    history: LightHistory<'a>,
    /// Nothing by a `barred` author is cited unless it is public: these are the convicted. `avoided`
    /// adds the suspects, whose vertices are cited only to vote or to make up a quorum.
    barred: ValidatorSet,
    avoided: ValidatorSet,
    /// The authors whose vertex of the previous round may yet come, and who are neither barred nor
    /// suspects.
    hoped: ValidatorSet,
    /// The new [`hoarders`]. Nothing of theirs is cited in this round unless it is needed.
    deferred: ValidatorSet,
    /// The authors that are cited in the previous round, which may be less than a quorum, and those of
    /// them that were chosen before any was added only to make up a quorum.
    pub(super) cited: ValidatorSet,
    preferred: ValidatorSet,
}

impl<'a> Parents<'a> {
    /// Chooses among the round before `slot`, in which the graph has a quorum and more are `coming`.
    pub(super) fn choose(
        view: &View<'a>,
        slot: Slot,
        (awaited, vote): (Option<ValidatorId>, Option<ValidatorId>),
        [suspects, coming, deferred]: [ValidatorSet; 3],
    ) -> Self {
        let View { graph, visibility, outlook, .. } = *view;
        let (previous, lifted) = (slot.round - 1, outlook.is_bound_lifted);
        let barred = LightHistory::barred(graph, slot.round, outlook.convicted);
        let mut parents = Self {
            graph,
            visibility,
            slot,
            history: LightHistory::of_proposal(graph, visibility, slot.author, lifted),
            barred: if lifted { ValidatorSet::default() } else { barred },
            avoided: barred | suspects,
            hoped: coming - barred - suspects,
            deferred,
            cited: ValidatorSet::default(),
            preferred: ValidatorSet::default(),
        };
        let held = graph.authors(previous);
        let owed = held & vote.into_iter().chain([slot.author]).collect();
        let owed = owed - (deferred - awaited.into_iter().collect());
        parents.cited = parents.cite(previous, owed, parents.barred);
        let willing = held - parents.cited - deferred;
        let willingly = parents.cite(previous, willing, parents.avoided);
        parents.cited |= willingly;
        parents.preferred = parents.cited;

        let reserves = held - parents.cited;
        for author in (reserves - suspects).iter().chain((reserves & suspects).iter()) {
            let hoped = if suspects.contains(author) { parents.hoped } else { ValidatorSet::EMPTY };
            if !graph.committee().is_quorum(parents.cited | hoped) {
                let cited = parents.cite(previous, only(author), parents.barred);
                parents.cited |= cited;
            }
        }
        parents
    }

    /// Whether the graph has a quorum without suspects, and we may not yet cite one. Those who are still to come
    /// make no difference, since a liar can always seem to be on its way.
    pub(super) fn is_limited(&self) -> bool {
        let (committee, held) = (self.graph.committee(), self.graph.authors(self.slot.round - 1));
        committee.is_quorum(held - self.avoided) && !committee.is_quorum(self.cited)
    }

    /// Whether those still to come could make a quorum that rests on no suspect, where there is none yet.
    pub(super) fn could_improve(&self) -> bool {
        let committee = self.graph.committee();
        !committee.is_quorum(self.preferred) && committee.is_quorum(self.preferred | self.hoped)
    }

    /// The layers of the vertex, with the hints for them. Beside the previous round it cites our own
    /// latest vertex, and one of each other author that came late and that our history would lack.
    pub(super) fn into_layers(mut self) -> (Vec<Layer>, Vec<Hint>) {
        let Self { graph, slot: Slot { round, author: me }, .. } = self;
        let (mut cited, mut passed) = (vec![(round - 1, self.cited)], self.cited | self.deferred);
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

/// The authors whose vertex of the round before `slot` may bring in older ones that hardly anyone has cited.
///
/// Such a hoard is left for one round after it appears. Cited at once, it would make some validators supporters of
/// anchors that its author had kept hidden, and so leave those slots undecided (`hoard`, `brim-twins`, `straddle`).
pub(super) fn hoarders(View { graph, visibility, .. }: &View<'_>, slot: Slot) -> ValidatorSet {
    let earlier = slot.round - 3;
    let known = visibility.backed().at(earlier).firsts | visibility.ours().at(earlier).firsts;
    (graph.authors(slot.round - 1) & graph.authors(earlier)) - known - only(slot.author)
}

fn only(author: ValidatorId) -> ValidatorSet {
    ValidatorSet::from_iter([author])
}

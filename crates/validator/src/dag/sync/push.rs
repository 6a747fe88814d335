//! Sending vertices unasked to peers that would otherwise fetch them, which costs a round trip.
//!
//! A fetch shows that an author is hiding its vertices, and two guesses follow from it.
//!
//! - **It hides this vertex from others too.** Near peers ask first. When two of them lack the same parent
//!   of our latest vertex, it goes to everyone before the far ones ask.
//! - **It will hide its next ones from this peer too,** which it can do for ever if its victims are too few
//!   to make it a suspect. If it subscribes, it is sent them as we cite them, for as long as it accuses that
//!   author, or until its [`Pruner`] says that they are of no use.
//!
//! Both only save time, and both send nothing but the history of our own vertices.

use std::collections::BTreeMap;

use tidewater_consensus::{Citation, Graph};
use tidewater_types::{Committee, Round, ValidatorId, ValidatorSet, Wire};

use crate::context::Context;
use crate::{Effect, Hinted, Message, Urgency};

/// A vertex is **spread**, which is to say broadcast, once this many peers have fetched it from us. One
/// alone has probably lost a packet.
const ASKERS_TO_SPREAD: usize = 2;
/// No more than this many are spread for one vertex of ours.
const MAX_SPREAD: usize = 4;
/// The least [`rounds_for_a_spread`].
const LEAST_ROUNDS_FOR_A_SPREAD: usize = 4;
/// After a peer has fetched an author's vertex from us, it has this many rounds to accuse that author.
/// If it does not, we forget the fetch.
const ROUNDS_TO_ACCUSE: u64 = 8;
/// A peer may go on pushing while one of its pushes in this many is the copy that is accepted.
const PUSHES_FOR_A_USE: usize = 4;
/// How many needless pushes a peer starts with, if `f` is fewer.
const LEAST_GRACE: usize = 8;

/// For each vertex that a peer has had spread, its fetches do not count for this many rounds.
///
/// Liars that pretend to lack vertices can so have two spread in a round, whatever the committee's
/// size. The honest peers in one region of eight can keep up with a liar that hides one in every
/// third round.
fn rounds_for_a_spread(committee: Committee) -> u64 {
    committee.max_faulty().div_ceil(4).max(LEAST_ROUNDS_FOR_A_SPREAD) as u64
}

#[derive(Default)]
pub(crate) struct Pusher {
    /// Who lacks each of a few parents of our latest vertex.
    lacked: BTreeMap<Citation, ValidatorSet>,
    /// From which round each peer's fetches count again, after it has had some of those spread.
    counts_from: BTreeMap<ValidatorId, Round>,
    /// Whose vertices each subscriber has fetched here, and in which round it last did.
    fetched: BTreeMap<ValidatorId, (ValidatorSet, Round)>,
}

impl Pusher {
    /// Takes the history that `asker` was sent beneath the vertices that it asked about. `of_own` says
    /// whether our latest vertex was one of those, and has all of that in its history.
    pub(super) fn served(
        &mut self,
        (asker, of_own): (ValidatorId, bool),
        history: &[&Hinted],
        graph: &Graph,
        cx: &mut Context,
    ) {
        let top = graph.top();
        if let Some((authors, at)) = self.fetched.get_mut(&asker) {
            *authors |= history.iter().map(|hinted| hinted.vertex.author()).collect();
            *at = top;
        }

        let is_too_soon = |from: &Round| top < *from;
        if !of_own
            || history.len() > MAX_SPREAD
            || self.counts_from.get(&asker).is_some_and(is_too_soon)
        {
            return;
        }
        for &hinted in history {
            let askers = self.lacked.entry(hinted.vertex.citation()).or_default();
            if askers.len() < ASKERS_TO_SPREAD
                && askers.insert(asker)
                && askers.len() == ASKERS_TO_SPREAD
            {
                for asker in askers.iter() {
                    let from = self.counts_from.entry(asker).or_default();
                    *from = top.max(*from) + rounds_for_a_spread(graph.committee());
                }
                cx.outbox.broadcast(&Message::Relay(hinted.clone()), Urgency::Now);
            }
        }
    }

    pub(super) fn subscribe(&mut self, peer: ValidatorId) {
        self.fetched.entry(peer).or_default();
    }

    /// Sends `peer` nothing more along, until it subscribes again.
    pub(crate) fn stop(&mut self, peer: ValidatorId) {
        self.fetched.remove(&peer);
    }

    /// Sends each peer those parents of our `own` new vertex that it would otherwise fetch.
    pub(crate) fn proposed(&mut self, graph: &Graph, own: Citation, cx: &mut Context) {
        self.lacked.clear();
        let Some(vertex) = graph.get(own).filter(|_| !self.fetched.is_empty()) else { return };
        let layers = vertex.layers().iter().rev();
        let parents = Vec::from_iter(layers.flat_map(|layer| graph.parents(own, layer.round)));
        let cited: ValidatorSet = parents.iter().map(|parent| parent.author()).collect();
        let faulty = graph.committee().max_faulty();
        self.fetched.retain(|&id, (authors, at)| {
            let peer = cx.peers.get_mut(id);
            // A peer that accuses well over `f` authors is lying, or its own link is congested. Nothing
            // is pushed to it: sending such peers everything twice would fill our uplink.
            let is_congested = (peer.accusations & cited).len() > faulty + faulty / 4;
            let hiding =
                if is_congested { ValidatorSet::default() } else { *authors & peer.accusations };
            for parent in parents.iter().filter(|parent| hiding.contains(parent.author())) {
                if peer.relayed_out.allows(cx.now) {
                    let message = Message::Relay(Hinted::from_graph(graph, parent)).encode();
                    peer.relayed_out.spend(message.len(), cx.now);
                    cx.outbox.push(Effect::Send(id, message));
                }
            }
            if own.slot.round > *at + ROUNDS_TO_ACCUSE {
                *authors = hiding;
            }
            !authors.is_empty()
        });
    }
}

/// Tells the peers whose pushes are mostly of no use to stop, as with Plumtree's PRUNE.
///
/// Whoever is late asks many peers. If each went on pushing, the copies would make it later still. It goes by use
/// alone, so liars can have the last honest pusher stopped only by delivering most of the vertices themselves.
pub(super) struct Pruner {
    /// Each peer's pushes, less [`PUSHES_FOR_A_USE`] for each that was of use.
    debts: BTreeMap<ValidatorId, usize>,
    /// The debt that is let pass. A round can have `f` hidden vertices.
    grace: usize,
}

impl Pruner {
    pub(super) fn new(committee: Committee) -> Self {
        Self { debts: BTreeMap::new(), grace: committee.max_faulty().max(LEAST_GRACE) }
    }

    pub(super) fn pushed(&mut self, peer: ValidatorId) {
        *self.debts.entry(peer).or_default() += 1;
    }

    pub(super) fn used(&mut self, peer: ValidatorId) {
        self.debts.entry(peer).and_modify(|debt| *debt = debt.saturating_sub(PUSHES_FOR_A_USE));
    }

    /// A peer that misses the message runs up its debt anew, and is told again.
    pub(super) fn prune(&mut self, cx: &mut Context) {
        for (peer, _) in self.debts.extract_if(.., |_, debt| *debt > self.grace) {
            cx.outbox.send(peer, &Message::StopRelays);
        }
    }
}

//! The limit on the twins that each peer can make this validator hold.
//!
//! The graph has one first vertex in each slot, but a liar can sign any number of twins. So each twin
//! is charged to the peer that sent it, until it is backed or collected. Each peer has a quota of
//! memory for that, called its **stock**, and once that is used up its twins are not accepted. A
//! separate rate limit bounds how many of their signatures it can have checked. Both are refunded when
//! a twin becomes backed, and an honest peer sends only twins that will.
//!
//! No fixed stock is enough for all that liars can have made public. So every stock stays half of its usual size above
//! what `f + 1` peers are charged for, since one of those is honest.
//!
//! Invariant: of any `f + 1` peers, one has room. A public vertex has so many honest holders, so it can be fetched.

use std::collections::BTreeMap;

use tidewater_consensus::{Citation, Graph, Hint, Obstacle, Valid, Vertex};
use tidewater_types::{Committee, Round, ValidatorId};

use crate::Tuning;
use crate::bounded::{share, weight};
use crate::context::Context;

/// What a twin costs the rate limit for its signature, beside its memory.
pub(super) const BYTES_FOR_A_CHECK: usize = 1024;

/// What a relayed twin is charged to its sender's rate limit, in bytes.
pub fn cost_of_twin(twin: &Vertex) -> usize {
    BYTES_FOR_A_CHECK + twin.footprint_bytes()
}

/// The usual limit on the weight of unbacked twins that is held from one peer: 1.8 MB at 150 validators.
///
/// Before a proof has spread, each honest validator can innocently cite a share of each liar's twins,
/// and the liars can have a little more made public. The `n - 2f` honest peers that are sure to hold
/// all that must be able to send it before any is backed here. That takes about two and a half times
/// `f` shares from each, which is rounded up to `3f`.
pub fn twin_stock(committee: Committee, tuning: &Tuning) -> usize {
    tuning.twins.burst.max(3 * committee.max_faulty() * share(committee))
}

pub(crate) struct TwinStocks {
    committee: Committee,
    usual: usize,
    limit: usize,
    /// Each unbacked twin, with its sender and its weight.
    charged: BTreeMap<Citation, (ValidatorId, usize)>,
    used: Vec<usize>,
}

impl TwinStocks {
    pub(crate) fn new(committee: Committee, usual: usize) -> Self {
        let (charged, used) = (BTreeMap::new(), vec![0; committee.size()]);
        Self { committee, usual, limit: usual, charged, used }
    }

    pub(crate) fn has_room(&self, peer: ValidatorId) -> bool {
        self.used[peer.index()] < self.limit
    }

    /// The weight that all peers are charged for.
    pub(crate) fn bytes(&self) -> usize {
        self.used.iter().sum()
    }

    /// Accepts a vertex from `peer` into the graph, and charges for it if it is a twin. One for which the
    /// peer has no room is treated as if its history were missing.
    pub(crate) fn accept(
        &mut self,
        graph: &mut Graph,
        valid: &Valid,
        hints: &[Hint],
        peer: ValidatorId,
    ) -> Result<(), Obstacle> {
        let vertex = valid.vertex();
        let is_twin = graph.authors(vertex.round()).contains(vertex.author())
            && graph.get(vertex.citation()).is_none();
        if is_twin && !self.has_room(peer) {
            return Err(Obstacle::Missing);
        }
        graph.accept(valid, hints)?;
        if is_twin {
            let weight = weight(self.committee, vertex);
            self.used[peer.index()] += weight;
            self.charged.insert(vertex.citation(), (peer, weight));
            self.set_limit();
        }
        Ok(())
    }

    /// Refunds a twin that has become backed.
    pub(crate) fn refund(&mut self, twin: &Vertex, cx: &mut Context) {
        if let Some((peer, weight)) = self.charged.remove(&twin.citation()) {
            self.used[peer.index()] -= weight;
            cx.peers.get_mut(peer).twins.refund(cost_of_twin(twin), cx.now);
            self.set_limit();
        }
    }

    /// Frees the stock of the twins at or below `round`.
    pub(crate) fn collect(&mut self, round: Round) {
        let kept = self.charged.split_off(&Citation::before(round + 1));
        for (peer, weight) in std::mem::replace(&mut self.charged, kept).into_values() {
            self.used[peer.index()] -= weight;
        }
        self.set_limit();
    }

    fn set_limit(&mut self) {
        let rank = self.used.len() - self.committee.one_honest();
        let of_an_honest_peer = *self.used.clone().select_nth_unstable(rank).1;
        self.limit = self.usual.max(of_an_honest_peer + self.usual / 2);
    }
}

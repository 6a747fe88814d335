//! Liars that write their own vertices: one valid vertex each in every round, and no twins.

use std::ops::Range;

use tidewater_consensus::{Draft, ParcelId, Statement, Vertex};
use tidewater_ordering::{Body, Head, Marks, Rounds};
use tidewater_types::{Round, Timestamp, ValidatorId, ValidatorSet};

use crate::network::Network;

pub struct Liars {
    pub ids: Range<u16>,
    /// The round of their last vertices.
    pub round: u64,
    /// How long honest vertices take to reach them.
    pub lag_ms: u64,
    /// Whom their vertices accuse.
    pub accusations: ValidatorSet,
    /// Whom they never cite.
    pub passed_over: ValidatorSet,
    /// The time in their vertices.
    pub stamp: Timestamp,
    last: Vec<Vertex>,
}

impl Liars {
    pub fn new(ids: Range<u16>) -> Self {
        let (accusations, passed_over, stamp, last) = Default::default();
        Self { ids, round: 0, lag_ms: 0, accusations, passed_over, stamp, last }
    }

    /// Their next vertices, or none until there is a quorum to cite.
    pub fn next(
        &mut self,
        network: &Network,
        mut acks: impl FnMut() -> Vec<ParcelId>,
    ) -> Vec<Vertex> {
        let sent = network.proposed.get(&self.round).into_iter().flat_map(|round| round.values());
        let heard = sent.filter(|(_, ms)| ms + self.lag_ms <= network.now_ms());
        let heard = heard.filter(|(vertex, _)| !self.passed_over.contains(vertex.author()));
        let parents: Vec<_> = heard.map(|(vertex, _)| vertex).chain(&self.last).cloned().collect();
        if self.round > 0 && parents.len() < network.chain.committee().quorum() {
            return Vec::new();
        }
        self.round += 1;
        let sign = |id| {
            let vertex = network.loaded_vertex(self.round, id, 0, &parents, acks());
            network.sign_draft(Draft {
                accusations: self.accusations,
                timestamp: self.stamp,
                ..vertex.draft().clone()
            })
        };
        self.last = self.ids.clone().map(sign).collect();
        self.last.clone()
    }

    /// Sends their next vertices to `audience`, if the round allows. Says whether it did.
    ///
    /// Under the next core they sign a round once an honest validator has, or at once if they are a
    /// quorum. They copy its votes and edges, and draw no lot.
    pub fn propose(
        &mut self,
        network: &mut Network,
        audience: Range<u16>,
        acks: &[ParcelId],
    ) -> bool {
        if !network.is_next() {
            let vertices = self.next(network, || acks.to_vec());
            network.publish(&vertices, audience);
            return !vertices.is_empty();
        }
        let mut honest = network.signed_in(self.round + 1);
        honest.retain(|vertex| vertex.head.marks.term > 0);
        if honest.is_empty() && self.ids.len() < network.chain.committee().quorum() {
            return false;
        }
        self.round += 1;
        let model = honest.iter().max_by_key(|vertex| vertex.head.marks);
        let marks = model.map_or(Marks::default(), |vertex| vertex.head.marks);
        let edges = model.iter().flat_map(|vertex| &vertex.body.edges.0);
        let edges = Rounds(edges.map(|cited| *cited - self.passed_over).collect());
        let payload = Statement { acks: acks.to_vec() }.payload();
        let body = Body { stamp: self.stamp, ticket: None, payload, edges };
        for author in self.ids.clone().map(ValidatorId) {
            let head = Head { author, round: Round(self.round), marks, ..Head::default() };
            network.show(&[network.sign_vertex(head, body.clone())], audience.clone());
        }
        true
    }

    /// Runs the network while they send their vertices to `audience`, each with these
    /// acknowledgements as soon as its round allows.
    pub fn run_ms(
        &mut self,
        network: &mut Network,
        ms: u64,
        audience: Range<u16>,
        acks: &[ParcelId],
    ) {
        network.run_ms_with(ms, |network| {
            let due = acks.iter().filter(|ack| ack.slot.round.0 <= self.round + 1);
            let due: Vec<_> = due.copied().collect();
            self.propose(network, audience.clone(), &due);
        });
    }

    /// Runs the network while they keep 32 rounds of loaded vertices to themselves.
    pub fn hoard(
        &mut self,
        network: &mut Network,
        mut acks: impl FnMut(&Network) -> Vec<ParcelId>,
    ) -> Vec<Vertex> {
        self.ids.clone().for_each(|id| network.link(id, false));
        let mut hoard = Vec::new();
        while self.round < 32 {
            network.run_ms(10);
            hoard.extend(self.next(network, || acks(network)));
        }
        self.ids.clone().for_each(|id| network.link(id, true));
        hoard
    }
}

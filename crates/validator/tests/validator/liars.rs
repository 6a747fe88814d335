//! Liars that write their own vertices: one valid vertex each in every round, and no twins.

use std::ops::Range;

use tidewater_consensus::{ParcelId, UnsignedVertex, Vertex};
use tidewater_types::{Timestamp, ValidatorSet};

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
            network.sign_draft(UnsignedVertex {
                accusations: self.accusations,
                timestamp: self.stamp,
                ..vertex.draft().clone()
            })
        };
        self.last = self.ids.clone().map(sign).collect();
        self.last.clone()
    }

    /// Sends their next vertices to `audience`, if the round allows. Says whether it did.
    pub fn propose(
        &mut self,
        network: &mut Network,
        audience: Range<u16>,
        acks: &[ParcelId],
    ) -> bool {
        let vertices = self.next(network, || acks.to_vec());
        network.publish(&vertices, audience);
        !vertices.is_empty()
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

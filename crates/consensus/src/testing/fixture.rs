//! A chain with known keys, for building vertices by hand.

use std::collections::BTreeMap;

use crate::leaders::lot_input;
use crate::{Graph, Layer, ParcelId, Slot, UnsignedVertex, Valid, Vertex};
use tidewater_types::protocol::MIN_PARCEL_WEIGHT;
use tidewater_types::{
    Chain, Digest, Genesis, Protocol, Round, SecretKey, Ticket, Timestamp, ValidatorEntry,
    ValidatorId,
};

pub struct Fixture {
    /// How far the clocks go in a round.
    pub round_ms: u64,
    pub chain: Chain,
    pub venue: SecretKey,
    keys: Vec<SecretKey>,
}

/// A vertex with the parents that it was built from.
#[derive(Clone)]
pub struct Built {
    pub valid: Valid,
    pub parents: Vec<Vertex>,
}

impl Built {
    pub fn vertex(&self) -> &Vertex {
        self.valid.vertex()
    }

    /// Accepts the vertex, with a hint at every parent.
    pub fn accept(&self, graph: &mut Graph) -> bool {
        let hints: Vec<_> = self.parents.iter().map(Vertex::citation).collect();
        graph.accept(&self.valid, &hints).is_ok()
    }
}

/// Every validator has a slot in every round.
pub fn all_anchors(collection_depth: u64) -> Protocol {
    let (anchors_per_round, leader_set_size, anchor_pool_percent) = (256, 256, 100);
    Protocol {
        collection_depth,
        anchors_per_round,
        leader_set_size,
        anchor_pool_percent,
        ..Protocol::default()
    }
}

pub fn layers(parents: &[Vertex]) -> Vec<Layer> {
    let mut rounds: BTreeMap<Round, BTreeMap<ValidatorId, [u8; 32]>> = BTreeMap::new();
    for parent in parents {
        rounds.entry(parent.round()).or_default().insert(parent.author(), parent.digest().0);
    }
    let layer = |(round, cited): (Round, BTreeMap<_, _>)| Layer {
        round,
        authors: cited.keys().copied().collect(),
        digest: Layer::digest_of(&cited.into_values().collect::<Vec<_>>()),
    };
    rounds.into_iter().rev().map(layer).collect()
}

impl Fixture {
    pub fn new(size: usize, protocol: Protocol) -> Self {
        let keys: Vec<_> = (0..size).map(|id| SecretKey::from_seed([id as u8; 32])).collect();
        let venue = SecretKey::from_seed([255; 32]);
        let entry = |key: &SecretKey| ValidatorEntry {
            key: key.public(),
            address: String::new(),
            api: String::new(),
        };
        let genesis = Genesis {
            name: "figures".into(),
            test: true,
            open_quota: 0,
            assets: vec!["USD".into()],
            venues: vec![venue.public()],
            protocol,
            validators: keys.iter().map(entry).collect(),
            accounts: Vec::new(),
            ..Genesis::default()
        };
        Self { round_ms: 100, chain: Chain::new(genesis).unwrap(), venue, keys }
    }

    /// Signs anything. Vertices that differ only in `twin` are twins.
    pub fn sign(&self, slot: Slot, twin: u8, layers: Vec<Layer>, acks: Vec<ParcelId>) -> Vertex {
        self.sign_draft(UnsignedVertex {
            slot,
            salt: [twin; 8],
            layers,
            acks,
            ..UnsignedVertex::default()
        })
    }

    pub fn sign_draft(&self, draft: UnsignedVertex) -> Vertex {
        let timestamp =
            Timestamp(draft.slot.round.0 * self.round_ms + u64::from(draft.slot.author.0));
        self.sign_as_it_is(UnsignedVertex { timestamp, ..draft })
    }

    /// Keeps the draft's own stamp.
    pub fn sign_as_it_is(&self, draft: UnsignedVertex) -> Vertex {
        Vertex::sign(&self.chain, &self.keys[draft.slot.author.index()], draft)
    }

    pub fn ticket(&self, Slot { round, author }: Slot) -> Box<Ticket> {
        Box::new(Ticket::draw(&self.keys[author.index()], lot_input(&self.chain, round)))
    }

    pub fn build(&self, slot: Slot, twin: u8, parents: Vec<Vertex>) -> Built {
        self.build_draft(
            UnsignedVertex { slot, salt: [twin; 8], ..UnsignedVertex::default() },
            parents,
        )
    }

    pub fn build_draft(&self, draft: UnsignedVertex, parents: Vec<Vertex>) -> Built {
        let (slot, vertex) =
            (draft.slot, self.sign_draft(UnsignedVertex { layers: layers(&parents), ..draft }));
        let valid = Valid::logged(vertex, &self.chain).unwrap_or_else(|e| panic!("{slot:?}: {e}"));
        Built { valid, parents }
    }
}

pub fn slot(round: u64, author: usize) -> Slot {
    Slot { round: Round(round), author: ValidatorId(author as u16) }
}

/// The name of a parcel. Those that differ only in `twin` are twins.
pub fn parcel(slot: Slot, twin: u8) -> ParcelId {
    ParcelId { slot, weight: MIN_PARCEL_WEIGHT, has_deadline: false, digest: Digest([twin; 32]) }
}

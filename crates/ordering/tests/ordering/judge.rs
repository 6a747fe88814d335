//! What must hold at every moment of every run.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use bytes::Bytes;
use tidewater_ordering::{Commit, Core, EDGES, Epoch, Message, Rank, Record, Resume, Vertex};
use tidewater_types::{Digest, Height, Round, ValidatorId, ValidatorSet, Wire};

use crate::id;
use crate::world::Entry;

/// What has ever been synced to one validator's log.
#[derive(Clone, Default)]
struct Durable {
    signed: HashSet<Digest>,
    held: HashSet<Rank>,
    proved: Rank,
    height: Rank,
}

pub struct Judge {
    epoch: Epoch,
    /// The one chain, with who has committed each height.
    pub chain: Vec<(Commit, ValidatorSet)>,
    certifiable: Height,
    /// When each slot was first ordered.
    pub ordered: HashMap<(ValidatorId, Round), Duration>,
    /// What each honest validator has shown for each round, and when it stamped that.
    pub shown: HashMap<(ValidatorId, Round), Digest>,
    durable: Vec<Durable>,
    /// How many vertices were signed by a validator that no `f + 1` were ahead of, and how many of
    /// those with less than a quorum of the round `d` before.
    pub current: (u64, u64),
}

impl Judge {
    pub fn new(epoch: &Epoch) -> Self {
        Self {
            epoch: epoch.clone(),
            chain: Vec::new(),
            certifiable: Height(0),
            ordered: HashMap::new(),
            shown: HashMap::new(),
            durable: vec![Durable::default(); epoch.committee().size()],
            current: (0, 0),
        }
    }

    /// The highest height that a quorum has committed.
    pub fn certifiable(&self) -> Height {
        self.certifiable
    }

    pub fn resume(&self, height: Height) -> &Resume {
        &self.chain[height.0 as usize - 1].0.resume
    }

    pub fn committed(&mut self, at: usize, commit: Commit, now: Duration) {
        let height = commit.resume.height();
        if self.chain.len() < height.0 as usize {
            let before = self.chain.last().map(|(it, _)| it.resume.clone()).unwrap_or_default();
            assert!(commit.resume.rank().round > before.rank().round);
            assert!(commit.parents.len() >= self.epoch.committee().quorum());
            for vertex in &commit.vertices {
                assert!(vertex.round > before.collected(), "a collected round is ordered");
                let earlier = self.ordered.insert((vertex.author, vertex.round), now);
                assert_eq!(earlier, None, "a slot is ordered twice");
            }
            self.chain.push((commit.clone(), ValidatorSet::EMPTY));
        }
        let (agreed, signers) = &mut self.chain[height.0 as usize - 1];
        assert!(*agreed == commit, "a fork: validator {at} differs at height {height}");
        signers.insert(id(at));
        if self.epoch.committee().is_quorum(*signers) {
            self.certifiable = self.certifiable.max(height);
        }
    }

    pub fn synced(&mut self, at: usize, entry: &Entry) {
        let durable = &mut self.durable[at];
        match entry {
            Entry::Height(resume) => durable.height = resume.rank(),
            Entry::Record { bytes, .. } => match Record::decode(bytes).unwrap() {
                Record::Held { anchor, .. } => _ = durable.held.insert(anchor.head.name().rank()),
                Record::Signed { vertices, proof, .. } => {
                    durable.signed.extend(vertices.iter().map(|vertex| vertex.head.digest()));
                    durable.proved =
                        durable.proved.max(proof.map(|it| it.anchor.rank()).unwrap_or_default());
                }
                Record::Forgotten => {}
            },
        }
    }

    /// An honest validator has sent this.
    pub fn sent(&mut self, at: usize, bytes: &Bytes) {
        let durable = &self.durable[at];
        for head in Message::decode(bytes).unwrap().heads() {
            let (author, round, digest) = (head.author, head.round, head.digest());
            if author == id(at) {
                assert!(
                    durable.signed.contains(&digest),
                    "{at} shows round {round} before its sync"
                );
                let first = *self.shown.entry((author, round)).or_insert(digest);
                assert_eq!(first, digest, "honest validator {at} equivocates in round {round}");
            }
        }
        if let Ok(Message::Vertex(Vertex { head, .. })) = Message::decode(bytes) {
            let hold = Rank { term: head.marks.term, round: head.marks.hold };
            let is_held = durable.held.contains(&hold) || hold <= durable.height;
            assert!(
                is_held || hold.round == Round(0),
                "{at} holds {hold:?}, which is not on its disk"
            );
            assert!(head.marks.lock <= durable.proved, "{at} has a lock with no proof on its disk");
        }
    }

    /// An honest validator has just written this promise.
    pub fn signed(&mut self, core: &Core, record: &Bytes) {
        let (committee, status) = (self.epoch.committee(), core.status());
        let window = 64 * self.epoch.params.depth + 2 * EDGES;
        assert!(
            status.held as u64 <= 8 * window * committee.size() as u64,
            "it holds {}",
            status.held
        );
        let Ok(Record::Signed { vertices, .. }) = Record::decode(record) else { return };
        let [vertex] = &vertices[..] else { return };
        let (round, depth) = (vertex.head.round, self.epoch.params.depth);
        if round.0 > depth && core.vertices(round).count() < committee.one_honest() {
            let held = vertex.cites(round - depth) | status.equivocators;
            self.current.0 += 1;
            self.current.1 += u64::from(!committee.is_quorum(held));
        }
    }
}

//! What a core sends to its peers, and what it writes to its log.

use std::sync::Arc;

use tidewater_types::{Round, Ticket, ValidatorId, wire_enum, wire_struct};

use crate::{Decision, EDGES, Name, Pin, Proof, Rank, SignedHead, Twins, Vertex, Wishes};

/// The most that one request may name, and so the most vertices in its answer.
pub(crate) const MAX_ASKED: usize = 128;

/// Something to fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Want {
    /// This anchor, and a few before it.
    Anchor(Name),
    /// This vertex.
    Pin(Pin),
    /// Any vertex of this slot.
    Slot(Round, ValidatorId),
}
wire_enum!(Want { 0 => Anchor(name), 1 => Pin(pin), 2 => Slot(round, author) });

/// How far a validator's certificates go, or how far its head claims that they do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Its term.
    pub term: u64,
    /// The highest anchor that is proved.
    pub proved: Rank,
    /// The highest anchor that is committed.
    pub decided: Rank,
}
wire_struct!(Progress { term, proved, decided });

/// A message between two cores. The link authenticates its sender.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    /// The sender's own vertex.
    Vertex(Vertex),
    /// A request for vertices.
    Fetch {
        /// What the sender lacks.
        wants: Vec<Want>,
        /// The sender needs no anchor of this rank or below.
        above: Rank,
    },
    /// Some of what was asked for. An anchor comes before its ancestors.
    Fetched(Vec<Vertex>),
    /// A request for the certificates that go further than this.
    AskAbove(Progress),
    /// The answer to that.
    Certificates {
        /// What opened the sender's term.
        wishes: Option<Wishes>,
        /// Its highest proof.
        proof: Option<Proof>,
        /// Its highest commit.
        decision: Option<Arc<Decision>>,
    },
    /// Proof against an author, for the leader.
    Twins(Twins),
    /// The leader is there, although its next anchor is not.
    Ping,
    /// The sender has started, and asks how far the rounds have come. The bytes are random.
    Challenge([u8; 8]),
    /// The answer to that.
    Answer {
        /// The challenge's bytes.
        challenge: [u8; 8],
        /// The last round that the sender has signed, unless it has forgotten or may have.
        round: Option<Round>,
        /// The challenger's highest head that the sender has.
        yours: Option<SignedHead>,
    },
    /// The sender has entered this term, and this is its ticket for the lot.
    Ticket(u64, Ticket),
}
wire_enum!(Message {
    0 => Vertex(vertex),
    1 => Fetch { wants[MAX_ASKED], above },
    2 => Fetched(vertices[MAX_ASKED]),
    3 => AskAbove(progress),
    4 => Certificates { wishes, proof, decision },
    5 => Twins(twins),
    6 => Ping,
    7 => Challenge(challenge),
    8 => Answer { challenge, round, yours },
    9 => Ticket(term, ticket),
});

impl Message {
    /// The signed heads that it shows, for whoever checks that no honest validator equivocates.
    pub fn heads(&self) -> Vec<&SignedHead> {
        match self {
            Self::Vertex(vertex) => vec![&vertex.head],
            Self::Fetched(vertices) => vertices.iter().map(|it| &it.head).collect(),
            Self::Certificates { wishes, proof, decision } => {
                let decided = decision.iter().flat_map(|it| it.proof.signed().chain(&it.locks));
                let proved = proof.iter().flat_map(Proof::signed).chain(decided);
                wishes.iter().flat_map(|it| &it.heads).chain(proved).collect()
            }
            Self::Twins(twins) => vec![&twins.first, &twins.second],
            Self::Answer { yours, .. } => Vec::from_iter(yours),
            _ => Vec::new(),
        }
    }
}

/// One entry of a core's log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    /// An anchor that is whole and valid. It comes before any vertex that holds it.
    Held {
        /// The anchor.
        anchor: Vertex,
        /// The vertices that it pins.
        pinned: Vec<Vertex>,
    },
    /// Vertices that this validator has just signed, with the certificates behind their marks. The
    /// last of these records is enough to sign safely again.
    Signed {
        /// By round. There is at least one.
        vertices: Vec<Vertex>,
        /// See [`crate::Voter::silent_through`].
        silent_through: Option<Round>,
        /// What opened its term, until there is a proof from that term.
        wishes: Option<Wishes>,
        /// Its highest proof.
        proof: Option<Proof>,
    },
    /// This validator may have signed vertices that it no longer knows of.
    Forgotten,
}
wire_enum!(Record {
    0 => Held { anchor, pinned[tidewater_types::wire::TRUSTED] },
    1 => Signed { vertices[EDGES as usize], silent_through, wishes, proof },
    2 => Forgotten,
});

//! Liars, each of which is an honest core whose messages are rewritten on their way out.

use std::collections::HashMap;

use bytes::Bytes;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tidewater_ordering::{Body, Epoch, Head, Marks, Message, Name, Rank, Vertex};
use tidewater_types::{ValidatorSet, Wire};

use crate::key;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// Its victims get a twin of each vertex. If it leads, those form a second chain, for which
    /// they are sent its votes.
    Twins,
    /// Its victims get nothing.
    Hide,
    /// It never votes or serves, always wishes, and claims locks and commits that it cannot show.
    Boast,
    /// The same, and it shows no ticket, so it never leads.
    Abstain,
    /// As a leader, it pins nothing of its victims.
    Censor,
}

pub struct Liar {
    lie: Lie,
    victims: ValidatorSet,
    /// The twin of each of its anchors.
    twins: HashMap<Name, Name>,
}

impl Liar {
    pub fn new(lie: Lie, victims: ValidatorSet) -> Self {
        Self { lie, victims, twins: HashMap::new() }
    }

    pub fn rewrite(
        &mut self,
        epoch: &Epoch,
        rng: &mut ChaCha8Rng,
        to: ValidatorSet,
        bytes: Bytes,
    ) -> Vec<(ValidatorSet, Bytes)> {
        let vertex = match (self.lie, Message::decode(&bytes).unwrap()) {
            (Lie::Hide, _) => return vec![(to - self.victims, bytes)],
            (_, Message::Vertex(vertex)) => vertex,
            (Lie::Boast | Lie::Abstain, Message::Fetched(_) | Message::Certificates { .. }) => {
                return Vec::new();
            }
            (Lie::Abstain, Message::Ticket(..)) => return Vec::new(),
            _ => return vec![(to, bytes)],
        };
        let (mut head, mut body): (Head, Body) = ((*vertex.head).clone(), (*vertex.body).clone());
        let mut anchor = vertex.head.previous().zip(vertex.anchor.as_deref().cloned());
        let mut deceived = to;
        match self.lie {
            Lie::Twins => {
                let twin = |name: Name| self.twins.get(&name).copied().unwrap_or(name);
                head.marks.vote = head.marks.vote.map(twin);
                anchor = anchor.map(|(previous, anchor)| (twin(previous), anchor));
                (body.payload, deceived) = (Bytes::from_static(b"twin"), to & self.victims);
            }
            Lie::Boast | Lie::Abstain => {
                body.ticket.take_if(|_| self.lie == Lie::Abstain);
                let term = head.marks.term + u64::from(head.round.0 % 7 == 0 && rng.random());
                let lock = Rank { term, round: head.round - 1 };
                head.marks = Marks { term, wish: true, lock, commit: lock, ..Marks::default() };
                anchor = anchor.filter(|_| term == vertex.head.marks.term);
            }
            Lie::Censor => {
                if let Some((previous, anchor)) = &mut anchor {
                    *previous = self.twins.get(previous).copied().unwrap_or(*previous);
                    anchor.parents = anchor.parents - self.victims;
                    anchor.pins.retain(|pin| !self.victims.contains(pin.author));
                }
            }
            Lie::Hide => unreachable!(),
        }
        let forged = Vertex::sign(epoch, &key(head.author.index()), head, body, anchor);
        self.twins.insert(vertex.head.name(), forged.head.name());
        vec![(deceived, Message::Vertex(forged).encode()), (to - deceived, bytes)]
    }
}

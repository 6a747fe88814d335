//! The next core's vertices and messages, as a test signs and overhears them.

use std::ops::Range;

use tidewater_consensus::Statement;
use tidewater_ordering::{self as ordering, Body, Epoch, Head, Vertex};
use tidewater_types::{Chain, ParcelId, Round, Ticket, Timestamp, ValidatorId, Wire};
use tidewater_validator::{Message, core_params};

use crate::network::{Network, key};

pub fn wrap(message: ordering::Message) -> Message {
    match message {
        ordering::Message::Vertex(_) => Message::CoreVertex(message.encode()),
        _ => Message::Core(message.encode()),
    }
}

pub fn unwrap(message: &Message) -> Option<ordering::Message> {
    let (Message::CoreVertex(bytes) | Message::Core(bytes) | Message::CoreBulk(bytes)) = message
    else {
        return None;
    };
    Some(Wire::decode(bytes).unwrap())
}

pub fn acks_of(vertex: &Vertex) -> Vec<ParcelId> {
    Statement::read(&vertex.body.payload, vertex.head.round).acks
}

impl Network {
    /// Starts the only real validator, and runs until the others' answers have cleared it.
    pub fn start_among_puppets(&mut self, id: u16) {
        self.answering.extend(0..self.chain.committee().size() as u16);
        self.start(id);
        self.run_ms(300);
    }

    /// The chain id seeds the lot, and a scene must not depend on that id.
    pub fn rename_until_led_by(&mut self, leader: u16) {
        let wins = |epoch: Epoch| {
            let lot = |id| Ticket::draw(&key(id), epoch.lot_of(1)).lot();
            let own = lot(leader);
            epoch.committee().members().all(|id| own <= lot(id.0))
        };
        let mut genesis = self.chain.genesis().clone();
        for number in 0.. {
            genesis.name = format!("attacks {number}");
            self.chain = Chain::new(genesis.clone()).unwrap().into();
            if wins(self.epoch()) {
                return;
            }
        }
    }

    fn epoch(&self) -> Epoch {
        Epoch { chain: self.chain.clone(), first_leader: None, params: core_params() }
    }

    pub fn sign_vertex(&self, head: Head, body: Body) -> Vertex {
        Vertex::sign(&self.epoch(), &key(head.author.0), head, body, None)
    }

    /// Signs a vertex that says nothing. Those that differ only in `twin` are twins.
    pub fn blank(&self, round: u64, author: u16, twin: u64) -> Vertex {
        let head = Head { author: ValidatorId(author), round: Round(round), ..Head::default() };
        self.sign_vertex(head, Body { stamp: Timestamp(twin), ..Body::default() })
    }

    /// Has each vertex sent by its author.
    pub fn show(&mut self, vertices: &[Vertex], to: Range<u16>) {
        for vertex in vertices {
            let author = vertex.head.author.0;
            let message = wrap(ordering::Message::Vertex(vertex.clone()));
            self.tell(author, to.clone().filter(|id| *id != author), message);
        }
    }

    /// What real validators have signed in a round.
    pub fn signed_in(&self, round: u64) -> Vec<Vertex> {
        self.vertices.get(&round).into_iter().flat_map(|by| by.values().cloned()).collect()
    }

    /// Answers the last challenge of `to`. With no `round`, the sender has forgotten.
    pub fn answer(&mut self, from: u16, to: u16, round: Option<u64>, yours: Option<&Vertex>) {
        let (challenge, yours) = (self.challenges[&to], yours.map(|it| it.head.clone()));
        let answer = ordering::Message::Answer { challenge, round: round.map(Round), yours };
        self.say(from, to, wrap(answer));
    }

    /// Whether a validator's status shows that it holds a vertex of this slot.
    pub fn holds(&self, id: u16, round: u64, author: u16) -> bool {
        let mut graph = self.status(id).graph.into_iter();
        graph.any(|it| it.round.0 == round && it.authors.contains(ValidatorId(author)))
    }
}

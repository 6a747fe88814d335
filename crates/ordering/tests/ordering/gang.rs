//! `f` liars that run no core and act as one. Each knows at once what has reached any of them.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;
use tidewater_ordering::{Anchor, Body, Head, Marks, Message, Name, Traffic, Vertex};
use tidewater_types::{Round, Ticket, ValidatorSet, Wire};

use crate::world::World;
use crate::{id, key, ms};

const WORLD: &str = include_str!("../../../settings/profiles/world.csv");

pub struct Gang {
    pub world: World,
    pub liars: Vec<usize>,
    /// The honest vertices that they have heard, and their own.
    pub vertices: BTreeMap<(Round, usize), Vertex>,
    /// The highest round and term that they have heard of.
    pub frontier: Round,
    pub term: u64,
}

pub fn set(members: &[usize]) -> ValidatorSet {
    members.iter().copied().map(id).collect()
}

impl Gang {
    /// A committee in eight regions, with liars at random. Validator 0 leads the first term.
    pub fn new(size: usize, seed: u64, first_leader_lies: bool) -> Self {
        let mut world = World::new(size, seed);
        let one_way = |cell: &str| ms(cell.trim().parse().unwrap()) / 2;
        let rows = WORLD.lines().skip(1);
        world.regions = rows.map(|row| row.split(',').skip(1).map(one_way).collect()).collect();
        world.nodes.iter_mut().for_each(|node| node.distance = ms(0));
        let mut liars = Vec::from_iter(1..size);
        liars.shuffle(&mut world.rng);
        liars.truncate((size - 1) / 3);
        if first_leader_lies {
            liars[0] = 0;
        }
        Self { world, liars, vertices: BTreeMap::new(), frontier: Round(0), term: 1 }
    }

    /// Stops the cores of the liars, which have been honest so far.
    pub fn seize(&mut self) {
        for &liar in &self.liars {
            let node = &mut self.world.nodes[liar];
            (node.core, node.mail) = (None, Some(Vec::new()));
        }
    }

    /// Lets a millisecond pass. They answer challenges, so that they seem as near as they are.
    pub fn tick(&mut self) {
        self.world.run(1);
        for liar in self.liars.clone() {
            let mail = self.world.nodes[liar].mail.as_mut().map(std::mem::take);
            for (from, bytes) in mail.unwrap_or_default() {
                match Message::decode(&bytes).unwrap() {
                    Message::Vertex(vertex) => {
                        self.frontier = self.frontier.max(vertex.head.round);
                        self.term = self.term.max(vertex.head.marks.term);
                        self.vertices.insert((vertex.head.round, from), vertex);
                    }
                    Message::Challenge(challenge) => {
                        let round = Some(self.frontier);
                        self.send(
                            liar,
                            &[from],
                            &Message::Answer { challenge, round, yours: None },
                        );
                    }
                    _ => {}
                }
            }
        }
    }

    pub fn send(&mut self, liar: usize, to: &[usize], message: &Message) {
        self.world.send(liar, set(to), Traffic::Critical, &message.encode());
    }

    /// Signs a vertex, remembers it, and sends it to these.
    pub fn show(&mut self, head: Head, body: Body, anchor: Option<(Name, Anchor)>, to: &[usize]) {
        let (round, liar) = (head.round, head.author.index());
        let vertex = Vertex::sign(&self.world.epoch, &key(liar), head, body, anchor);
        self.send(liar, to, &Message::Vertex(vertex.clone()));
        self.vertices.insert((round, liar), vertex);
    }

    pub fn row(&self, round: Round) -> impl Iterator<Item = &Vertex> {
        self.vertices.range((round, 0)..(round + 1, 0)).map(|(_, vertex)| vertex)
    }

    /// The honest validators, the nearest to this one first.
    pub fn nearest(&self, to: usize) -> Vec<usize> {
        let mut honest = self.world.honest();
        honest.sort_by_key(|&at| (at != to, self.world.delay(at, to)));
        honest
    }

    pub fn ticket(&self, at: usize, term: u64) -> Ticket {
        Ticket::draw(&key(at), self.world.epoch.lot_of(term))
    }

    /// Who has the lowest ticket of a term.
    pub fn winner(&self, term: u64) -> usize {
        let all = 0..if term == 1 { 1 } else { self.world.nodes.len() };
        all.min_by_key(|&at| self.ticket(at, term).lot()).unwrap()
    }
}

pub fn head(liar: usize, round: Round, marks: Marks) -> Head {
    Head { author: id(liar), round, marks, ..Head::default() }
}

//! `f` liars that run no core and act as one. Each knows at once what has reached any of them.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::SliceRandom;
use tidewater_ordering::{
    Anchor, Body, Head, Marks, Message, Name, Resume, Traffic, Vertex, Want, may_open,
};
use tidewater_types::{Round, Ticket, ValidatorSet, Wire};

use crate::world::World;
use crate::{id, key, ms};

const ROUND_TRIPS: &str = include_str!("../../../settings/profiles/world.csv");

pub struct Gang {
    pub world: World,
    pub liars: Vec<usize>,
    /// The others, the nearest to validator 0 first.
    pub honest: Vec<usize>,
    /// The honest vertices that they have heard, and their own.
    pub vertices: BTreeMap<(Round, usize), Vertex>,
    /// The highest round and term that they have heard of.
    pub frontier: Round,
    pub term: u64,
    /// The requests of the last tick: to which liar, from whom, and for what.
    pub requests: Vec<(usize, usize, Vec<Want>)>,
    /// Who has asked which liar for certificates, and had no answer.
    pub unanswered: BTreeSet<(usize, usize)>,
}

pub fn set(members: &[usize]) -> ValidatorSet {
    members.iter().copied().map(id).collect()
}

pub fn head(liar: usize, round: Round, marks: Marks) -> Head {
    Head { author: id(liar), round, marks, ..Head::default() }
}

impl Gang {
    /// A committee in eight regions, with liars at random, who are honest as yet. Validator 0, in
    /// Virginia, leads the first term.
    pub fn new(size: usize, seed: u64, first_leader_lies: bool) -> Self {
        Self::in_world(World::new(size, seed), first_leader_lies)
    }

    pub fn in_world(mut world: World, first_leader_lies: bool) -> Self {
        let size = world.nodes.len();
        let one_way = |cell: &str| ms(cell.trim().parse().unwrap()) / 2;
        let rows = ROUND_TRIPS.lines().skip(1);
        world.regions = rows.map(|row| row.split(',').skip(1).map(one_way).collect()).collect();
        world.nodes.iter_mut().for_each(|node| node.distance = ms(0));
        let mut liars = Vec::from_iter(1..size);
        liars.shuffle(&mut world.rng);
        liars.truncate((size - 1) / 3);
        if first_leader_lies {
            liars[0] = 0;
        }
        let mut honest = Vec::from_iter((0..size).filter(|at| !liars.contains(at)));
        honest.sort_by_key(|&at| world.delay(at, 0));
        let (vertices, requests, unanswered) = Default::default();
        Self { world, liars, honest, vertices, frontier: Round(0), term: 1, requests, unanswered }
    }

    /// Stops the liars' cores.
    pub fn seize(&mut self) {
        for &liar in &self.liars {
            let node = &mut self.world.nodes[liar];
            (node.core, node.mail) = (None, Some(Vec::new()));
        }
    }

    /// Lets a millisecond pass. They answer challenges, so that they seem as near as they are.
    pub fn tick(&mut self) {
        self.world.run(1);
        self.requests.clear();
        for liar in self.liars.clone() {
            for (from, bytes) in self.world.nodes[liar].mail.replace(Vec::new()).expect("seized") {
                match Message::decode(&bytes).unwrap() {
                    Message::Vertex(vertex) => {
                        self.frontier = self.frontier.max(vertex.head.round);
                        self.term = self.term.max(vertex.head.marks.term);
                        self.vertices.insert((vertex.head.round, from), vertex);
                    }
                    Message::Challenge(challenge) => {
                        let (round, yours) = (Some(self.frontier), None);
                        self.send(liar, &[from], &Message::Answer { challenge, round, yours });
                    }
                    Message::Fetch { wants, .. } => self.requests.push((liar, from, wants)),
                    Message::AskAbove(_) => _ = self.unanswered.insert((from, liar)),
                    _ => {}
                }
            }
        }
    }

    pub fn wait(&mut self, millis: u64) {
        (0..millis).for_each(|_| self.tick());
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

    /// Every liar shows the same.
    pub fn all_show(&mut self, round: Round, marks: Marks, body: &Body, to: &[usize]) {
        for liar in self.liars.clone() {
            self.show(head(liar, round, marks), body.clone(), None, to);
        }
    }

    /// Shows heads of a distant round, which stay their authors' latest.
    pub fn boast(&mut self, marks: Marks, to: &[usize]) {
        self.all_show(Round(1 << 30), marks, &Body::default(), to);
    }

    /// Shows a valid anchor that follows `tip`, if there are parents, and gives the state after it.
    pub fn lead(&mut self, head: Head, body: Body, tip: &Resume, to: &[usize]) -> Option<Resume> {
        let (round, leader, term) = (head.round, head.author.index(), head.marks.term);
        let is_fit =
            |it: &&Vertex| tip.rank().term == term || may_open(term, tip.rank(), &it.head.marks);
        let fit = Vec::from_iter(self.row(round - 1).filter(is_fit));
        let parents = fit.iter().map(|it| it.head.author).collect();
        if !self.world.epoch.committee().is_quorum(parents) {
            return None;
        }
        // Rule 5 limits what it may pin of each author.
        let most = self.world.epoch.params.max_payload;
        let mut spent = vec![0; self.world.nodes.len()];
        let older = (2..=32).rev().flat_map(|back| self.row(round - back));
        let older = older.filter(|it| !tip.ordered(it.head.round).contains(it.head.author));
        let older = older.filter(|it| {
            let spent = &mut spent[it.head.author.index()];
            *spent += most / 4 + it.body.payload.len();
            *spent <= 10 * (most / 4)
        });
        let pinned = Vec::from_iter(older.chain(fit).map(Vertex::plain));
        let pins = pinned.iter().map(|it| it.head.pin()).collect();
        let anchor = Anchor { parents, pins, ..Anchor::default() };
        self.show(head, body, Some((tip.anchor(), anchor)), to);
        let commit = tip.extend(&self.world.epoch, &self.vertices[&(round, leader)], &pinned);
        Some(commit.unwrap().resume)
    }

    pub fn row(&self, round: Round) -> impl Iterator<Item = &Vertex> {
        self.vertices.range((round, 0)..(round + 1, 0)).map(|(_, vertex)| vertex)
    }

    pub fn ticket(&self, at: usize) -> Ticket {
        Ticket::draw(&key(at), self.world.epoch.lot_of(self.term))
    }

    /// Who should lead the term. No plot aims at an honest winner before it has heard its ticket.
    pub fn winner(&self) -> usize {
        let all = 0..if self.term == 1 { 1 } else { self.world.nodes.len() };
        all.min_by_key(|&at| self.ticket(at).lot()).unwrap()
    }

    /// The nearest honest validators that make a quorum with the liars, and the rest.
    pub fn voters_and_dupes(&self) -> (Vec<usize>, Vec<usize>) {
        let needed = self.world.epoch.committee().quorum() - self.liars.len();
        (self.honest[..needed].to_vec(), self.honest[needed..].to_vec())
    }
}

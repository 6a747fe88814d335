//! A committee of cores on a simulated network, each with a log that a crash cuts short.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_ordering::{
    Config, Core, Epoch, Outlook, Output, Params, Recovered, Resume, Status, SyncToken, Traffic,
};
use tidewater_types::{Height, Round, Timestamp, ValidatorSet, Wire};

use crate::judge::Judge;
use crate::liars::Liar;
use crate::{epoch, id, key, ms, serving};

pub const PAYMENT: Bytes = Bytes::from_static(b"payment");

#[derive(Clone)]
pub enum Entry {
    Record { round: Round, is_promise: bool, bytes: Bytes },
    Height(Resume),
}

#[derive(Default)]
pub struct Node {
    pub core: Option<Core>,
    pub log: Vec<Entry>,
    synced: usize,
    is_lost: bool,
    starts: u64,
    wake_at: Duration,
    /// The last height that it has taken from its core or from peers, and the last that it logged.
    pub height: Height,
    logged: Height,
    pub liar: Option<Liar>,
    /// What has come for a liar that runs no core, with each sender.
    pub mail: Option<Vec<(usize, Bytes)>>,
    /// Added to each message to or from it.
    pub distance: Duration,
    /// It hears only those on its own side.
    pub side: u8,
    /// True if it has a payload for every vertex.
    pub is_busy: bool,
    has_payment: bool,
    pub logged_bytes: usize,
    pub sent_bytes: usize,
}

enum Event {
    Deliver { from: usize, bytes: Bytes },
    Synced { start: u64, token: SyncToken, entries: usize },
    Wake,
}

pub struct World {
    pub epoch: Epoch,
    pub nodes: Vec<Node>,
    pub now: Duration,
    pub rng: ChaCha8Rng,
    pub judge: Judge,
    /// The share of messages that are lost.
    pub loss: f64,
    /// The most that is added at random to a message's delay.
    pub jitter: Duration,
    /// One-way delays between regions, beside each `distance`. Validators take regions in turn.
    pub regions: Vec<Vec<Duration>>,
    pub sync_time: Duration,
    /// The least time between one validator's steps, as on a machine that is short of CPU.
    pub time_slice: Duration,
    /// While this is false, no more heights are certified.
    pub certifies: bool,
    certified: Height,
    events: BTreeMap<(Duration, u64), (usize, Event)>,
    scheduled: u64,
}

impl World {
    /// Validators that are 2 to 80 ms apart, and always have a payload.
    pub fn new(size: usize, seed: u64) -> Self {
        Self::with(size, seed, Params::default())
    }

    pub fn with(size: usize, seed: u64, params: Params) -> Self {
        Self::in_epoch(epoch(size, seed, params), seed)
    }

    pub fn in_epoch(epoch: Epoch, seed: u64) -> Self {
        let (size, mut rng) = (epoch.committee().size(), ChaCha8Rng::seed_from_u64(seed));
        let mut node =
            |_| Node { distance: ms(rng.random_range(1..=40)), is_busy: true, ..Node::default() };
        let mut world = Self {
            nodes: (0..size).map(&mut node).collect(),
            judge: Judge::new(&epoch),
            epoch,
            now: Duration::ZERO,
            rng,
            loss: 0.0,
            jitter: ms(2),
            regions: vec![vec![Duration::ZERO]],
            sync_time: ms(2),
            time_slice: Duration::ZERO,
            certifies: true,
            certified: Height(0),
            events: BTreeMap::new(),
            scheduled: 0,
        };
        (0..size).for_each(|at| world.start(at));
        world
    }

    pub fn status(&self, at: usize) -> Status {
        self.nodes[at].core.as_ref().expect("it is up").status()
    }

    /// The validators that are up and do not lie.
    pub fn honest(&self) -> Vec<usize> {
        let is_honest =
            |at: &usize| self.nodes[*at].core.is_some() && self.nodes[*at].liar.is_none();
        (0..self.nodes.len()).filter(is_honest).collect()
    }

    /// The height that all of those have reached.
    pub fn height(&self) -> u64 {
        self.honest().iter().map(|&at| self.nodes[at].height.0).min().unwrap()
    }

    pub fn term(&self) -> u64 {
        self.honest().iter().map(|&at| self.status(at).term).max().unwrap()
    }

    /// Cuts its power. Any part of what was not synced survives.
    pub fn crash(&mut self, at: usize) {
        let node = &mut self.nodes[at];
        node.log.truncate(self.rng.random_range(node.synced..=node.log.len()));
        node.core = None;
    }

    pub fn wipe(&mut self, at: usize) {
        self.restore(at, Vec::new());
        self.nodes[at].is_lost = true;
    }

    /// Replaces its disk with an image, and tells it nothing.
    pub fn restore(&mut self, at: usize, log: Vec<Entry>) {
        let node = &mut self.nodes[at];
        (node.core, node.synced, node.log) = (None, log.len(), log);
    }

    /// Starts it, if it is down, with no more records than the host has promised to keep.
    pub fn start(&mut self, at: usize) {
        let node = &mut self.nodes[at];
        if node.core.is_some() {
            return;
        }
        let height = |it: &Entry| if let Entry::Height(it) = it { Some(it.encode()) } else { None };
        let resume = node.log.iter().rev().find_map(height).map(|it| Resume::decode(&it).unwrap());
        let resume = resume.unwrap_or_default();
        let last =
            node.log.iter().rposition(|it| matches!(it, Entry::Record { is_promise: true, .. }));
        let kept = node.log.iter().enumerate().filter_map(|(place, entry)| match entry {
            Entry::Record { round, bytes, .. }
                if *round > resume.collected() || Some(place) == last =>
            {
                Some(bytes.clone())
            }
            _ => None,
        });
        (node.height, node.logged, node.starts) =
            (resume.height(), resume.height(), node.starts + 1);
        let is_lost = node.is_lost && last.is_none();
        let recovered = Recovered { records: kept.collect(), resume, is_lost };
        let (epoch, salt) = (self.epoch.clone(), self.rng.random());
        let config = Config {
            epoch,
            id: id(at),
            key: key(at),
            salt,
            serving: serving(),
            patience: ms(2000),
        };
        node.core = Some(Core::new(config, recovered, self.now).unwrap());
        (0..self.nodes.len()).filter(|&peer| peer != at).for_each(|peer| self.link(at, peer));
        self.wake(at, self.now);
    }

    /// Brings every validator to one side again.
    pub fn heal(&mut self) {
        let sides =
            Vec::from_iter(self.nodes.iter_mut().map(|node| std::mem::take(&mut node.side)));
        for a in 0..sides.len() {
            (0..a).filter(|&b| sides[a] != sides[b]).for_each(|b| self.link(a, b));
        }
    }

    fn link(&mut self, a: usize, b: usize) {
        if self.nodes[a].core.is_some() && self.nodes[b].core.is_some() {
            for (at, peer) in [(a, b), (b, a)] {
                self.nodes[at].core.as_mut().unwrap().linked(id(peer), self.now);
                self.wake(at, self.now);
            }
        }
    }

    /// Stops every validator and every message for a while, as a machine that they share might.
    pub fn pause(&mut self, millis: u64) {
        let events = std::mem::take(&mut self.events).into_iter();
        self.events =
            events.map(|((time, number), it)| ((time + ms(millis), number), it)).collect();
        self.nodes
            .iter_mut()
            .for_each(|node| node.wake_at = node.wake_at.saturating_add(ms(millis)));
        self.now += ms(millis);
    }

    /// Gives a validator a [`PAYMENT`] for its next vertex.
    pub fn pay(&mut self, at: usize) {
        self.nodes[at].has_payment = true;
        self.wake(at, self.now);
    }

    pub fn run(&mut self, millis: u64) {
        self.run_until(millis, |_| false);
    }

    /// Runs until `is_done`, and says how many milliseconds that took, unless it was over `millis`.
    pub fn run_until(&mut self, millis: u64, is_done: impl Fn(&Self) -> bool) -> Option<u64> {
        let (began, mut looked_at) = (self.now, self.now);
        while let Some(next) =
            self.events.first_entry().filter(|it| it.key().0 <= began + ms(millis))
        {
            let ((time, _), (at, event)) = next.remove_entry();
            self.now = time;
            self.happen(at, event);
            if time >= looked_at + ms(5) {
                looked_at = time;
                if is_done(self) {
                    return Some((time - began).as_millis() as u64);
                }
            }
        }
        self.now = began + ms(millis);
        None
    }

    /// How many heights everyone gains in this time.
    pub fn heights_in(&mut self, millis: u64) -> u64 {
        let before = self.height();
        self.run(millis);
        self.height() - before
    }

    fn schedule(&mut self, time: Duration, at: usize, event: Event) {
        let slice = (self.time_slice.as_nanos() as u64).max(1);
        let time = Duration::from_nanos((time.as_nanos() as u64).next_multiple_of(slice));
        self.scheduled += 1;
        self.events.insert((time, self.scheduled), (at, event));
    }

    fn wake(&mut self, at: usize, time: Duration) {
        self.nodes[at].wake_at = time;
        self.schedule(time, at, Event::Wake);
    }

    fn happen(&mut self, at: usize, event: Event) {
        let (node, now) = (&mut self.nodes[at], self.now);
        if let (Some(mail), Event::Deliver { from, bytes }) = (&mut node.mail, &event) {
            mail.push((*from, bytes.clone()));
        }
        let Some(core) = &mut node.core else { return };
        match event {
            Event::Deliver { from, bytes } => core.receive(id(from), &bytes, now),
            Event::Synced { start, token, entries } if start == node.starts => {
                node.log[node.synced.min(entries)..entries]
                    .iter()
                    .for_each(|it| self.judge.synced(at, it));
                node.synced = node.synced.max(entries);
                core.synced(token, now);
            }
            Event::Wake if node.wake_at <= now => node.wake_at = Duration::MAX,
            Event::Wake | Event::Synced { .. } => return,
        }
        self.step(at);
    }

    fn step(&mut self, at: usize) {
        let (node, now) = (&mut self.nodes[at], self.now);
        let core = node.core.as_mut().unwrap();
        if self.certifies {
            self.certified = self.judge.certifiable();
        }
        // The host takes heights from peers only when the core says that it must.
        let known =
            if core.is_left_behind() { self.certified } else { self.certified.min(node.height) };
        if known > node.logged {
            let resume = self.judge.resume(known);
            core.certified(resume);
            node.log.push(Entry::Height(resume.clone()));
            (node.logged, node.height) = (known, node.height.max(known));
        }
        let stamp = Some(Timestamp(now.as_millis() as u64));
        let outlook = Outlook {
            stamp,
            is_waiting: node.is_busy || node.has_payment,
            certified: self.certified,
        };
        let outputs =
            core.step(now, outlook, |round| match std::mem::take(&mut node.has_payment) {
                true => PAYMENT,
                false if node.is_busy => (round, node.starts).encode(),
                false => Bytes::new(),
            });
        while let Some(commit) = core.next_commit() {
            assert_eq!(commit.resume.height(), node.height + 1, "a gap in {at}'s heights");
            node.height = commit.resume.height();
            self.judge.committed(at, commit, now);
        }
        let deadline = core.deadline();
        assert!(deadline > now, "validator {at} spins");
        if deadline < node.wake_at {
            self.wake(at, deadline);
        }
        outputs.into_iter().for_each(|output| self.carry_out(at, output));
    }

    fn carry_out(&mut self, at: usize, output: Output) {
        let node = &mut self.nodes[at];
        match output {
            Output::Send { to, traffic, bytes } => {
                node.sent_bytes += bytes.len() * to.len();
                let sends = match &mut node.liar {
                    Some(liar) => liar.rewrite(&self.epoch, &mut self.rng, to, bytes),
                    None => {
                        self.judge.sent(at, &bytes);
                        vec![(to, bytes)]
                    }
                };
                sends.into_iter().for_each(|(to, bytes)| self.send(at, to, traffic, &bytes));
            }
            Output::Log { round, is_promise, bytes } => {
                node.logged_bytes += bytes.len();
                if node.liar.is_none() && is_promise {
                    self.judge.signed(node.core.as_ref().unwrap(), &bytes);
                }
                node.log.push(Entry::Record { round, is_promise, bytes });
            }
            Output::Sync(token) => {
                let synced = Event::Synced { start: node.starts, token, entries: node.log.len() };
                self.schedule(self.now + self.sync_time, at, synced);
            }
            Output::Seen(_) | Output::Forgotten => {}
            Output::Misbehaved(peer, fault) => {
                assert!(self.nodes[peer.index()].liar.is_some(), "honest {peer} {fault}");
            }
            Output::Forked(rank) => panic!("a fork: validator {at} cannot commit {rank:?}"),
        }
    }

    /// How long a message takes, before jitter.
    pub fn delay(&self, from: usize, to: usize) -> Duration {
        let between = self.regions[from % self.regions.len()][to % self.regions.len()];
        self.nodes[from].distance + between + self.nodes[to].distance
    }

    pub fn send(&mut self, from: usize, to: ValidatorSet, traffic: Traffic, bytes: &Bytes) {
        let loss = if traffic == Traffic::Critical { self.loss * self.loss } else { self.loss };
        for peer in to.iter().map(|peer| peer.index()) {
            let (a, b) = (&self.nodes[from], &self.nodes[peer]);
            if a.side == b.side && !self.rng.random_bool(loss) {
                let delay = self.delay(from, peer) + self.jitter.mul_f64(self.rng.random());
                self.schedule(
                    self.now + delay,
                    peer,
                    Event::Deliver { from, bytes: bytes.clone() },
                );
            }
        }
    }
}

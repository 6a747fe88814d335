//! One validator's catching up, with the test speaking for all its peers.
//!
//! Peers answer with the real [`serve`], over a link of 1 Gbit/s into the validator. Every step of
//! every test checks the bounds on requests and on memory.

mod checkpoints;
mod heights;
mod past;

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use tidewater_types::Wire;

use self::past::{Holding, Past};
use super::*;
use crate::finality::history::{Answer, Reply, serve};
use crate::fixture::config;
use crate::outbox::Outbox;
use crate::{Effect, Job, Record};

const STEP_MS: u64 = 20;
const ROUND_TRIP_MS: u64 = 200;
/// Just before the peer would be probed.
const LAST_MOMENT_MS: u64 = 950;
const LINK_BYTES_PER_US: u64 = 125;
/// What execution gets through in a step: heights at 40,000 transactions a second, or pieces.
const JOBS_IN_A_STEP: usize = 8;

/// How a peer treats a request. Each answer takes so many milliseconds.
#[derive(Clone, Debug)]
enum Act {
    Serve(u64),
    /// Serves the least that is true.
    Drip(u64),
    Falsify(u64),
    Deny,
    Stall,
    /// Drops its link, and links again.
    HangUp(u64),
    /// Sends a true reply twenty times, and says each time that more follows.
    Ramble,
    /// Gives this answer at once.
    Say(Answer),
}

const HONEST: Act = Act::Serve(ROUND_TRIP_MS);
const SERVING_FAULTS: [Act; 7] = [
    Act::Drip(LAST_MOMENT_MS),
    Act::Drip(0),
    Act::Falsify(LAST_MOMENT_MS),
    Act::Falsify(0),
    Act::Deny,
    Act::Stall,
    Act::HangUp(80),
];

/// A request as its peer sees it.
#[derive(Clone, Copy)]
struct Asked {
    peer: u16,
    first: Chunk,
    now_ms: u64,
    /// The asker's height.
    reached: u64,
}

/// Validator 0, at the genesis, and its peers.
struct Scene {
    past: Past,
    /// The height that the peers claim at first.
    network: u64,
    heights_per_s: u64,
    /// Whether a peer holds an item, at a time in milliseconds.
    holds: Box<dyn Fn(u16, Item, u64) -> bool>,
    /// Whether a peer's budget admits a request of some cost, at some time.
    admits: Box<dyn FnMut(u16, usize, Duration) -> bool>,
    is_execution_stuck: bool,
    unlinked: ValidatorSet,
    at: Standpoint,

    catch_up: CatchUp,
    cx: Context,
    now_ms: u64,
    /// Each peer's replies on their way, with when they are due. `None` drops the link.
    post: BTreeMap<u16, VecDeque<(u64, Option<Bytes>)>>,
    link_free_at_us: u64,
    /// The requests that have had no reply.
    open: BTreeMap<u16, Vec<Chunk>>,
    tasks: VecDeque<Task>,

    requests: u64,
    received_bytes: usize,
    /// How many downloads were given up after their manifests had come.
    wasted_downloads: u64,
    has_left_a_download: bool,
    is_restoring: bool,
    checkpoint_taken: Option<u64>,
    mended: BTreeSet<u64>,
}

impl Scene {
    fn among(size: u16, network: u64) -> Self {
        Self::with(config(size), network)
    }

    fn archive(size: u16, network: u64) -> Self {
        Self::with(Config { archive: true, ..config(size) }, network)
    }

    fn with(config: Config, network: u64) -> Self {
        let peers = Peers::new(config.chain.committee(), config.tuning);
        Self {
            past: Past::new(config.chain.clone()),
            network,
            heights_per_s: 0,
            holds: Box::new(|_, _, _| true),
            admits: Box::new(|_, _, _| true),
            is_execution_stuck: false,
            unlinked: ValidatorSet::default(),
            at: Standpoint { is_held_up: true, ..Standpoint::default() },
            catch_up: CatchUp::new(&config),
            cx: Context { now: Duration::ZERO, peers, outbox: Outbox::default() },
            now_ms: 0,
            post: BTreeMap::new(),
            link_free_at_us: 0,
            open: BTreeMap::new(),
            tasks: VecDeque::new(),
            requests: 0,
            received_bytes: 0,
            wasted_downloads: 0,
            has_left_a_download: false,
            is_restoring: false,
            checkpoint_taken: None,
            mended: BTreeSet::new(),
        }
    }

    fn reached(&self) -> u64 {
        self.at.next().0 - 1
    }

    fn chain_height(&self) -> u64 {
        self.network + self.now_ms * self.heights_per_s / 1000
    }

    /// Whether it is near enough to follow the graph.
    fn is_current(&self) -> bool {
        self.reached() + BEHIND_HEIGHTS >= self.chain_height()
    }

    fn has_checkpoint(&self) -> bool {
        self.checkpoint_taken.is_some()
    }

    /// Runs until it `is_done`, which must be within `limit_s` of the start.
    #[track_caller]
    fn within_s(&mut self, limit_s: u64, is_done: fn(&Self) -> bool, act: impl Fn(Asked) -> Act) {
        while !is_done(self) {
            assert!(self.now_ms < limit_s * 1000, "at height {} after {limit_s} s", self.reached());
            self.step(&act);
        }
        println!("{} ms, {} MB", self.now_ms, self.received_bytes / 1_000_000);
    }

    fn run_ms(&mut self, ms: u64, act: impl Fn(Asked) -> Act) {
        (0..ms / STEP_MS).for_each(|_| self.step(&act));
    }

    fn step(&mut self, act: &dyn Fn(Asked) -> Act) {
        self.now_ms += STEP_MS;
        self.cx.now = Duration::from_millis(self.now_ms);
        for peer in self.catch_up.chain.committee().members().skip(1) {
            self.cx.peers.connect(peer);
            self.cx.peers.get_mut(peer).height = Height(self.chain_height());
        }
        self.unlinked.iter().for_each(|peer| self.hang_up(peer.0));
        self.deliver();
        if !self.is_execution_stuck {
            (0..JOBS_IN_A_STEP).for_each(|_| self.execute());
        }
        self.at.witness = Some(self.past.header(self.chain_height()));
        self.catch_up.ask(self.at, &mut self.cx);
        for effect in self.cx.outbox.take() {
            match effect {
                Effect::Send(to, bytes) => match Message::decode(&bytes) {
                    Ok(Message::Request(request)) => self.hear(to.0, request, act),
                    other => panic!("{other:?}"),
                },
                Effect::Execute(Job(task)) => self.tasks.push_back(task),
                Effect::Append(Record::Height { record, .. }) => {
                    assert!(record == self.past.record(record.height().0));
                    self.mended.insert(record.height().0);
                }
                // The log has nothing to add.
                Effect::Recall(_) => {}
                other => panic!("{other:?}"),
            }
        }
        let held = self.catch_up.heights.bytes();
        assert!(held <= (49 << 20) + self.past.body_bytes(), "it holds {held} bytes of heights");
    }

    fn hear(&mut self, peer: u16, request: Request, act: &dyn Fn(Asked) -> Act) {
        self.requests += 1;
        if !(self.admits)(peer, request.cost(), self.cx.now) {
            return;
        }
        let is_probe = request.chunks.is_empty();
        if !is_probe {
            let earlier = self.open.insert(peer, request.chunks.clone());
            assert_eq!(earlier, None, "peer {peer} has two requests open");
            let copies = self.open.values().filter(|it| it.first() == request.chunks.first());
            // A checkpoint that is tried again may still be asked of those that stalled last time.
            let most = self.past.chain.committee().one_honest();
            assert!(self.has_left_a_download || copies.count() <= most);
        }
        let (id, now_ms, count) = (request.id, self.now_ms, request.chunks.len());
        let Some(&first) = self.open.get(&peer).and_then(|it| it.first()) else {
            // The request that this probe follows was refused, or has been answered.
            let reply = Message::Reply(Reply::of(id, Vec::new())).encode();
            let queue = self.post.entry(peer).or_default();
            return queue.push_back((now_ms + ROUND_TRIP_MS, Some(reply)));
        };
        let history = Holding { past: &self.past, holds: &|item| (self.holds)(peer, item, now_ms) };
        let say = |answers| vec![Message::Reply(Reply::of(id, answers)).encode()];
        let (delay_ms, replies) = match act(Asked { peer, first, now_ms, reached: self.reached() })
        {
            Act::Stall => return,
            _ if is_probe => (ROUND_TRIP_MS, say(Vec::new())),
            Act::Serve(ms) => (ms, serve(request, &history)),
            Act::Drip(ms) => (ms, serve(least(request), &history)),
            Act::Falsify(ms) => {
                let mut reply = serve(least(request), &history)[0].to_vec();
                *reply.last_mut().unwrap() ^= 1;
                (ms, vec![reply.into()])
            }
            Act::Ramble => {
                let Ok(Message::Reply(reply)) = Message::decode(&serve(request, &history)[0])
                else {
                    panic!("it is no reply")
                };
                self.open.remove(&peer);
                (0, vec![Message::Reply(Reply { has_more: true, ..reply }).encode(); 20])
            }
            Act::Deny => (0, say(vec![Answer::Lacking; count])),
            Act::HangUp(ms) => {
                return self.post.entry(peer).or_default().push_back((now_ms + ms, None));
            }
            Act::Say(answer) => (0, say(vec![answer])),
        };
        let due = replies.into_iter().map(|reply| (now_ms + delay_ms, Some(reply)));
        self.post.entry(peer).or_default().extend(due);
    }

    fn deliver(&mut self) {
        let fronts = |post: &BTreeMap<u16, VecDeque<(u64, _)>>| {
            post.iter().filter_map(|(peer, queue)| Some((queue.front()?.0, *peer))).min()
        };
        self.link_free_at_us = self.link_free_at_us.max((self.now_ms - STEP_MS) * 1000);
        while self.link_free_at_us < self.now_ms * 1000
            && let Some((_, peer)) = fronts(&self.post).filter(|(due_ms, _)| *due_ms <= self.now_ms)
        {
            let Some((_, Some(bytes))) = self.post.get_mut(&peer).unwrap().pop_front() else {
                self.hang_up(peer);
                continue;
            };
            self.link_free_at_us += bytes.len() as u64 / LINK_BYTES_PER_US;
            self.received_bytes += bytes.len();
            if let Ok(Message::Reply(reply)) = Message::decode(&bytes) {
                if !reply.has_more {
                    self.open.remove(&peer);
                }
                let tip = Height(self.reached());
                self.catch_up.reply(ValidatorId(peer), reply, tip, &mut self.cx);
            }
        }
    }

    fn hang_up(&mut self, peer: u16) {
        self.cx.peers.disconnect(ValidatorId(peer));
        self.post.remove(&peer);
        self.open.remove(&peer);
    }

    /// Stands in for execution, and does one job.
    fn execute(&mut self) {
        let (now, tip) = (self.cx.now, Height(self.reached()));
        let record = match self.tasks.pop_front() {
            Some(Task::Restore { ticket, manifest, .. }) => {
                self.is_restoring |= Past::is_true(&manifest);
                let pieces = Past::is_true(&manifest).then_some(self.past.pieces);
                return self.catch_up.manifest_checked(ticket, pieces, now);
            }
            Some(Task::Piece { ticket, index, bytes }) => {
                assert!(self.is_restoring, "a piece has come with no manifest");
                return self.catch_up.piece_checked(ticket, index, Past::is_true(&bytes), now);
            }
            Some(Task::Abandon) => {
                self.has_left_a_download = true;
                self.wasted_downloads += u64::from(std::mem::take(&mut self.is_restoring));
                return;
            }
            Some(other) => panic!("{other:?}"),
            None => match self.catch_up.take_checkpoint(tip) {
                Some(record) => {
                    Some(record).inspect(|it| self.checkpoint_taken = Some(it.height().0))
                }
                None => self.catch_up.take_height(tip + 1),
            },
        };
        if let Some(record) = record {
            assert!(record == self.past.record(record.height().0), "it took a false record");
            (self.at.tip, self.at.ordered) = (Some(*record.header()), record.height());
        }
    }
}

/// The first `liars` peers have this `serving_fault`. They are neighbours, so they are met all in a row.
fn lying(liars: u16, serving_fault: &Act) -> impl Fn(Asked) -> Act {
    move |asked| if asked.peer <= liars { serving_fault.clone() } else { HONEST }
}

/// The smallest part of a request that gets a true answer with some bytes.
fn least(mut request: Request) -> Request {
    request.chunks.truncate(1);
    if matches!(request.chunks[0].item(), Item::Record(_)) {
        request.room = CHUNK_BYTES;
    }
    request
}

//! Real validators in memory, one tick apart. The test speaks for those that it does not start.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::{Citation, Layer, Slot, Vertex};
use tidewater_ledger::State;
use tidewater_types::{
    Batch, Chain, Genesis, Height, HeightRecord, Protocol, Round, SecretKey, Timestamp,
    ValidatorEntry, ValidatorId, Verified, Wire,
};
use tidewater_validator::{
    Config, Effect, Execution, Hinted, History, Log, Memory, Message, Now, Output, Query, Record,
    Recovered, Status, Validator, serve,
};

const TICK_MS: u64 = 10;

pub struct Network {
    pub chain: Arc<Chain>,
    /// Whether validators start as archives.
    pub archive: bool,
    pub checkpoint_asked_for: bool,
    /// Every message that a real validator has sent to one peer in particular: when in ms, and its
    /// bytes.
    pub sent: Vec<(u64, usize)>,
    running: BTreeMap<u16, Running>,
    links: BTreeSet<(u16, u16)>,
    /// From whom, to whom, and what. Delivered in this order at the next tick.
    in_flight: Vec<(u16, u16, Bytes)>,
    now_ms: u64,
}

struct Running {
    validator: Validator,
    execution: Execution,
    disk: Disk,
}

#[derive(Default)]
struct Disk {
    vertices: BTreeSet<Citation>,
    heights: BTreeMap<Height, Arc<HeightRecord>>,
}

impl Log for Disk {
    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl History for Disk {
    fn height(&self, height: Height) -> Option<Arc<HeightRecord>> {
        self.heights.get(&height).cloned()
    }

    fn checkpoint(&self) -> Option<(Arc<HeightRecord>, Bytes)> {
        None
    }

    fn piece(&self, _: Height, _: u32) -> Option<Bytes> {
        None
    }
}

pub fn venue_key() -> SecretKey {
    SecretKey::from_seed([255; 32])
}

fn key(id: u16) -> SecretKey {
    SecretKey::from_seed([id as u8; 32])
}

pub fn plain(vertex: &Vertex) -> Hinted {
    Hinted { hints: Vec::new(), vertex: vertex.clone() }
}

impl Network {
    pub fn of(size: u16) -> Self {
        let entry = |id| ValidatorEntry {
            key: key(id).public(),
            address: String::new(),
            api: String::new(),
        };
        let genesis = Genesis {
            name: "attacks".into(),
            test: true,
            open_quota: 0,
            assets: vec!["USD".into()],
            venues: vec![venue_key().public()],
            protocol: Protocol::default(),
            validators: (0..size).map(entry).collect(),
            accounts: Vec::new(),
        };
        Self {
            chain: Arc::new(Chain::new(genesis).unwrap()),
            archive: false,
            checkpoint_asked_for: false,
            sent: Vec::new(),
            running: BTreeMap::new(),
            links: BTreeSet::new(),
            in_flight: Vec::new(),
            now_ms: 0,
        }
    }

    /// Starts a new validator, linked to everyone.
    pub fn start(&mut self, id: u16) {
        self.launch(id, Memory::NeverSigned, &[]);
    }

    /// Starts one that holds `vertices`, fetches and serves, but is never cleared to sign.
    pub fn start_holding(&mut self, id: u16, vertices: &[Vertex]) {
        self.launch(id, Memory::Forgotten, vertices);
    }

    /// Brings all of a validator's links up or down.
    pub fn link(&mut self, id: u16, up: bool) {
        let others = (0..self.chain.committee().size() as u16).filter(|other| *other != id);
        for (here, there) in others.flat_map(|other| [(id, other), (other, id)]) {
            let _ = if up {
                self.links.insert((here, there))
            } else {
                self.links.remove(&(here, there))
            };
            match self.running.get_mut(&here) {
                Some(running) if up => running.validator.connected(ValidatorId(there)),
                Some(running) => running.validator.disconnected(ValidatorId(there)),
                None => {}
            }
        }
    }

    /// Delivers a message at the next tick, after those that real validators have sent.
    pub fn say(&mut self, from: u16, to: u16, message: Message) {
        self.in_flight.push((from, to, message.encode()));
    }

    pub fn run_ms(&mut self, ms: u64) {
        self.run_ms_with(ms, |_| ());
    }

    /// Runs, and gives the liars a turn before every tick.
    pub fn run_ms_with(&mut self, ms: u64, mut liars: impl FnMut(&mut Self)) {
        for _ in 0..ms / TICK_MS {
            liars(self);
            self.tick();
        }
    }

    pub fn status(&self, id: u16) -> Status {
        self.running[&id].validator.status()
    }

    pub fn submit(&mut self, id: u16, batch: &Batch, hold_ms: u64) {
        let validator = &mut self.running.get_mut(&id).unwrap().validator;
        validator.submit(Verified::vouch(batch.clone()), Duration::from_millis(hold_ms)).unwrap();
    }

    /// How many batches a validator's log holds, dropped copies included.
    pub fn batches_ordered(&self, id: u16) -> usize {
        self.running[&id].disk.heights.values().map(|record| record.batches.len()).sum()
    }

    pub fn record(&self, id: u16, height: Height) -> &HeightRecord {
        &self.running[&id].disk.heights[&height]
    }

    pub fn shuns(&self, id: u16, peer: usize) -> bool {
        self.status(id).peers[peer].shunned
    }

    pub fn has_accepted(&self, id: u16, vertex: &Vertex) -> bool {
        self.running[&id].disk.vertices.contains(&vertex.citation())
    }

    /// Signs an empty vertex. Those that differ only in `twin` are twins.
    pub fn vertex(&self, round: u64, author: u16, twin: u64, parents: &[Vertex]) -> Vertex {
        self.loaded_vertex(round, author, twin, parents, Vec::new())
    }

    pub fn loaded_vertex(
        &self,
        round: u64,
        author: u16,
        twin: u64,
        parents: &[Vertex],
        payload: Vec<Bytes>,
    ) -> Vertex {
        let mut parents = parents.to_vec();
        parents.sort_by_key(Vertex::author);
        let digests: Vec<_> = parents.iter().map(|parent| parent.digest().0).collect();
        let layer = parents.first().map(|_| Layer {
            round: Round(round - 1),
            authors: parents.iter().map(Vertex::author).collect(),
            digest: Layer::digest_of(&digests),
        });
        let slot = Slot { round: Round(round), author: ValidatorId(author) };
        let (salt, layers) = (twin.to_le_bytes(), Vec::from_iter(layer));
        Vertex::sign(&self.chain, &key(author), slot, Timestamp(0), salt, layers, payload)
    }

    /// A vertex from each of `authors`, all with the same parents.
    pub fn round(
        &self,
        round: u64,
        authors: std::ops::Range<u16>,
        parents: &[Vertex],
    ) -> Vec<Vertex> {
        authors.map(|author| self.vertex(round, author, 0, parents)).collect()
    }

    fn launch(&mut self, id: u16, memory: Memory, vertices: &[Vertex]) {
        let config = Config {
            chain: self.chain.clone(),
            id: ValidatorId(id),
            key: key(id),
            salt: [id as u8 + 1; 8],
            min_round: Duration::from_millis(100),
            queue_bytes: 1 << 20,
            archive: self.archive,
            trust_forgotten_peers: false,
        };
        let recovered =
            Recovered { memory, height: None, vertices: vertices.iter().map(plain).collect() };
        let state = State::genesis(self.chain.genesis());
        let running = Running {
            validator: Validator::new(config, recovered, self.now()),
            execution: Execution::new(self.chain.clone(), 1, state, None),
            disk: Disk::default(),
        };
        self.running.insert(id, running);
        self.link(id, true);
    }

    fn now(&self) -> Now {
        Now { elapsed: Duration::from_millis(self.now_ms), timestamp: Timestamp(self.now_ms) }
    }

    fn tick(&mut self) {
        self.now_ms += TICK_MS;
        for (from, to, message) in self.in_flight.drain(..) {
            if let (true, Some(running)) =
                (self.links.contains(&(from, to)), self.running.get_mut(&to))
            {
                running.validator.receive(ValidatorId(from), message);
            }
        }
        let (now, size) = (self.now(), self.chain.committee().size() as u16);
        for (&id, Running { validator, execution, disk }) in &mut self.running {
            let mut send = |to: u16, message| self.in_flight.push((id, to, message));
            for effect in validator.step(now) {
                match effect {
                    Effect::Send(to, message) => {
                        self.sent.push((self.now_ms, message.len()));
                        send(to.0, message)
                    }
                    Effect::Broadcast(message, _) => {
                        (0..size).for_each(|to| send(to, message.clone()))
                    }
                    Effect::Serve(to, request) => {
                        self.checkpoint_asked_for |= request.query == Query::Checkpoint;
                        send(to.0, serve(request, disk));
                    }
                    Effect::Append(Record::Accepted(hinted)) => {
                        disk.vertices.insert(hinted.vertex.citation());
                    }
                    Effect::Append(Record::Height { record, .. }) => {
                        disk.heights.insert(record.height(), record);
                    }
                    Effect::Sync(unsent) => validator.synced(unsent.sync(disk).unwrap()),
                    Effect::Execute(job) => {
                        for output in execution.run(job) {
                            if let Output::Report(report) = output {
                                validator.executed(report);
                            }
                        }
                    }
                    Effect::Halt(halt) => panic!("validator {id}: {halt}"),
                    Effect::Append(_) | Effect::Certified { .. } => {}
                }
            }
        }
    }
}

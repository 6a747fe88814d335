//! A private chain whose council replaces its validators. Each has its own disk, learns of
//! hand-overs by itself, and links only to those on its roster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_ledger::{Restore, State};
use tidewater_store::{CoreRecord, KeptWitness};
use tidewater_types::*;
use tidewater_validator::{
    Config, Effect, Execution, History, Memory, Now, Output, Phase, Record, Recovered, Status,
    Tuning, Unsent, Validator, Waits, Witness, serve,
};

use crate::disk::Disk;
use crate::network::{Network, key, venue_key};

const TICK_MS: u64 = 10;
const COUNCILLOR: u16 = 200;
pub const CHECKPOINT_HEIGHTS: u64 = 32;

/// One validator's key and disk.
pub struct Machine {
    key: SecretKey,
    chain: Chain,
    pub disk: Disk,
    pub is_archive: bool,
    pub memory: Memory,
    /// The number in its config, if that is not the one by which its peers know it.
    pub set_up_as: Option<u16>,
    /// Whether its syncs wait, so that it sends no vertex which it signs.
    pub is_frozen: bool,
    /// Whether it may halt as forked. Otherwise that fails the test.
    pub may_fork: bool,
    pub serves_venues: bool,
    /// What ordering has logged in this epoch.
    log: (Epoch, Vec<CoreRecord>, Vec<Parcel>),
    collected: BTreeMap<Height, Round>,
    witness: Option<KeptWitness>,
    process: Option<Process>,
}

struct Process {
    validator: Validator,
    execution: Execution,
    roster: Arc<Roster>,
    syncs: Vec<Unsent>,
}

impl Machine {
    fn new(key: SecretKey, chain: Chain, memory: Memory) -> Self {
        Self {
            key,
            log: (chain.latest().epoch(), Vec::new(), Vec::new()),
            chain,
            disk: Disk::default(),
            is_archive: false,
            is_frozen: false,
            may_fork: false,
            serves_venues: true,
            set_up_as: None,
            memory,
            collected: BTreeMap::new(),
            witness: None,
            process: None,
        }
    }

    fn append(&mut self, record: Record) {
        self.disk.append(record.clone());
        if let Record::Signed(hinted) = &record {
            self.memory = Memory::LastSigned(hinted.encode());
        }
        match record.into() {
            tidewater_store::Record::Core(record) => self.log.1.push(record),
            tidewater_store::Record::Parcel(parcel) => self.log.2.push(parcel),
            tidewater_store::Record::Forgotten => self.memory = Memory::Forgotten,
            tidewater_store::Record::Epoch(epoch, memory) => {
                (self.log, self.memory) = ((epoch, Vec::new(), Vec::new()), memory);
            }
            tidewater_store::Record::Witness(witness) => self.witness = witness,
            tidewater_store::Record::Absentees(_) => {}
            tidewater_store::Record::Height { record, collected } => {
                self.collected.insert(record.height(), collected);
            }
        }
    }

    /// As the store does: the newest checkpoint, and then the log up to its first gap.
    fn recover(&mut self, chain: &Arc<Chain>) -> (Execution, Recovered) {
        if self.log.0 != chain.epoch() {
            let has_forgotten = matches!(self.memory, Memory::Forgotten);
            let memory = if has_forgotten { Memory::Forgotten } else { Memory::NeverSigned };
            self.append(Record::Epoch(chain.epoch(), memory));
        }
        let checkpoint = self.disk.last_checkpoint().and_then(|it| self.disk.checkpoint(it));
        let state = checkpoint.as_ref().map_or(State::genesis(chain.genesis()), |(record, it)| {
            let mut restore = Restore::of_checkpoint(chain, record.header(), it).unwrap();
            for index in 0..restore.piece_count() {
                restore.add(index, &self.disk.piece(record.height(), index).unwrap()).unwrap();
            }
            restore.finish().unwrap()
        });
        let mut height = checkpoint.map(|(record, _)| record);
        let mut execution = Execution::new(chain.clone(), 1, state, height.as_deref());
        while let Some(record) = self.disk.height(execution.height() + 1) {
            execution.replay(&record).unwrap();
            height = Some(record);
        }
        execution.settle().unwrap();
        let floor = height.as_ref().filter(|it| it.header().epoch() == chain.epoch());
        let floor = floor.map(|it| self.collected[&it.height()]).unwrap_or_default();
        let recovered = Recovered {
            memory: self.memory.clone(),
            height,
            nonces: execution.used_nonces(),
            council: execution.council().cloned(),
            core: self.log.1.iter().filter(|it| it.round > floor).cloned().collect(),
            parcels: self.log.2.iter().filter(|it| it.slot().round > floor).cloned().collect(),
            witness: self.witness.clone(),
            reads_from: Height(0),
            absentees: self.disk.absentees,
        };
        (execution, recovered)
    }

    /// Takes one step, and gives what it sends.
    fn step(&mut self, now: Now, skips_checkpoints: bool) -> Vec<(ValidatorId, Bytes)> {
        let Some(mut process) = self.process.take() else { return Vec::new() };
        let (Process { validator, execution, roster, syncs }, mut sent) =
            (&mut process, Vec::new());
        if self.is_archive && now.elapsed.subsec_nanos() == 0 {
            let is_lacking = |it: &u64| !self.disk.heights.contains_key(&Height(*it));
            // As in the store, the gaps take turns of five seconds, the newest first.
            let lacking = Vec::from_iter((1..execution.height().0).rev().filter(is_lacking));
            let gaps = Vec::from_iter(lacking.chunk_by(|later, earlier| *later == earlier + 1));
            if let Some(gap) = gaps.iter().cycle().nth(now.elapsed.as_secs() as usize / 5) {
                validator.mend(Height(gap[gap.len() - 1])..=Height(gap[0]));
            }
        }
        for effect in validator.step(now) {
            match effect {
                Effect::Send(to, it) => sent.push((to, it)),
                Effect::Broadcast(it, _) => {
                    sent.extend(roster.seated.iter().map(|to| (to, it.clone())));
                }
                Effect::Serve(to, it) => {
                    sent.extend(serve(it, &self.disk).into_iter().map(|it| (to, it)));
                }
                Effect::Append(record) => self.append(record),
                Effect::Sync(unsent) => syncs.push(unsent),
                Effect::Execute(job) => {
                    for output in execution.run(job) {
                        match output {
                            Output::Report(report) => validator.executed(report),
                            Output::Checkpoint(step) => self.disk.write(step),
                        }
                    }
                    while let Some(step) = execution.checkpoint_step() {
                        if !skips_checkpoints {
                            self.disk.write(step);
                        }
                    }
                }
                Effect::Recall(height) => {
                    self.disk.height(height).into_iter().for_each(|it| validator.recalled(it));
                }
                Effect::Compare(_, shown) => {
                    let witness = Witness::compare(&shown, &self.disk, validator.chain());
                    assert!(witness.is_none(), "the chain has forked");
                }
                Effect::Roster(new) => *roster = new,
                Effect::Forked(_) if self.may_fork => self.serves_venues = false,
                Effect::Unforked => self.serves_venues = true,
                Effect::Certified { .. } | Effect::Lapsed(_) | Effect::LetGo => {}
                other => panic!("{other:?}"),
            }
        }
        for unsent in syncs.extract_if(.., |_| !self.is_frozen) {
            validator.synced(unsent.sync(&mut self.disk).unwrap());
        }
        self.process = Some(process);
        sent
    }
}

pub struct Stage {
    /// By number. A newcomer takes the place of whoever had its number.
    pub machines: BTreeMap<u16, Machine>,
    /// It knows every hand-over.
    pub chain: Chain,
    /// Whether validators fail to finish their checkpoints, as if they crashed during each.
    pub skips_checkpoints: bool,
    /// Whether all but archives serve no height up to their ripe checkpoint.
    pub prunes: bool,
    links: BTreeSet<(u16, u16)>,
    in_flight: Vec<(u16, u16, Bytes)>,
    keys_made: u16,
    decrees: u64,
    now_ms: u64,
}

impl Stage {
    pub fn of(size: u16, archives: &[u16]) -> Self {
        let protocol = Protocol { checkpoint_heights: CHECKPOINT_HEIGHTS, ..Protocol::default() };
        let genesis = Network::with_protocol(size, protocol).chain.genesis().clone();
        let members = vec![key(COUNCILLOR).public()];
        let council = Some(Council { threshold: 1, notice_s: 0, members });
        let chain = Chain::new(Genesis { council, private: true, ..genesis }).unwrap();
        let machine = |number| {
            let machine = Machine::new(key(number), chain.afresh(), Memory::NeverSigned);
            (number, Machine { is_archive: archives.contains(&number), ..machine })
        };
        let mut stage = Self {
            machines: (0..size).map(machine).collect(),
            chain,
            skips_checkpoints: false,
            prunes: false,
            links: BTreeSet::new(),
            in_flight: Vec::new(),
            keys_made: size,
            decrees: 0,
            now_ms: 0,
        };
        (0..size).for_each(|number| stage.start(number));
        stage.goes_on(10);
        stage
    }

    pub fn machine(&mut self, number: u16) -> &mut Machine {
        self.machines.get_mut(&number).unwrap()
    }

    /// The numbers of the present committee.
    pub fn seated(&self) -> Vec<u16> {
        self.chain.latest().entries().map(|(number, _)| number.0).collect()
    }

    /// Those of them that run.
    pub fn running(&self) -> Vec<u16> {
        self.seated().into_iter().filter(|it| self.machines[it].process.is_some()).collect()
    }

    pub fn status(&self, number: u16) -> Status {
        self.machines[&number].process.as_ref().unwrap().validator.status()
    }

    /// The highest that any disk holds.
    pub fn height(&self) -> u64 {
        let highest = self.machines.values().filter_map(|it| it.disk.heights.keys().next_back());
        highest.max().map_or(0, |height| height.0)
    }

    pub fn start(&mut self, number: u16) {
        let (now, salt) = (self.now(), (self.now_ms + u64::from(number)).to_le_bytes());
        let machine = self.machine(number);
        let chain = Arc::new(machine.chain.latest());
        let (execution, recovered) = machine.recover(&chain);
        let waits = Waits { min_round: Duration::from_millis(50), ..Waits::default() };
        let roster = Arc::new(chain.roster(None));
        let config = Config {
            chain,
            id: ValidatorId(machine.set_up_as.unwrap_or(number)),
            key: machine.key.clone(),
            salt,
            tuning: Tuning { waits, ..Tuning::default() },
            archive: machine.is_archive,
            shares: [].into(),
            lift_history_bound: false,
        };
        let validator = Validator::new(config, recovered, now);
        machine.serves_venues = true;
        machine.process = Some(Process { validator, execution, roster, syncs: Vec::new() });
    }

    pub fn stop(&mut self, number: u16) {
        self.machine(number).process = None;
        self.relink();
    }

    pub fn wipe(&mut self, number: u16) {
        self.stop(number);
        let Machine { key, chain, is_archive, .. } = self.machines.remove(&number).unwrap();
        let machine = Machine { is_archive, ..Machine::new(key, chain, Memory::Forgotten) };
        self.machines.insert(number, machine);
    }

    /// A client shows a validator another header of `height`, which these founders have signed.
    pub fn show_false_header(&mut self, number: u16, height: u64, signers: [u16; 2]) {
        let founded = self.chain.in_epoch(Epoch(0)).unwrap();
        let real = self.machines[&0].disk.heights[&Height(height)].header();
        let header = Header { state: Digest::default(), ..*real };
        let sign = |id| (ValidatorId(id), key(id).sign(Kind::Header, &founded, header.digest()));
        let certificate =
            Certificate { descendants: Vec::new(), signatures: signers.map(sign).into() };
        let shown = CertifiedHeader { header, certificate };
        shown.verify_signatures(&founded).unwrap();
        self.show(number, &shown);
    }

    /// A client shows a validator a certified header.
    pub fn show(&mut self, number: u16, shown: &CertifiedHeader) {
        let Machine { disk, process, .. } = self.machine(number);
        let (validator, held) =
            (&mut process.as_mut().unwrap().validator, disk.height(shown.signed_header().height));
        let witness = Witness::check(shown, held.map(|it| it.certified.clone()), validator.chain());
        witness.into_iter().flatten().for_each(|it| validator.witness(it));
    }

    /// Its operator saves `epochs.json` for it.
    pub fn tell_of_epochs(&self, number: u16) {
        self.machines[&number].chain.follow_all(&self.chain.latest().hand_overs()).unwrap();
    }

    /// Starts a new key that is to be seated under `number`.
    pub fn prepare(&mut self, number: u16, memory: Memory, is_archive: bool) {
        if self.machines.contains_key(&number) {
            self.stop(number);
        }
        let machine = Machine::new(key(self.keys_made), self.chain.afresh(), memory);
        self.keys_made += 1;
        self.machines.insert(number, Machine { is_archive, ..machine });
        self.tell_of_epochs(number);
        self.start(number);
    }

    /// Hands every running validator a decree. Newcomers must be [prepared](Self::prepare).
    pub fn decree(&mut self, orders: Vec<Order>) {
        let contribution = |order: &Order| {
            let Order::Seat(number) = order else { return None };
            let (address, api) = (format!("v{number}:1"), format!("http://v{number}:2"));
            let role = Role::Validator { address, api };
            Some(Contribution::sign(&self.machines[&number.0].key, KeyUse::Test, role))
        };
        let (chain, first_nonce) = (self.chain.latest(), Nonce(self.decrees));
        self.decrees += 1;
        let mut decree = Decree {
            chain: chain.id(),
            serial: self.decrees,
            hand_over: chain.epoch_id(),
            deadline: Time::MAX,
            contributions: orders.iter().filter_map(contribution).collect(),
            orders,
            signatures: Vec::new(),
        };
        decree.sign(0, &key(COUNCILLOR));
        let terms = BatchTerms { chain: chain.history(), first_nonce, ..BatchTerms::default() };
        let transactions = [Transaction::Decree(decree.into())];
        let batch = Batch::sign(&chain, &venue_key(), terms, &transactions).unwrap();
        for process in self.machines.values_mut().filter_map(|it| it.process.as_mut()) {
            _ = process.validator.submit(Verified::vouch(batch.clone()), Duration::ZERO);
        }
    }

    /// Passes a decree, and runs until some validator knows its hand-over.
    #[track_caller]
    pub fn change(&mut self, orders: Vec<Order>) {
        let next = self.chain.latest().epoch() + 1;
        self.decree(orders);
        self.within_s(30, "the epoch ends", |it| it.chain.latest().epoch() == next);
    }

    /// Runs until the chain has so many more heights, and every running validator proposes.
    #[track_caller]
    pub fn goes_on(&mut self, heights: u64) {
        let (last, epoch) = (Height(self.height() + heights), self.chain.latest().epoch());
        let takes_part = |it: Status| {
            (it.phase, it.epoch) == (Phase::Running, epoch)
                && it.certified_height >= last
                && it.proposed_round >= it.round
        };
        self.within_s(20 + heights / 4, "all take part", |stage| {
            stage.running().into_iter().all(|number| takes_part(stage.status(number)))
        });
    }

    #[track_caller]
    pub fn within_s(&mut self, seconds: u64, what: &str, holds: impl Fn(&Self) -> bool) {
        let last_ms = self.now_ms + 1000 * seconds;
        while !holds(self) {
            let describe = |number| {
                let Status { epoch, phase, certified_height, .. } = self.status(number);
                format!("{number} is {phase:?} at {certified_height} in epoch {epoch}")
            };
            let all = || Vec::from_iter(self.running().into_iter().map(describe));
            assert!(self.now_ms < last_ms, "not within {seconds} s: {what}. {:#?}", all());
            self.run_ms(TICK_MS);
        }
    }

    pub fn run_ms(&mut self, ms: u64) {
        for _ in 0..ms / TICK_MS {
            self.now_ms += TICK_MS;
            self.relink();
            for (from, to, message) in std::mem::take(&mut self.in_flight) {
                let process = self.machine(to).process.as_mut().unwrap();
                process.validator.receive(ValidatorId(from), message);
            }
            let now = self.now();
            for (&from, machine) in &mut self.machines {
                machine.disk.pruning = self.prunes && !machine.is_archive;
                let sent = machine
                    .step(now, self.skips_checkpoints)
                    .into_iter()
                    .map(|(to, it)| (from, to.0, it));
                self.in_flight.extend(sent.filter(|it| self.links.contains(&(it.0, it.1))));
                if machine.chain.latest().epoch() > self.chain.latest().epoch() {
                    self.chain.follow_all(&machine.chain.latest().hand_overs()).unwrap();
                }
            }
        }
    }

    /// Lets time pass in which no validator runs.
    pub fn pause_s(&mut self, seconds: u64) {
        self.now_ms += 1000 * seconds;
    }

    fn now(&self) -> Now {
        Now { elapsed: Duration::from_millis(self.now_ms), timestamp: Timestamp(self.now_ms) }
    }

    fn relink(&mut self) {
        let knows = |one: u16, other: u16| {
            let (process, key) = (&self.machines[&one].process, self.machines[&other].key.public());
            process.as_ref().is_some_and(|it| it.roster.number_of(&key) == Some(ValidatorId(other)))
        };
        let numbers = || self.machines.keys().copied();
        let pairs = numbers().flat_map(|one| numbers().map(move |other| (one, other)));
        let links = pairs.filter(|&(a, b)| a != b && knows(a, b) && knows(b, a)).collect();
        let before = std::mem::replace(&mut self.links, links);
        for link @ (here, there) in before.symmetric_difference(&self.links) {
            match &mut self.machines.get_mut(here).unwrap().process {
                Some(it) if before.contains(link) => it.validator.disconnected(ValidatorId(*there)),
                Some(it) => it.validator.connected(ValidatorId(*there)),
                None => {}
            }
        }
        self.in_flight.retain(|it| self.links.contains(&(it.0, it.1)));
    }
}

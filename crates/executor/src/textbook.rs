//! Block-STM as published (arXiv 2203.06871): a task for each transaction, a shared map of versions,
//! estimates, and a collaborative scheduler. A transaction may run any number of times.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use dashmap::DashMap;
use tidewater_ledger::rules::{self, View};
use tidewater_ledger::{Balances, Cursor, Place};
use tidewater_types::state::Profile;
use tidewater_types::{AccountId, Outcome};

use crate::amendments::ProfileVersions;

/// A transaction's number, and its incarnation.
type Version = (usize, u32);

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Ready,
    Executing,
    Executed,
    Aborting,
}

#[derive(Default)]
struct Slot {
    status: Mutex<(u32, Stage)>,
    dependants: Mutex<Vec<usize>>,
    last: Mutex<Incarnation>,
}

#[derive(Default)]
struct Incarnation {
    reads: Vec<(AccountId, Option<Version>)>,
    writes: Vec<AccountId>,
    outcome: Option<Outcome>,
}

enum Task {
    Execute(Version),
    Validate(Version),
}

/// An account's versions. `None` is an estimate: the writer was aborted, and will run again.
type Versions = BTreeMap<usize, Option<(u32, u64)>>;

pub(crate) struct Textbook<'a> {
    transactions: Cursor<'a>,
    places: Vec<Place>,
    balances: &'a Balances,
    profiles: ProfileVersions<'a>,
    memory: DashMap<AccountId, Versions, foldhash::fast::RandomState>,
    slots: Vec<Slot>,
    next_execution: AtomicUsize,
    next_validation: AtomicUsize,
    decreases: AtomicUsize,
    active: AtomicUsize,
}

/// Each transaction's place, outcome and number of executions.
pub(crate) type Finished = Vec<(Place, Outcome, u32)>;

impl<'a> Textbook<'a> {
    pub fn new(all: Cursor<'a>, balances: &'a Balances, profiles: ProfileVersions<'a>) -> Self {
        Self {
            places: all.clone().map(|(place, ..)| place).collect(),
            memory: DashMap::with_capacity_and_hasher(4 * all.len(), Default::default()),
            slots: all.clone().map(|_| Slot::default()).collect(),
            transactions: all,
            balances,
            profiles,
            next_execution: 0.into(),
            next_validation: 0.into(),
            decreases: 0.into(),
            active: 0.into(),
        }
    }

    /// What each thread runs.
    pub fn work(&self) {
        let mut task = None;
        while task.is_some() || !self.done() {
            task = match task {
                Some(Task::Execute(version)) => self.execute(version),
                Some(Task::Validate(version)) => self.validate(version),
                None => self.next_task(),
            };
        }
    }

    pub fn finish(self) -> Finished {
        let finished = |(place, slot): (Place, Slot)| {
            let outcome = slot.last.into_inner().unwrap().outcome.expect("all have run");
            (place, outcome, slot.status.into_inner().unwrap().0 + 1)
        };
        self.places.into_iter().zip(self.slots).map(finished).collect()
    }

    fn done(&self) -> bool {
        let decreases = self.decreases.load(SeqCst);
        self.next_execution.load(SeqCst).min(self.next_validation.load(SeqCst)) >= self.slots.len()
            && self.active.load(SeqCst) == 0
            && decreases == self.decreases.load(SeqCst)
    }

    fn next_task(&self) -> Option<Task> {
        let validate = self.next_validation.load(SeqCst) < self.next_execution.load(SeqCst);
        let counter = if validate { &self.next_validation } else { &self.next_execution };
        if counter.load(SeqCst) >= self.slots.len() {
            return None;
        }
        self.active.fetch_add(1, SeqCst);
        let number = counter.fetch_add(1, SeqCst);
        let task = self.slots.get(number).and_then(|slot| {
            if !validate {
                return self.incarnate(number);
            }
            let (incarnation, stage) = *slot.status.lock().unwrap();
            (stage == Stage::Executed).then_some(Task::Validate((number, incarnation)))
        });
        task.or_else(|| self.retire())
    }

    fn retire(&self) -> Option<Task> {
        self.active.fetch_sub(1, SeqCst);
        None
    }

    fn incarnate(&self, number: usize) -> Option<Task> {
        let mut status = self.slots[number].status.lock().unwrap();
        (status.1 == Stage::Ready).then(|| {
            status.1 = Stage::Executing;
            Task::Execute((number, status.0))
        })
    }

    fn make_ready(&self, number: usize) {
        let mut status = self.slots[number].status.lock().unwrap();
        *status = (status.0 + 1, Stage::Ready);
    }

    fn lower(&self, counter: &AtomicUsize, to: usize) {
        counter.fetch_min(to, SeqCst);
        self.decreases.fetch_add(1, SeqCst);
    }

    /// The last write before transaction `number`, or the transaction whose estimate is in the way.
    fn read(&self, account: AccountId, number: usize) -> Result<Option<(Version, u64)>, usize> {
        let Some(versions) = self.memory.get(&account) else { return Ok(None) };
        match versions.range(..number).next_back() {
            None => Ok(None),
            Some((&writer, None)) => Err(writer),
            Some((&writer, &Some((incarnation, value)))) => {
                Ok(Some(((writer, incarnation), value)))
            }
        }
    }

    fn execute(&self, version @ (number, incarnation): Version) -> Option<Task> {
        let (signer, transaction) = self.transactions.at(self.places[number]);
        let mut view = Reads { block: self, number, read: Vec::new(), blocked_on: None };
        let outcome = rules::decide(&mut view, signer, transaction);
        let mut writes = BTreeMap::new();
        rules::for_each_movement(transaction, &outcome, |account, delta| {
            let balance = writes.entry(account).or_insert_with(|| view.balance(account));
            *balance = balance.wrapping_add_signed(delta);
        });
        if let Some(writer) = view.blocked_on {
            let mut dependants = self.slots[writer].dependants.lock().unwrap();
            if self.slots[writer].status.lock().unwrap().1 == Stage::Executed {
                return Some(Task::Execute(version));
            }
            self.slots[number].status.lock().unwrap().1 = Stage::Aborting;
            dependants.push(number);
            return self.retire();
        }

        let slot = &self.slots[number];
        let mut last = slot.last.lock().unwrap();
        let mut wrote_elsewhere = false;
        for (&account, &balance) in &writes {
            let mut versions = self.memory.entry(account).or_default();
            wrote_elsewhere |= versions.insert(number, Some((incarnation, balance))).is_none();
        }
        for account in last.writes.iter().filter(|account| !writes.contains_key(account)) {
            self.memory.entry(*account).or_default().remove(&number);
        }
        let reads = view.read.iter().map(|&(account, version, _)| (account, version)).collect();
        *last = Incarnation { reads, writes: writes.into_keys().collect(), outcome: Some(outcome) };
        drop(last);

        slot.status.lock().unwrap().1 = Stage::Executed;
        let dependants = std::mem::take(&mut *slot.dependants.lock().unwrap());
        dependants.iter().for_each(|&dependant| self.make_ready(dependant));
        if let Some(&first) = dependants.iter().min() {
            self.lower(&self.next_execution, first);
        }
        if self.next_validation.load(SeqCst) > number {
            if !wrote_elsewhere {
                return Some(Task::Validate(version));
            }
            self.lower(&self.next_validation, number);
        }
        self.retire()
    }

    fn validate(&self, (number, incarnation): Version) -> Option<Task> {
        let slot = &self.slots[number];
        let last = slot.last.lock().unwrap();
        let holds = |&(account, version): &(AccountId, Option<Version>)| {
            self.read(account, number).is_ok_and(|found| found.map(|(by, _)| by) == version)
        };
        if last.reads.iter().all(holds) {
            return self.retire();
        }
        {
            let mut status = slot.status.lock().unwrap();
            if *status != (incarnation, Stage::Executed) {
                return self.retire();
            }
            status.1 = Stage::Aborting;
        }
        for &account in &last.writes {
            self.memory.entry(account).or_default().insert(number, None);
        }
        drop(last);
        self.make_ready(number);
        self.lower(&self.next_validation, number + 1);
        let passed = self.next_execution.load(SeqCst) > number;
        passed.then(|| self.incarnate(number)).flatten().or_else(|| self.retire())
    }
}

struct Reads<'a, 'b> {
    block: &'b Textbook<'a>,
    number: usize,
    read: Vec<(AccountId, Option<Version>, u64)>,
    blocked_on: Option<usize>,
}

impl<'a> View<'a> for Reads<'a, '_> {
    fn profile(&mut self, account: AccountId) -> Option<&'a Profile> {
        self.block.profiles.get(account, self.block.places[self.number])
    }

    fn balance(&mut self, account: AccountId) -> u64 {
        if let Some(&(.., balance)) = self.read.iter().find(|read| read.0 == account) {
            return balance;
        }
        let (version, balance) = match self.block.read(account, self.number) {
            Ok(Some((version, balance))) => (Some(version), balance),
            Ok(None) => (None, self.block.balances.get(account)),
            Err(writer) => {
                self.blocked_on.get_or_insert(writer);
                (None, 0)
            }
        };
        self.read.push((account, version, balance));
        balance
    }
}

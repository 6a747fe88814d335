//! Start-time fair queueing for the steps of busy members' tasks, which share the main thread.
//!
//! The runtime runs tasks in the order in which they woke, and looks at its sockets only after 61 of
//! them. So a venue with a hundred connections would put a hundred steps before another's one read.
//! Instead, busy members together get one [`SLICE`] between two looks. Tasks that find it used up
//! wait in line, and those of the party that has had the least time are called first.
//!
//! Invariant: while any task waits, one caller is running, which [`Turns::call`]s until none does.

use std::collections::{BTreeMap, HashMap};
use std::task::Waker;
use std::time::Duration;

use crate::party::Party;

/// About an ordinary read's whole wait. A step is never cut short, so the last one may run over.
const SLICE: Duration = Duration::from_micros(500);
/// Enough ordinary steps to fill a slice. Those that it has no room for keep their places.
const CALLED_AT_ONCE: usize = 8;

/// A task's place among its party's, from when it first waits until it takes its step.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(u64);

#[derive(Default)]
pub(super) struct Turns {
    /// How much of the present slice is gone.
    used: Duration,
    waiting: HashMap<Party, Tasks>,
    /// The same parties, in the order in which they are called.
    line: BTreeMap<Rank, Party>,
    /// The virtual time at which each party's last step ended.
    finished: HashMap<Party, Duration>,
    /// The latest virtual time at which a step began.
    now: Duration,
    tickets: u64,
    has_caller: bool,
}

/// When a party's last step ended, and when it joined the line.
type Rank = (Duration, Ticket);

/// One party's tasks that wait. There is one at least.
struct Tasks {
    rank: Rank,
    wakers: BTreeMap<Ticket, Waker>,
}

pub(super) enum Turn {
    Now,
    Later,
    /// Later, and whoever asked must start the caller.
    NeedsCaller,
}

impl Turns {
    /// Says whether a task may take a step, and otherwise puts it in line.
    pub fn ask(&mut self, party: Party, ticket: &mut Option<Ticket>, waker: &Waker) -> Turn {
        let waits =
            |ticket| self.waiting.get(&party).is_some_and(|it| it.wakers.contains_key(&ticket));
        let is_called = ticket.is_some_and(|ticket| !waits(ticket));
        if self.used < SLICE && (is_called || self.waiting.is_empty()) {
            *ticket = None;
            return Turn::Now;
        }
        self.tickets += 1;
        let ticket = *ticket.get_or_insert(Ticket(self.tickets));
        let tasks = self.waiting.entry(party).or_insert_with(|| {
            let rank =
                (self.finished.get(&party).copied().unwrap_or_default(), Ticket(self.tickets));
            self.line.insert(rank, party);
            Tasks { rank, wakers: BTreeMap::new() }
        });
        tasks.wakers.insert(ticket, waker.clone());
        if std::mem::replace(&mut self.has_caller, true) { Turn::Later } else { Turn::NeedsCaller }
    }

    /// Notes a step. A party that was idle has saved up one slice, which is enough for the several
    /// steps of one request, and no more.
    pub fn charge(&mut self, party: Party, share: u32, time: Duration) {
        let finished = self.finished.entry(party).or_default();
        let began = self.now.saturating_sub(SLICE).max(*finished);
        *finished = began + time / share;
        if let Some(Tasks { rank, .. }) = self.waiting.get_mut(&party) {
            self.line.remove(rank);
            rank.0 = *finished;
            self.line.insert(*rank, party);
        }
        self.now = self.now.max(began);
        self.used += time;
    }

    /// Begins a slice, and gives the tasks to wake for it. If there are none, the caller must end.
    pub fn call(&mut self) -> Vec<Waker> {
        let called = Vec::from_iter(std::iter::from_fn(|| self.next()).take(CALLED_AT_ONCE));
        self.used = Duration::ZERO;
        self.has_caller = !called.is_empty();
        called
    }

    fn next(&mut self) -> Option<Waker> {
        let first = self.line.first_entry()?;
        let tasks = self.waiting.get_mut(first.get()).expect("a party in line has tasks");
        let (_, waker) = tasks.wakers.pop_first().expect("there is one at least");
        if tasks.wakers.is_empty() {
            self.waiting.remove(&first.remove());
        }
        Some(waker)
    }
}

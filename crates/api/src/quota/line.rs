//! The line for the workers. Whoever has lately had least from them goes first.
//!
//! One job can take a good part of a second. In order of arrival, a venue's would wait for one of every other party's.
//! But many parties that have each had little would keep out one that has had more, so some places do go by arrival.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::party::Party;

/// Past work counts for half as much after this long.
const HALF_LIFE_S: f64 = 20.0;
/// One place in so many goes to whoever has waited longest.
const BY_ARRIVAL: usize = 4;
/// How finely past work is compared.
const STEPS_IN_A_HALVING: f64 = 1024.0;

pub(super) struct Line {
    state: Mutex<State>,
    began_at: Instant,
}

#[derive(Default)]
struct State {
    free: usize,
    /// How many places have been passed on.
    passed: usize,
    arrivals: u64,
    /// By order of arrival, each with its rank.
    waiting: BTreeMap<u64, (u64, oneshot::Sender<Place>)>,
    /// The rank and the arrival of each of those.
    by_rank: BTreeSet<(u64, u64)>,
    /// For each member, after how many half-lives its jobs will have faded to a weight of one. All
    /// fade alike, so that keeps their order without being brought up to date.
    faded_after: HashMap<Party, f64>,
}

impl State {
    fn leave(&mut self, arrival: u64) -> Option<oneshot::Sender<Place>> {
        let (rank, give) = self.waiting.remove(&arrival)?;
        self.by_rank.remove(&(rank, arrival));
        Some(give)
    }
}

/// The right to one worker, which passes on when it is dropped.
pub(super) struct Place(Arc<Line>);

/// Takes a caller that hangs up out of the line.
struct Waiting<'a>(&'a Line, u64);

impl Line {
    pub fn new(free: usize) -> Arc<Self> {
        let state = Mutex::new(State { free, ..State::default() });
        Arc::new(Self { state, began_at: Instant::now() })
    }

    pub async fn place(self: &Arc<Self>, party: Party) -> Place {
        let (give, given) = oneshot::channel();
        let _waiting = {
            let mut state = self.state();
            if state.free > 0 {
                state.free -= 1;
                return Place(self.clone());
            }
            state.arrivals += 1;
            let faded_after = state.faded_after.get(&party).copied().unwrap_or_default();
            let (rank, arrival) = ((faded_after * STEPS_IN_A_HALVING) as u64, state.arrivals);
            state.waiting.insert(arrival, (rank, give));
            state.by_rank.insert((rank, arrival));
            Waiting(self, arrival)
        };
        given.await.expect("whoever waits is given a place")
    }

    /// Notes a job. Strangers are too many to remember, so they go in order of arrival.
    pub fn note(&self, party: Party, weight: usize) {
        if !matches!(party, Party::Stranger(_)) {
            let now = self.began_at.elapsed().as_secs_f64() / HALF_LIFE_S;
            let mut state = self.state();
            let faded_after = state.faded_after.entry(party).or_insert(now);
            *faded_after = now + ((*faded_after - now).exp2() + weight.max(1) as f64).log2();
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no panic under the lock")
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.state().leave(self.1);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut state = self.0.state();
        let (Some(&oldest), Some(&(_, least))) =
            (state.waiting.keys().next(), state.by_rank.first())
        else {
            state.free += 1;
            return;
        };
        state.passed += 1;
        let next = if state.passed.is_multiple_of(BY_ARRIVAL) { oldest } else { least };
        let give = state.leave(next).expect("it is waiting");
        drop(state);
        // If it has just gone, the place is dropped again.
        _ = give.send(Place(self.0.clone()));
    }
}

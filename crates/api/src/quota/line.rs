//! The line for the workers. Whoever has lately had least from them goes first.
//!
//! One job can take a good part of a second. In order of arrival, a venue's would wait for one of every other party's.
//! But many parties that have each had little would keep out one that has had more, so some places do go by arrival.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::party::Party;

/// Past work counts for half as much after this long.
const HALF_LIFE_S: f64 = 20.0;
/// One place in so many goes to whoever has waited longest.
const BY_ARRIVAL: usize = 4;

pub(super) struct Line(Mutex<State>);

struct State {
    free: usize,
    /// How many places have been passed on.
    passed: usize,
    waiting: Vec<(Party, oneshot::Sender<Place>)>,
    /// The weight of each member's jobs, as it counted at `faded_at`.
    had: HashMap<Party, f64>,
    faded_at: Instant,
}

/// The right to one worker, which passes on when it is dropped.
pub(super) struct Place(Arc<Line>);

impl Line {
    pub fn new(free: usize) -> Arc<Self> {
        let (waiting, had, faded_at) = (Vec::new(), HashMap::new(), Instant::now());
        Arc::new(Self(Mutex::new(State { free, passed: 0, waiting, had, faded_at })))
    }

    pub async fn place(self: &Arc<Self>, party: Party) -> Place {
        let (give, given) = oneshot::channel();
        {
            let mut state = self.state();
            if state.free > 0 {
                state.free -= 1;
                return Place(self.clone());
            }
            state.waiting.retain(|(_, give)| !give.is_closed());
            state.waiting.push((party, give));
        }
        given.await.expect("whoever waits is given a place")
    }

    /// Notes a job. Strangers are too many to remember, so they go in order of arrival.
    pub fn note(&self, party: Party, weight: usize) {
        if !matches!(party, Party::Stranger(_)) {
            let (mut state, now) = (self.state(), Instant::now());
            let fading = 0.5f64.powf((now - state.faded_at).as_secs_f64() / HALF_LIFE_S);
            state.had.values_mut().for_each(|had| *had *= fading);
            state.faded_at = now;
            *state.had.entry(party).or_default() += weight as f64;
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no panic under the lock")
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut state = self.0.state();
        state.waiting.retain(|(_, give)| !give.is_closed());
        let had = |&at: &usize| state.had.get(&state.waiting[at].0).map_or(0, |&had| had as u64);
        let Some(next) = (0..state.waiting.len()).min_by_key(had) else {
            state.free += 1;
            return;
        };
        state.passed += 1;
        let next = if state.passed.is_multiple_of(BY_ARRIVAL) { 0 } else { next };
        let (_, give) = state.waiting.remove(next);
        drop(state);
        // If it has just gone, the place is dropped again.
        _ = give.send(Place(self.0.clone()));
    }
}

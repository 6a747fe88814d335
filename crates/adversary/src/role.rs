//! A liar's shared state: which behaviour it has been told to follow, and how many lies it has
//! told. Its validator, its API and the harness that runs them all hold the same [`Role`].

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, OnceLock};

use tidewater_types::{SecretKey, ValidatorId, ValidatorSet};
use tidewater_workload::Behaviour;

use super::Plot;

/// A behaviour, and how it is to be played.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// How to lie.
    pub behaviour: Behaviour,
    /// Those who have the same part, if that is not every accomplice.
    pub crew: Option<ValidatorSet>,
    /// Whether it also accepts batches and never proposes them.
    pub sits_on_batches: bool,
}

type Plotter = Box<dyn Fn() -> Box<dyn Plot> + Send + Sync>;

/// One liar's orders, and its count of lies. A role starts honest.
#[derive(Default)]
pub struct Role {
    part: Mutex<Option<Part>>,
    plotter: OnceLock<Plotter>,
    keys: OnceLock<BTreeMap<ValidatorId, SecretKey>>,
    unlinked: Mutex<ValidatorSet>,
    is_flat_out: AtomicBool,
    never_leads: AtomicBool,
    is_understudy: bool,
    late_accomplices: OnceLock<ValidatorSet>,
    lies: AtomicU64,
}

impl Role {
    /// The role of a validator that may yet be made a liar, by [`Self::conspire`].
    pub fn understudy() -> Self {
        Self { is_understudy: true, ..Self::default() }
    }

    /// Tells it who the liars are, if that was not known at its start. Only the first call counts.
    pub fn conspire(&self, accomplices: ValidatorSet) {
        self.late_accomplices.get_or_init(|| accomplices);
    }

    /// Has it send no vertex in a round that it would lead.
    pub fn keep_from_leading(&self) {
        self.never_leads.store(true, Relaxed);
    }

    /// Plays this part from the next step on.
    pub fn cast(&self, part: Part) {
        *lock(&self.part) = Some(part);
    }

    /// Follows a plot that has no name from the next step on, for good and whatever its part.
    /// `plotter` is called again after each restart.
    pub fn follow(&self, plotter: impl Fn() -> Box<dyn Plot> + Send + Sync + 'static) {
        assert!(self.plotter.set(Box::new(plotter)).is_ok(), "a role follows one plot");
    }

    /// Gives it its accomplices' keys, as one adversary who controls them all would have. Only the
    /// first call counts.
    pub fn lend_keys(&self, keys: impl IntoIterator<Item = (ValidatorId, SecretKey)>) {
        self.keys.get_or_init(|| keys.into_iter().collect());
    }

    /// Lifts the limits that keep a liar from starving victims who share its machine.
    pub fn go_flat_out(&self) {
        self.is_flat_out.store(true, Relaxed);
    }

    /// The peers that it wants no link to. Whatever runs the liar cuts those links.
    pub fn unlinked(&self) -> ValidatorSet {
        *lock(&self.unlinked)
    }

    /// How many messages, batches and answers it has falsified, invented, delayed or held back,
    /// and how many links it has cut.
    pub fn lies(&self) -> u64 {
        self.lies.load(Relaxed)
    }

    pub(super) fn is_understudy(&self) -> bool {
        self.is_understudy
    }

    pub(super) fn late_accomplices(&self) -> Option<ValidatorSet> {
        self.late_accomplices.get().copied()
    }

    pub(super) fn never_leads(&self) -> bool {
        self.never_leads.load(Relaxed)
    }

    pub(super) fn is_flat_out(&self) -> bool {
        self.is_flat_out.load(Relaxed)
    }

    pub(super) fn key_of(&self, accomplice: ValidatorId) -> Option<&SecretKey> {
        self.keys.get()?.get(&accomplice)
    }

    pub(super) fn part(&self) -> Option<Part> {
        *lock(&self.part)
    }

    pub(super) fn behaviour(&self) -> Option<Behaviour> {
        self.part().map(|part| part.behaviour)
    }

    pub(super) fn plotter(&self) -> Option<&Plotter> {
        self.plotter.get()
    }

    pub(super) fn sits_on_batches(&self) -> bool {
        self.part().is_some_and(|part| {
            part.sits_on_batches || matches!(part.behaviour, Behaviour::Silent | Behaviour::Censor)
        })
    }

    pub(super) fn unlink(&self, peers: ValidatorSet) {
        let before = std::mem::replace(&mut *lock(&self.unlinked), peers);
        self.count((peers - before).len());
    }

    pub(super) fn count(&self, lies: usize) {
        self.lies.fetch_add(lies as u64, Relaxed);
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("nothing panics under the lock")
}
